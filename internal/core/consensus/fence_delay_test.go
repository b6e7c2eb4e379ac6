package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/nalora/nalora/protocol"
)

// Node 1 is active with 15%. Node 0 claims another 20%, and sends each nullify vote just before it is overdue.
func TestResponderThatDelaysItsVotesDelaysARecoveryOnlyOnce(t *testing.T) {
	c := startLedCluster(t, stallStakes)
	c.delayMessages(func(from, _ *testNode, message *Message) time.Duration {
		if from.index == 0 && message.ProbeReply == nil && hasVote(message, protocol.VoteNullify) {
			return activeReplyTimeout - 50*time.Millisecond
		}
		return 0
	})
	c.nodes[0].modifyMessage = func(message *Message) {
		if message.ProbeReply != nil {
			message.Votes = nil
		}
	}
	c.startNodes(c.nodes[2:]...)
	c.requireStall(activeReplyTimeout / 2)
	assert.Less(t, c.requireBlocks(1, livenessBound), activeReplyTimeout)
}
