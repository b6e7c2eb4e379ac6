package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// In the first view of a term every member forms its own finalization, so witnesses can show different ones.
func TestRollbackIsDetectedWhileNoMemberHoldsAFinalizationWithItsOwnSignature(t *testing.T) {
	c := startTestCluster(t, stallStakes)
	var restores []func()
	for _, node := range c.nodes {
		restores = append(restores, node.backUpDisk())
	}
	c.requireBlocks(10, time.Second)
	vote := c.finalized[len(c.finalized)-1].Certificate.Vote
	c.killNodes(c.nodes...)
	for _, restoreDisk := range restores {
		restoreDisk()
	}
	c.hasSilentWitness = true
	c.startNodes(c.nodes...)
	for index, node := range c.nodes {
		finalization := &protocol.Certificate{Vote: vote}
		for _, signer := range slices.Delete(slices.Clone(c.nodes), index, index+1) {
			finalization.AddSignature(signer.index, signer.key.Sign(codec.Encode(&vote)))
		}
		node.engine.AddWitnessedFinalization(c.getTime(), finalization, peer.ID{1})
	}
	c.requireStall(10 * time.Second)
	for _, node := range c.nodes {
		assert.Equal(t, PhaseProbing, node.getStatus().Phase)
		assert.True(t, node.getStatus().LacksCompleteLogs)
	}
}

// A lost node that returns after a ceremony at a closing block holds this validator's votes of the abandoned next epoch.
func TestVoteOfAnAbandonedBranchDoesNotMakeALogAnOldCopy(t *testing.T) {
	for _, isAbandoned := range []bool{false, true} {
		c, node := startSingleNode(t)
		engine := node.engine
		vote := node.signVote(engine.log.signer.View+100, protocol.VoteNotarize, protocol.Hash{1})
		if isAbandoned {
			engine.epoch.firstView = vote.Vote.View + 1
		}
		assert.NoError(t, node.receiveMessage(c.nodes[3], &Message{ProbeReply: &ProbeReply{ProberVote: &vote}}))
		assert.Equal(t, isAbandoned, node.getStatus().IsLogComplete)
	}
}
