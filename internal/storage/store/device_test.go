package store_test

import (
	"errors"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/internal/storage/store/storetest"
)

// failReads returns a view of disk on which errorCount read operations of any kind fail, after skippedCount.
func failReads(disk vfs.FS, skippedCount, errorCount int) (_ vfs.FS, hasFailed func() bool) {
	readCount := 0
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsRead {
			if readCount++; skippedCount < readCount && readCount <= skippedCount+errorCount {
				return syscall.EIO
			}
		}
		return nil
	})), func() bool { return readCount > skippedCount }
}

func writeThreeRecords(t *testing.T) (*storetest.Disk, [][]byte) {
	disk, records := storetest.NewDisk(), [][]byte{{1}, {2}, {3}}
	log, _, err := store.OpenLog(disk, sourcePath)
	require.NoError(t, err)
	for _, record := range records {
		require.NoError(t, errors.Join(log.Append(record), log.Sync()))
	}
	return disk, records
}

func TestReadErrorsNeverCostAnIntactLog(t *testing.T) {
	disk, expected := writeThreeRecords(t)
	paths := storetest.ListFiles(t, disk, "")
	for _, errorCount := range []int{1, 4, 5, 6, 11, 1000} {
		for skippedCount := 0; ; skippedCount++ {
			failing, hasFailed := failReads(disk, skippedCount, errorCount)
			_, records, asidePath, err := store.OpenLogOrSetAside(failing, sourcePath)
			if err != nil {
				require.Greater(t, errorCount, 4, "a short fault is retried")
				require.ErrorIs(t, err, syscall.EIO)
				require.NotErrorIs(t, err, store.ErrDamaged)
			} else {
				require.Equal(t, expected, records)
			}
			require.Empty(t, asidePath)
			require.Equal(t, paths, storetest.ListFiles(t, disk, ""))
			if !hasFailed() {
				break
			}
		}
	}
}

func TestDamagedLogsAreSetAside(t *testing.T) {
	disk, _ := writeThreeRecords(t)
	path := storetest.ListFiles(t, disk, sourcePath)[0]
	storetest.FlipBit(t, disk, path, 10)
	damaged := storetest.ReadFile(t, disk, path)
	for _, expectedPath := range []string{sourcePath + ".damaged-1", sourcePath + ".damaged-2"} {
		storetest.WriteFile(t, disk, path, damaged)
		_, records, asidePath, err := store.OpenLogOrSetAside(disk, sourcePath)
		require.NoError(t, err)
		require.Empty(t, records)
		require.Equal(t, expectedPath, asidePath)
		require.Equal(t, damaged, storetest.ReadFile(t, disk, storetest.ListFiles(t, disk, asidePath)[0]))
	}
}

func TestRecordsThatWereUnreadableAtStartAreNotOverwritten(t *testing.T) {
	for skippedCount := 3; ; skippedCount++ { // The listing, the opening and the size come first.
		disk, expected := writeThreeRecords(t)
		failing, hasFailed := failReads(disk, skippedCount, 20)
		log, _, _ := store.OpenLog(failing, sourcePath)
		if !hasFailed() {
			return
		} else if log == nil {
			continue
		}
		require.NoError(t, log.Append([]byte{4}))
		for attempt := 0; log.Sync() != nil; attempt++ {
			require.Less(t, attempt, 20)
		}
		_, records, err := store.OpenLog(disk, sourcePath)
		require.NoError(t, err)
		require.Equal(t, append(expected, []byte{4}), records)
	}
}
