package relay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIntervalsFitTheLivenessBound(t *testing.T) {
	const livenessBound, maxRoundTrip, blockInterval = 3 * time.Second, 300 * time.Millisecond, 250 * time.Millisecond
	require.Less(t, 2*keepAliveInterval, renewalInterval, "one lost keep-alive is no silence")
	require.Less(t, 2*renewalInterval, leaseDuration, "one lost renewal ends no stream")
	require.Less(t, 2*heavyDeliveryInterval, renewalInterval, "one lost slice is no silence")
	require.Less(t, heavyDeliveryInterval+maxRoundTrip+2*blockInterval, leaseDuration, "an entry is credited before it is overdue")
	require.Less(t, leaseDuration+renewalInterval+maxRoundTrip+2*blockInterval, livenessBound, "a withheld entry is credited in time")
}
