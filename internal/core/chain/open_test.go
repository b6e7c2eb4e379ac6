package chain_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/chain/blockstore"
	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/internal/storage/store/storetest"
)

// restartPointFaults each make the newest checkpoint of a stopped node unusable.
var restartPointFaults = map[string]func(*testing.T, *storetest.Disk){
	"damaged checkpoints": func(t *testing.T, disk *storetest.Disk) {
		for _, path := range storetest.ListFiles(t, disk, dataDirectory+"/checkpoints") {
			storetest.FlipBit(t, disk, path, 100)
		}
	},
	"deleted checkpoints": func(t *testing.T, disk *storetest.Disk) {
		require.NoError(t, disk.RemoveAll(dataDirectory+"/checkpoints"))
	},
	"damaged manifest": func(t *testing.T, disk *storetest.Disk) {
		storetest.FlipBit(t, disk, storetest.ListFiles(t, disk, dataDirectory+"/manifest")[0], 100)
	},
}

func restartWithFault(t *testing.T, node *chaintest.Node, injectFault func(*testing.T, *storetest.Disk)) *chaintest.Node {
	require.NoError(t, node.Close())
	disk := node.Disk.Crash(100, 0)
	injectFault(t, disk)
	return node.OpenDisk(disk)
}

// requireRepairWithoutPeers runs the jobs of node, and requires that the next restart finds every block and no damage.
func requireRepairWithoutPeers(t *testing.T, node *chaintest.Node, expectedHeight uint64) {
	require.Equal(t, expectedHeight, node.GetHeight())
	node.RunJobs()
	require.Zero(t, node.GetHealth().DamagedRecords)
	require.NoError(t, node.Sync())
	node = node.LosePower()
	require.Equal(t, expectedHeight, node.GetHeight())
	requireIntact(t, node)
	require.NoError(t, node.VerifyAncestry(t.Context()))
	node.RequireHistory()
}

// The node finalizes blocks up to the first height of each pair, and then installs a snapshot at the second.
func TestSnapshotJoinerRestartsAtItsTipWithoutItsCheckpoint(t *testing.T) {
	reference := buildReference(t, 2, 20)
	for _, test := range []struct {
		snapshots [][2]uint64
		tipHeight uint64
	}{{[][2]uint64{{0, 11}}, 11}, {[][2]uint64{{0, 7}}, 11}, {[][2]uint64{{1, 3}, {5, 9}}, 11}} {
		for name, injectFault := range restartPointFaults {
			t.Run(fmt.Sprint(name, test), func(t *testing.T) {
				source, node := chaintest.NewNode(t, reference, chain.Config{}), chaintest.NewNode(t, reference, chain.Config{})
				for _, heights := range test.snapshots {
					node.AdvanceTo(heights[0])
					source.AdvanceTo(heights[1])
					require.NoError(t, restoreFrom(t, node, source))
				}
				source.AdvanceToTip()
				node.AdvanceTo(test.tipHeight)
				backfillAll(t, node, source)
				requireRepairWithoutPeers(t, restartWithFault(t, node, injectFault), test.tipHeight)
			})
		}
	}
}

// The backfilled run continues to the source's tip, so the node stores no certificate with its blocks.
func TestBackfilledBlocksWithoutCertificateSurviveTheLossOfTheCheckpoint(t *testing.T) {
	reference := newReference(t)
	for range 4 {
		chaintest.AppendTransfers(reference, 1, 3)
	}
	for name, injectFault := range restartPointFaults {
		t.Run(name, func(t *testing.T) {
			source, node := chaintest.NewNode(t, reference, chain.Config{}), chaintest.NewNode(t, reference, chain.Config{})
			source.AdvanceTo(3)
			require.NoError(t, restoreFrom(t, node, source))
			source.AdvanceToTip()
			require.NoError(t, backfillOnce(t, node, source), "header hashes")
			run, err := source.ReadRun(1, blockstore.MaxRunBytes)
			require.NoError(t, err)
			node.BackfillBlocks(node.ListGaps()[0], []blockstore.Run{*run}, func(_ time.Time, err error) { require.NoError(t, err) })
			node.RunJobs()
			if node = restartWithFault(t, node, injectFault); name == "damaged manifest" { // It held the only certificate.
				require.NoError(t, node.Finalize(node.Now, &reference.CertifyHeight(3).Certificate))
			}
			requireRepairWithoutPeers(t, node, 3)
		})
	}
}

func TestCheckpointStaysDamagedUntilItIsReplaced(t *testing.T) {
	reference, replayedCount := buildReference(t, 2, 1), 0
	source := chaintest.NewNode(t, reference, chain.Config{})
	node := chaintest.NewNode(t, reference, chain.Config{OnReplay: func(*ledger.Result) { replayedCount++ }})
	source.AdvanceTo(7)
	require.NoError(t, restoreFrom(t, node, source))
	node.AdvanceToTip()
	node = restartWithFault(t, node, restartPointFaults["deleted checkpoints"])
	node.RunJobs()
	require.Zero(t, node.GetHeight(), "nothing was backfilled")
	require.Equal(t, store.Health{DamagedRecords: 1}, node.GetHealth())

	require.NoError(t, restoreFrom(t, node, source))
	backfillAll(t, node, source)
	require.Equal(t, store.Health{RepairedRecords: 1}, node.GetHealth())
	requireRepairWithoutPeers(t, node, 11)
	require.Equal(t, 4, replayedCount, "the restart uses the new checkpoint")
}

// The block log keeps the damaged record of a repaired block.
func TestRestartFromTheGenesisUsesRepairedBlocks(t *testing.T) {
	reference := buildReference(t, 2, 200)
	source := chaintest.NewNode(t, reference, chain.Config{})
	node := chaintest.NewNode(t, reference, chain.Config{Limits: smallLimits})
	source.AdvanceToTip()
	node.AdvanceToTip()
	require.NoError(t, node.Sync())
	storetest.FlipBit(t, node.Disk, storetest.ListFiles(t, node.Disk, dataDirectory+"/blocks")[0], 2000)
	repairFrom(t, node, source, keepCopies)
	requireRepairWithoutPeers(t, restartWithFault(t, node, restartPointFaults["deleted checkpoints"]), 11)
}
