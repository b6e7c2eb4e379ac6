package pool

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The gateway has a backlog, and what it sends after one commit misses the next block.
func TestWindowGrowsWhileBlocksAreFarApart(t *testing.T) {
	const blockInterval, blockAge = 300 * time.Millisecond, 100 * time.Millisecond
	w, now := newWindow(), time.Unix(1e9, 0)
	var sentCounts [2]int
	for range 20 {
		now = now.Add(blockInterval)
		w.recordCommit(now, blockAge, sentCounts[0])
		sentCounts = [2]int{sentCounts[1], max(0, w.limit-sentCounts[1])}
	}
	require.Equal(t, maxWindow, w.limit)
}
