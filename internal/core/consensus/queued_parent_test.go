package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/protocol"
)

func TestProposalThatASlowMemberCannotObtainDoesNotDelayTheNextTerm(t *testing.T) {
	c := startTestCluster(t, []uint64{15, 20, 32, 13, 10, 10})
	slow, leader := c.nodes[0], c.nodes[2]
	c.storesProposals = true
	c.establishLeader(leader)
	term := leader.getTerm()
	c.postponeExecution = func(node *testNode, _ []byte) error {
		if node == slow {
			node.engine.ReportOverrun(c.getTime())
			return ErrNotReady
		}
		return nil
	}
	c.dropVotes(func(vote *protocol.Vote) bool {
		return vote.Kind == protocol.VoteFinalize && GetTerm(vote.View) == term
	})
	c.dropMessages(func(from, _ *testNode, message *Message) bool { return from == leader && message.Result != nil })
	require.True(t, c.RunUntil(time.Second, func() bool {
		epoch := slow.engine.epoch
		return epoch.notarizedView > epoch.finalizedView && epoch.hasPendingProposal(epoch.notarizedView)
	}))
	c.killNodes(leader) // Every quorum now needs slow.
	c.requireBlocks(1, 3*time.Second)
	require.Equal(t, term+1, slow.getTerm())
}
