package statesync

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/internal/core/peer/peertest"
	"github.com/nalora/nalora/protocol/codec"
)

// buildUncertifiedRun returns every block below the tip of source, with a history proof under that tip.
func (c *cluster) buildUncertifiedRun(source *testNode) *RunList {
	proof, err := source.ProveHeader(source.GetHeight()-1, source.Tip())
	require.NoError(c.t, err)
	run := chain.Run{Last: proof}
	for _, result := range c.reference.Results[1:source.GetHeight()] {
		run.Blocks = append(run.Blocks, codec.Encode(result.Block))
	}
	return &RunList{run}
}

// The honest sources trail the faulty one, so they never have a block that the follower has not imported.
func TestSourceThatWithholdsCertificatesDoesNotKeepAFollowerFromCommitting(t *testing.T) {
	const blockInterval, honestLag = 50 * time.Millisecond, 3
	for seed := range uint64(4) {
		c := newCluster(t, 4, seed)
		c.appendBlocks(5)
		follower := c.addFollower(Config{})
		c.waitForTip(follower, time.Second)
		c.runFor(100 * time.Millisecond)
		faulty := c.findNode(follower.GetFeedSource())
		c.filterMessage = func(message *peertest.Message, header Envelope) bool {
			if message.From == faulty.id && (header.Kind == KindFeed || header.Kind == KindData) {
				message.Payload = header.EncodeMessage(c.buildUncertifiedRun(faulty))
			}
			return message.From != faulty.id || message.To == follower.id
		}
		for range 60 {
			chaintest.AppendTransfers(c.reference, 1, 3)
			faulty.AdvanceToTip()
			for _, source := range c.sources {
				source.AdvanceTo(c.getTipHeight() - honestLag)
			}
			c.runFor(blockInterval)
			require.Less(t, time.Duration(c.getTipHeight()-honestLag-min(follower.GetHeight(), c.getTipHeight()-honestLag))*blockInterval,
				time.Second, "seed %d", seed)
		}
	}
}
