package store_test

import (
	"bytes"
	"fmt"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/internal/storage/store/storetest"
)

const logPath = "/signer/votes"

func buildRecords(count, size int) (records [][]byte) {
	for index := range count {
		records = append(records, bytes.Repeat([]byte{byte(index + 1)}, size+index))
	}
	return records
}

func openLog(t *testing.T, fileSystem vfs.FS) (*store.Log, [][]byte) {
	t.Helper()
	log, records, err := store.OpenLog(fileSystem, logPath)
	require.NoError(t, err)
	return log, records
}

// writeLog syncs records in one group, and returns the path and the content of the only segment.
func writeLog(t *testing.T, records [][]byte) (string, []byte) {
	disk := storetest.NewDisk()
	log, _ := openLog(t, disk)
	for _, record := range records {
		require.NoError(t, log.Append(record))
	}
	require.NoError(t, log.Close())
	path := storetest.ListFiles(t, disk, logPath)[0]
	return path, storetest.ReadFile(t, disk, path)
}

func TestTailCutAtEveryByteHeals(t *testing.T) {
	records := buildRecords(4, 10)
	path, data := writeLog(t, records)
	previousCount := 0
	for length := range len(data) + 1 {
		disk := storetest.NewDisk()
		storetest.WriteFile(t, disk, path, data[:length])
		log, recovered := openLog(t, disk)
		require.True(t, slices.EqualFunc(records[:len(recovered)], recovered, bytes.Equal), "length %d", length)
		require.Contains(t, []int{previousCount, previousCount + 1}, len(recovered))
		previousCount = len(recovered)

		require.NoError(t, log.Append([]byte("next")))
		require.NoError(t, log.Sync())
		_, reopened := openLog(t, disk.Crash(0, 0))
		require.Equal(t, append(recovered, []byte("next")), reopened, "length %d", length)
	}
	require.Len(t, records, previousCount)
}

func TestFlippedBitInSyncedRecordIsDamage(t *testing.T) {
	const markerBytes = 8
	records := buildRecords(4, 10)
	path, data := writeLog(t, records)
	for offset := range data {
		disk := storetest.NewDisk()
		storetest.WriteFile(t, disk, path, data)
		storetest.FlipBit(t, disk, path, offset)
		_, recovered, err := store.OpenLog(disk, logPath)
		if offset < len(data)-markerBytes {
			require.ErrorIs(t, err, store.ErrDamaged, "offset %d", offset)
		} else {
			require.NoError(t, err)
			require.Equal(t, records, recovered)
		}
	}
}

// runLogWorkload appends and rewrites until an operation fails. It returns the contents that the log
// may have afterwards: the acknowledged one, and the one that the failed operation was writing.
func runLogWorkload(log *store.Log, records [][]byte) (allowed [][][]byte) {
	for step, record := range buildRecords(8, 100<<10) {
		next := append(slices.Clone(records), record)
		var err error
		if step%4 == 3 {
			next = [][]byte{record, []byte("rewritten")}
			err = log.Rewrite(next)
		} else if err = log.Append(record); err == nil {
			err = log.Sync()
		}
		if err != nil {
			return [][][]byte{records, next}
		}
		records = next
	}
	return [][][]byte{records}
}

func TestCrashAtEveryOperationKeepsAcknowledgedRecords(t *testing.T) {
	for _, unsyncedPercent := range []int{0, 50, 100} {
		for writeCount := 0; ; writeCount++ {
			disk := storetest.NewDisk()
			log, _ := openLog(t, disk)
			disk.FailAfter(writeCount)
			allowed := runLogWorkload(log, nil)
			if !disk.HasFailed() {
				break
			}
			// The second crash falls into the first writes after the repair of the first.
			disk = disk.Crash(unsyncedPercent, uint64(writeCount))
			log, records := openLog(t, disk)
			require.Contains(t, allowed, records, "first crash after %d operations", writeCount)
			disk.FailAfter(writeCount % 13)
			allowed = runLogWorkload(log, records)
			_, records = openLog(t, disk.Crash(unsyncedPercent, uint64(writeCount)))
			require.Contains(t, allowed, records, "second crash after %d operations", writeCount)
		}
	}
}

func TestSyncSucceedsOnceFullDiskHasSpace(t *testing.T) {
	for writeCount := 0; ; writeCount++ {
		disk := storetest.NewDisk()
		log, _ := openLog(t, disk)
		disk.FailAfter(writeCount)
		require.NoError(t, log.Append([]byte("first")))
		err := log.Sync()
		if err == nil {
			break
		}
		require.ErrorIs(t, err, syscall.ENOSPC)
		require.ErrorContains(t, err, logPath)
		require.NoError(t, log.Append([]byte("second")))
		require.Error(t, log.Sync())
		disk.RemoveLimit()
		require.NoError(t, log.Sync())
		_, records := openLog(t, disk.Crash(0, 0))
		require.Equal(t, [][]byte{[]byte("first"), []byte("second")}, records)
	}
}

func TestRewriteDeletesOldSegments(t *testing.T) {
	disk := storetest.NewDisk()
	log, _ := openLog(t, disk)
	for range 20 {
		require.NoError(t, log.Rewrite(buildRecords(1, 100<<10)))
	}
	require.Len(t, storetest.ListFiles(t, disk, logPath), 1)
}

func TestMissingSegmentIsDamage(t *testing.T) {
	for missingIndex := range 2 {
		disk := storetest.NewDisk()
		log, _ := openLog(t, disk)
		for _, record := range buildRecords(3, 300<<10) {
			require.NoError(t, log.Append(record))
			require.NoError(t, log.Sync())
		}
		require.NoError(t, disk.Remove(storetest.ListFiles(t, disk, logPath)[missingIndex]))
		_, _, err := store.OpenLog(disk, logPath)
		require.ErrorIs(t, err, store.ErrDamaged)
	}
}

func TestUnknownFormatVersionIsRefused(t *testing.T) {
	disk := storetest.NewDisk()
	storetest.WriteFile(t, disk, fmt.Sprintf("%s/%016x.v2", logPath, 0), []byte("data"))
	_, _, err := store.OpenLog(disk, logPath)
	require.ErrorContains(t, err, "format version 1")
	require.NotErrorIs(t, err, store.ErrDamaged)
}

func TestCommittedLogSampleOpens(t *testing.T) {
	_, records, err := store.OpenLog(vfs.Default, "testdata/log")
	require.NoError(t, err)
	require.Equal(t, [][]byte{[]byte("second"), []byte("third")}, records)
}

func FuzzOpenLog(f *testing.F) {
	const segmentName = "/0000000000000000.v1"
	f.Add(storetest.ReadFile(f, vfs.Default, "testdata/log"+segmentName))
	f.Fuzz(func(t *testing.T, data []byte) {
		disk := storetest.NewDisk()
		storetest.WriteFile(t, disk, logPath+segmentName, data)
		log, records, err := store.OpenLog(disk, logPath)
		if err != nil {
			return
		}
		require.NoError(t, log.Append([]byte("next")))
		require.NoError(t, log.Close())
		_, reopened := openLog(t, disk)
		require.Equal(t, append(records, []byte("next")), reopened)
	})
}
