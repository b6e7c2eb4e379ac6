package statesync

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain/blockstore"
	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/internal/core/peer/peertest"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// buildUncertifiedRun returns every block below the tip of source, with a history proof under that tip.
func (c *cluster) buildUncertifiedRun(source *testNode) *RunList {
	proof, err := source.ProveHeader(source.GetHeight()-1, source.Tip())
	require.NoError(c.t, err)
	run := blockstore.Run{Last: proof}
	for _, result := range c.reference.Results[1:source.GetHeight()] {
		run.Blocks = append(run.Blocks, codec.Encode(result.Block))
	}
	return &RunList{run}
}

// The honest sources trail the faulty one, so they never have a block that the follower has not imported.
func TestSourceThatWithholdsCertificatesDoesNotKeepAFollowerFromCommitting(t *testing.T) {
	const blockInterval, honestLag = 50 * time.Millisecond, 3
	for seed := range uint64(8) {
		c := newCluster(t, 4, seed)
		c.appendBlocks(5)
		var config Config
		if isCandidate := seed%2 == 1; isCandidate {
			config.HasUnverified = func(*protocol.Body) bool { return false }
		}
		follower := c.addFollower(config)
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

// The feed's source keeps two runs queued, each with all old blocks and one new one. A block takes 1 ms to verify.
func TestFeedOfRepeatedBlocksDoesNotHoldAFollowerBack(t *testing.T) {
	const blockInterval = 50 * time.Millisecond
	c := newCluster(t, 4, 1)
	c.appendBlocks(200)
	follower := c.addFollower(Config{})
	c.waitForTip(follower, 5*time.Second)
	c.runFor(time.Second)
	faulty, fedHeight, jobsRanAt := c.findNode(follower.GetFeedSource()), follower.GetHeight(), c.now
	c.filterMessage = func(message *peertest.Message, _ Envelope) bool { return message.From != faulty.id }
	follower.areJobsPaused = true
	for step := range 3 * time.Second / stepDuration {
		if step%(blockInterval/stepDuration) == 0 {
			c.appendBlocks(1)
		}
		var verificationTime time.Duration
		if queue := follower.importer.queue; len(queue) > 0 {
			verificationTime = time.Duration(len(queue)*len(queue[0].Blocks)) * time.Millisecond
		}
		if c.now.Sub(jobsRanAt) >= verificationTime {
			jobsRanAt = c.now
			follower.Executor.RunAll(c.now)
		}
		for ; len(follower.importer.queue) < 2 && fedHeight < c.getTipHeight(); fedHeight++ {
			run, err := faulty.ReadRun(fedHeight+1, 1)
			require.NoError(t, err)
			for height := fedHeight; height > 0; height-- {
				run.Blocks = append([][]byte{codec.Encode(c.reference.Results[height].Block)}, run.Blocks...)
			}
			feed := Envelope{Kind: KindFeed, Height: fedHeight + 1}.EncodeMessage(&RunList{*run})
			require.NoError(t, follower.Handle(c.now, faulty.id, KindFeed.GetTopic(), feed))
		}
		c.advanceStep()
	}
	require.LessOrEqual(t, c.getTipHeight()-follower.GetHeight(), uint64(8), "400 ms of blocks")
}
