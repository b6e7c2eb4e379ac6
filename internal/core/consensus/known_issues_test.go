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
