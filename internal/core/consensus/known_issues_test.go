//go:build external

package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/nalora/nalora/internal/testnet/knownissue"
)

// Both honest leaders after the faulty ones miss their deadlines once.
func TestKnownIssueFaultyLeadersGetSecondTerms(t *testing.T) {
	c := startDistantCluster(t, equalStakes, 25*time.Millisecond)
	c.establishLeader(c.nodes[0])
	for _, leader := range c.nodes[:faultyCount] {
		leader.isStuck, leader.withholdsVotes = true, true
	}
	missedTerms := []uint64{c.nodes[0].getTerm() + faultyCount, c.nodes[0].getTerm() + faultyCount + 1}
	c.delayMessages(func(_, _ *testNode, message *Message) time.Duration {
		if message.Proposal != nil && slices.Contains(missedTerms, GetTerm(message.Sender.View)) {
			return time.Second
		}
		return 0
	})
	gap, _ := c.measureWorkGap(8 * time.Second)
	assert.Less(knownissue.ExpectFailure(t), gap, livenessBound)
}

func TestKnownIssueFaultyRestartsStopSlowShard(t *testing.T) {
	c := startLedCluster(t, equalStakes)
	c.RunFor(paceWindow)
	c.stallLeaders(false)
	c.delayHonestProposals(600 * time.Millisecond)
	probeCount := 0
	c.repeatEvery(1500*time.Millisecond, func() {
		c.nodes[probeCount%faultyCount].broadcastForged(&Message{ProbeNonce: 1})
		probeCount++
	})
	gap, _ := c.measureWorkGap(time.Minute)
	assert.Less(knownissue.ExpectFailure(t), gap, ComputeLivenessBound(600*time.Millisecond))
}
