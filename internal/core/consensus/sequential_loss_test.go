package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// TestSequentialDiskLossesBesideAByzantineMemberDoNotFork keeps the Byzantine stake (26%) plus the unrecovered stake with an
// empty log (7%) below a third at all times. The Byzantine member runs three processes with one key.
func TestSequentialDiskLossesBesideAByzantineMemberDoNotFork(t *testing.T) {
	c := newTestCluster(t, []uint64{27, 26, 25, 8, 7, 7, 0, 0})
	ahead, byzantineAhead, behind, stale, first, second := c.nodes[0], c.nodes[1], c.nodes[2], c.nodes[3], c.nodes[4], c.nodes[5]
	byzantineBehind, byzantineStale := c.nodes[6], c.nodes[7]
	for _, twin := range []*testNode{byzantineBehind, byzantineStale} {
		twin.key, twin.id = byzantineAhead.key, byzantineAhead.id
		twin.fixedInstanceID, byzantineAhead.fixedInstanceID = 1, 1 // A Byzantine member can claim to be one process.
	}
	setPartitions := func(partitions ...[]*testNode) {
		c.dropMessages(func(from, to *testNode, _ *Message) bool {
			return !slices.ContainsFunc(partitions, func(nodes []*testNode) bool {
				return slices.Contains(nodes, from) && slices.Contains(nodes, to)
			})
		})
	}
	c.startNodes(c.nodes...)
	c.requireRecovery(time.Second, c.nodes...)
	c.requireBlocks(5, time.Second)

	setPartitions([]*testNode{ahead, behind, byzantineAhead, byzantineBehind})
	c.requireBlocks(10, 5*time.Second)
	setPartitions([]*testNode{ahead, byzantineAhead, first, second})
	c.requireBlocks(10, 5*time.Second)
	t.Logf("the shard has finalized height %d", ahead.tip.Certified.Header.Height)

	for _, wiped := range []*testNode{first, second} {
		setPartitions([]*testNode{wiped, stale, byzantineStale})
		c.killNodes(wiped)
		wiped.wipeDisk()
		wiped.start(false)
		c.RunFor(time.Second)
		setPartitions([]*testNode{wiped, behind, byzantineBehind})
		c.RunFor(10 * time.Second)
		assert.Equal(t, PhaseProbing, wiped.getStatus().Phase, "only members that are behind have replied")
		if wiped.getStatus().Phase != PhaseRecovered { // The next loss must wait for this recovery.
			setPartitions([]*testNode{ahead, byzantineAhead, stale, first, second})
			c.requireRecovery(10*time.Second, wiped)
		}
	}
	setPartitions([]*testNode{behind, stale, byzantineBehind, first, second})
	c.RunFor(5 * time.Second) // testChain.Finalize fails the test on a conflicting block.
}

func TestMemberWithALostLogCountsOnlyAfterTwoReplies(t *testing.T) {
	c := startTestCluster(t, []uint64{25, 25, 25, 25})
	prober, wiped := c.nodes[0], c.nodes[1]
	c.killNodes(prober, wiped, c.nodes[2])
	c.RunFor(time.Second)
	wiped.wipeDisk()
	nonces := map[uint64]bool{}
	wiped.modifyMessage = func(message *Message) {
		if message.ProbeReply != nil && prober.getStatus().Phase == PhaseProbing {
			nonces[message.ProbeReply.Nonce] = true
		}
	}
	c.startNodes(wiped, prober)
	require.True(t, c.RunUntil(2*time.Second, func() bool { return prober.getStatus().Phase == PhaseFenced }))
	assert.Len(t, nonces, 2)
}
