package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTwoMembersMeasureBothRoundTripsWithThreeMessages(t *testing.T) {
	const intervalCount = 10
	c := startLedCluster(t, stallStakes)
	c.RunFor(2 * pingInterval)
	first, second := c.nodes[len(c.nodes)-2], c.nodes[len(c.nodes)-1]
	messageCount, pongCount := 0, 0
	c.dropMessages(func(from, to *testNode, message *Message) bool {
		if (from == first && to == second) || (from == second && to == first) {
			if messageCount++; message.Pong != nil {
				pongCount++
			}
		}
		return false
	})
	c.RunFor(intervalCount * pingInterval)
	require.Equal(t, 2*intervalCount, pongCount)
	require.Equal(t, 3*intervalCount, messageCount)
}
