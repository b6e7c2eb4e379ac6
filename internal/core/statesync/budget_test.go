package statesync

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/internal/core/peer"
)

// The chain grows by about 14 MiB/s, and earlier requests have used up the burst of every source.
func TestRequesterKeepsUpWithThreeSaturatedVoters(t *testing.T) {
	const blockInterval, blockTransfers = 100 * time.Millisecond, 7000
	c := newCluster(t, 3, 1)
	runBlocks := func(duration time.Duration) {
		for range duration / blockInterval {
			chaintest.AppendTransfers(c.reference, 0, blockTransfers)
			c.appendBlocks(0)
			c.runFor(blockInterval)
		}
	}
	runBlocks(statusInterval + 2*blockInterval)
	for _, source := range c.sources {
		source.server.chargeBytes(c.now, peer.ID{9}, servedBurstBytes)
	}
	requester := c.addNode(Config{MaxCatchUpBytes: 1 << 40})
	runBlocks(4 * time.Second)
	// A node without a subscription learns of new blocks once per statusInterval.
	require.LessOrEqual(t, c.getTipHeight()-requester.GetHeight(), uint64(statusInterval/blockInterval+2))
}
