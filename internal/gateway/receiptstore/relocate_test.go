package receiptstore

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/storage/coldstore"
	"github.com/nalora/nalora/internal/storage/store/storetest"
)

// forEachDeletionMode passes test the configuration of a store without room, with a retention and with a cold store.
func forEachDeletionMode(t *testing.T, test func(t *testing.T, config Config, disk *storetest.Disk, firstHeight *uint64)) {
	for _, hasColdStore := range []bool{false, true} {
		t.Run(fmt.Sprint("cold store ", hasColdStore), func(t *testing.T) {
			disk, firstHeight := storetest.NewDisk(), uint64(1)
			config := Config{
				FS: disk, Directory: "archive", SegmentBytes: 1024, Budget: new(storetest.Budget),
				GetFirstHeight: func() uint64 { return firstHeight },
			}
			if hasColdStore {
				config.NewColdReader = func(context.Context, uint64) *coldstore.Reader { return nil }
				config.FindUnarchivedHeight = config.GetFirstHeight
			}
			test(t, config, disk, &firstHeight)
		})
	}
}

// reclaimAll runs the steps of relocation, and requires the blocks from firstHeight on after a power loss that follows each.
func (b keyedBlocks) reclaimAll(t *testing.T, target *Store, disk *storetest.Disk, firstHeight uint64) {
	for stepCount := uint64(0); stepCount == target.repair.relocationCount.Load(); stepCount++ {
		require.Less(t, stepCount, uint64(2*len(b)), "relocation must end")
		require.NoError(t, target.Sync())
		require.NoError(t, target.ReclaimSpace())
		config := target.config
		config.FS = disk.Crash(0, 0)
		restarted, err := Open(config)
		require.NoError(t, err)
		scrubStore(t, restarted)
		require.Zero(t, restarted.GetHealth())
		reader := restarted.NewReader(uint64(len(b)))
		b.requireNoFalseAbsence(t, reader)
		b[firstHeight-1:].requireReceipts(t, reader)
		for _, receipt := range slices.Concat(b[firstHeight-1:]...) {
			key, err := reader.ListKeys(receipt.Account, receipt.GetKeyNumber()-1, 1)
			require.NoError(t, err)
			require.Equal(t, receipt.PaymentKey[:], key)
		}
	}
}

func measureFiles(t *testing.T, disk *storetest.Disk, directory string) (byteCount int) {
	for _, path := range storetest.ListFiles(t, disk, directory) {
		byteCount += len(storetest.ReadFile(t, disk, path))
	}
	return byteCount
}

func TestRecomputedBlocksAreDeletedBehindNewerOnes(t *testing.T) {
	forEachDeletionMode(t, func(t *testing.T, config Config, disk *storetest.Disk, firstHeight *uint64) {
		blocks := generateKeyedBlocks(slices.Repeat([]int{40}, 12)...)
		target, err := Open(config)
		require.NoError(t, err)
		for _, height := range []uint64{11, 1, 2, 3, 4, 12, 5, 6, 7, 8, 9, 10} {
			blocks.addHeights(target, height)
			require.NoError(t, target.Sync())
		}
		initialBytes := measureFiles(t, disk, "archive/receipts")
		*firstHeight = 9
		blocks.reclaimAll(t, target, disk, 9)
		require.Less(t, measureFiles(t, disk, "archive/receipts"), initialBytes/2)
	})
}

func TestFilesOfALargerBudgetAreDeletedWithoutNewBlocks(t *testing.T) {
	forEachDeletionMode(t, func(t *testing.T, config Config, disk *storetest.Disk, firstHeight *uint64) {
		blocks, original := generateKeyedBlocks(600, 600, 0), openStore(t, disk)
		blocks.addHeights(original, 1, 2, 3)
		require.NoError(t, original.Sync())
		require.NoError(t, original.Close())
		target, err := Open(config)
		require.NoError(t, err)
		*firstHeight = 3
		blocks.reclaimAll(t, target, disk, 3)
		require.Less(t, measureFiles(t, disk, "archive/receipts"), 4096)
		require.Equal(t, target.HasColdStore(), measureFiles(t, disk, "archive/keys") < 4096)
	})
}
