package consensus

import (
	"strconv"
	"testing"
	"time"
)

// A restarted validator may lead the first view above its own fence. If it idled there, the next block could close the epoch,
// and the validator would have to probe again.
func TestRestartedLeaderProposesAtOnceAboveItsFence(t *testing.T) {
	for blockCount := 3; blockCount < 7; blockCount++ {
		for index := range 2 {
			t.Run(strconv.Itoa(blockCount)+"/"+strconv.Itoa(index), func(t *testing.T) {
				c := startTestCluster(t, []uint64{25, 25, 25, 25})
				c.hasWork = false
				c.requireBlocks(blockCount, 10*time.Second)
				c.startNodes(c.nodes[index])
				c.requireRecovery(400*time.Millisecond, c.nodes[index])
			})
		}
	}
}
