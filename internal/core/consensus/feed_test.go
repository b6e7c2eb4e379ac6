package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/protocol"
)

func TestLeaderWithFeedSubscribersCommitsBeforeItProposes(t *testing.T) {
	for _, hasSubscribers := range []bool{false, true} {
		c := startLedCluster(t, []uint64{1, 1, 1, 1})
		leader, uncommittedCount := c.nodes[0], 0
		leader.engine.config.HasFeedSubscribers = func() bool { return hasSubscribers }
		leader.proposalDelay = -testBlockInterval
		leader.modifyMessage = func(message *Message) {
			if message.Proposal != nil && leader.tip.Certified.Certificate.Vote.View < message.Sender.FinalizedView {
				uncommittedCount++
			}
		}
		c.requireBlocks(20, 5*time.Second)
		require.Equal(t, hasSubscribers, uncommittedCount == 0)
	}
}

func TestLeaderWithFeedSubscribersPublishesAClosingCertificate(t *testing.T) {
	c := startLedCluster(t, []uint64{1, 1, 1, 1})
	leader, isPublished := c.nodes[0], false
	leader.engine.config.HasFeedSubscribers = func() bool { return true }
	leader.modifyMessage = func(message *Message) {
		for _, certificate := range message.Certificates {
			header := leader.headers[certificate.Vote.HeaderHash]
			if certificate.Vote.Kind == protocol.VoteFinalize && header.IsClosing() && message.Sender.Epoch == header.Epoch {
				isPublished = true
			}
		}
	}
	c.epochDuration = time.Second
	require.True(t, c.RunUntil(5*time.Second, func() bool { return c.findClosingHeader() != nil }))
	require.True(t, isPublished)
}
