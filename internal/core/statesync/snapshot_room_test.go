package statesync

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/internal/storage/store/storetest"
)

// emptyArchive releases nothing.
type emptyArchive struct {
	chain.Archive
	isDrained bool
}

func (*emptyArchive) GetReleasedHeight() uint64 { return 1 }
func (*emptyArchive) GetArchivedHeight() uint64 { return 1 }
func (a *emptyArchive) IsDrained() bool         { return a.isDrained }

const laggingHeight = 10

// newLaggingNode returns a node at laggingHeight with two checkpoints. It needs a snapshot, of which its budget holds only the first parts.
func newLaggingNode(t *testing.T, canSnapshotWait bool) (*cluster, *testNode, *storetest.Budget) {
	c, budget := newCluster(t, 2, 1), new(storetest.Budget)
	c.appendBlocks(60)
	c.budget, c.archive, c.limits.CheckpointBlocks = budget, new(emptyArchive), 4
	node := c.addNode(Config{MaxCatchUpBytes: snapshotLag})
	node.AdvanceTo(laggingHeight)
	require.NoError(t, node.Sync())
	node.Config.CanSnapshotWait = canSnapshotWait
	c.restartNode(node)
	require.Equal(t, 2, countCheckpoints(t, node))
	budget.MaxBytes.Store(1500)
	return c, node, budget
}

func countCheckpoints(t *testing.T, node *testNode) int {
	names, err := node.Disk.List(chaintest.Directory + "/current/checkpoints")
	require.NoError(t, err)
	return len(names)
}

func TestSnapshotWaitsForRoomInTheDiskBudget(t *testing.T) {
	for pause, expectedState := range map[time.Duration]snapshotState{roomTimeout / 2: snapshotPaused, roomTimeout * 3 / 2: snapshotIdle} {
		c, node, budget := newLaggingNode(t, true)
		c.runFor(pause)
		require.EqualValues(t, laggingHeight, node.GetHeight())
		require.Equal(t, expectedState, node.snapshot.state)
		require.Equal(t, 1, countCheckpoints(t, node), "the fallback must be deleted")
		require.EqualValues(t, laggingHeight, node.LosePower().GetHeight())
		budget.MaxBytes.Store(math.MaxInt64)
		c.waitForTip(node, pause/2)
	}
}

func TestSnapshotDoesNotWaitIfNothingElseFreesSpace(t *testing.T) {
	c, node, _ := newLaggingNode(t, true)
	c.archive.(*emptyArchive).isDrained = true
	c.waitForTip(node, time.Second)
}

func TestSnapshotOfAValidatorDoesNotWaitForRoom(t *testing.T) {
	c, node, _ := newLaggingNode(t, false)
	c.waitForTip(node, time.Second)
}
