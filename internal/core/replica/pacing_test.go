package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/nalora/nalora/internal/core/consensus"
)

func TestBlockIntervalFollowsSizeAndWriteLatency(t *testing.T) {
	const millisecond = time.Millisecond
	for _, expected := range []struct {
		blockSize              int
		writeLatency, interval time.Duration
	}{
		{1, millisecond, smallBlockInterval},
		{smallBlockSize, normalWriteLatency, consensus.MinBlockInterval},
		{smallBlockSize, normalWriteLatency + 2*millisecond, 100 * millisecond},
		{1, time.Second, smallBlockInterval + consensus.BaseGracePeriod},
		{largeBlockSize, time.Second, consensus.MinBlockInterval},
	} {
		assert.Equal(t, expected.interval, computeBlockInterval(expected.blockSize, expected.writeLatency), "%+v", expected)
	}
}
