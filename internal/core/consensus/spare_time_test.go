package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// At saturation, the batch of a lightly loaded gateway waits for the blocks that are already under way.
func TestFinalizationsExtendTheWaitOfOtherWorkByTheSpareTime(t *testing.T) {
	c := startTestCluster(t, equalStakes)
	c.fillShare = 1
	leader := c.getLeader()
	for _, node := range c.nodes {
		node.undeliveredAt = c.getTime()
	}
	c.RunFor(2*BaseGracePeriod + minTermTimeout - 10*time.Millisecond)
	assert.Equal(t, leader.index, c.getLeader().index)
	assert.True(t, c.RunUntil(30*time.Millisecond, func() bool { return c.getLeader() != leader }))
}
