package statesync

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Each node stops below its first damaged block, so the nodes can only advance in turns.
func TestShardReachesItsTipSoonAfterAllNodesRestartWithDamagedBlocks(t *testing.T) {
	const blockCount = 40
	for _, test := range []struct {
		nodeCount, damagedCount int
		maxCatchUpBytes         uint64
		timeout                 time.Duration
	}{{4, 5, 0, time.Second}, {7, 5, 0, time.Second}, {7, 20, 0, 2 * time.Second}, {4, 5, 1, time.Second}, {7, 5, 1, time.Second}} {
		for seed := range uint64(3) {
			t.Run(fmt.Sprint(test, seed), func(t *testing.T) {
				c := newCluster(t, 0, seed)
				c.limits.SegmentBytes, c.limits.SnapshotResponseBytes = 1, 0
				for range test.nodeCount {
					c.sources = append(c.sources, c.addNode(Config{MaxCatchUpBytes: test.maxCatchUpBytes}))
				}
				for range blockCount + 1 {
					c.appendBlocks(1)
					for _, node := range c.nodes {
						require.NoError(t, node.Sync())
					}
				}
				for nodeIndex, node := range c.nodes {
					isOnlyCopy := func(index int) bool { return index%test.nodeCount == nodeIndex }
					for _, index := range slices.DeleteFunc(c.random.Perm(blockCount), isOnlyCopy)[:test.damagedCount] {
						damageBlock(t, node, index+1)
					}
					c.restartNode(node)
				}
				c.runUntil(test.timeout, func() bool {
					return !slices.ContainsFunc(c.nodes, func(node *testNode) bool { return node.GetHeight() < c.getTipHeight() })
				})
			})
		}
	}
}
