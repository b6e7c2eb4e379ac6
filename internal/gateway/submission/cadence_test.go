package submission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyFrequentRequestsWaitForTheirGroup(t *testing.T) {
	var cadence Cadence
	now := time.Unix(1, int64(3*time.Millisecond))
	sendRequests := func(rate int) (delay time.Duration) {
		for range 5 * rate {
			now = now.Add(time.Second / time.Duration(rate))
			delay = cadence.RecordRequests(now, 1)
		}
		return delay
	}
	require.Zero(t, sendRequests(minCadenceRate/2))
	require.Equal(t, CadenceInterval-3*time.Millisecond, sendRequests(2*minCadenceRate))
	require.Zero(t, sendRequests(minCadenceRate/2))
}
