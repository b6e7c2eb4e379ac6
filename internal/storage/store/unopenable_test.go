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
	"github.com/nalora/nalora/protocol"
)

// damageInode returns a file system on which every operation on the first file in directory fails with errno.
func damageInode(t *testing.T, disk vfs.FS, directory string, errno syscall.Errno) vfs.FS {
	path := storetest.ListFiles(t, disk, directory)[0]
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Path == path {
			return errno
		}
		return nil
	}))
}

func TestUnopenableFileCostsOnlyItsRecords(t *testing.T) {
	for _, errno := range []syscall.Errno{syscall.EIO, syscall.EBADMSG} {
		disk := storetest.NewDisk()
		log := openMirroredLog(t, disk)
		lostPosition := log.writeRecord(1, 8)
		require.NoError(t, log.Update())
		damaged := damageInode(t, damageInode(t, disk, sourcePath, errno), mirrorPath, errno)

		log = &mirroredLog{t: t}
		var err error
		log.source, err = store.ListSegments(damaged, sourcePath, mirrorSegmentBytes)
		require.NoError(t, err)
		require.NoError(t, log.source.Recover(0, store.Visitor{}))
		log.Mirror, err = store.OpenMirror(log.source, mirrorPath, mirrorRetainedBytes, nil)
		require.NoError(t, err)
		position := log.writeRecord(2, 8)
		require.NoError(t, log.Update())
		_, err = log.source.Read(lostPosition)
		require.ErrorIs(t, err, store.ErrNotFound)

		log = openMirroredLog(t, disk) // The fault has ended.
		require.Equal(t, []uint64{1, 2}, log.foundIDs)
		_, err = log.source.ReadAll([]store.Position{lostPosition, position})
		require.NoError(t, err)
	}
}

func TestLogWithAnUnreadableSegmentIsDamaged(t *testing.T) {
	disk := storetest.NewDisk()
	log, _, err := store.OpenLog(disk, sourcePath)
	require.NoError(t, err)
	require.NoError(t, log.Rewrite([][]byte{{1}}))
	_, _, err = store.OpenLog(damageInode(t, disk, sourcePath, syscall.EIO), sourcePath)
	require.ErrorIs(t, err, store.ErrDamaged)
	_, _, err = store.OpenLog(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		return map[errorfs.OpKind]error{errorfs.OpFileReadAt: syscall.EIO}[operation.Kind]
	})), sourcePath)
	require.ErrorIs(t, err, store.ErrDamaged, "a bad sector is no torn write")
}

func TestTransientReadErrorsNeverShortenALog(t *testing.T) {
	disk, expected := storetest.NewDisk(), [][]byte{{1}, {2}, {3}}
	log, _, err := store.OpenLog(disk, sourcePath)
	require.NoError(t, err)
	require.NoError(t, log.Rewrite(expected[:1]))
	for _, record := range expected[1:] {
		require.NoError(t, errors.Join(log.Append(record), log.Sync()))
	}
	for firstRead := range 20 {
		for errorCount := 1; errorCount <= 4; errorCount++ {
			readCount := 0
			_, records, err := store.OpenLog(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpFileReadAt {
					if readCount++; firstRead < readCount && readCount <= firstRead+errorCount {
						return syscall.EIO
					}
				}
				return nil
			})), sourcePath)
			if !errors.Is(err, store.ErrDamaged) {
				require.NoError(t, err, "%d errors from read %d", errorCount, firstRead)
				require.Equal(t, expected, records, "%d errors from read %d", errorCount, firstRead)
			}
		}
	}
}

func TestUnopenableTableIsReplacedAndKeepsItsOlderRows(t *testing.T) {
	const directory, path = "/tables", "/tables/headers"
	disk := storetest.NewDisk()
	writeRows := func(fileSystem vfs.FS, value byte, indexes ...uint64) *store.Table {
		table := store.NewTable(fileSystem, path)
		for _, index := range indexes {
			table.Put(index, store.Row{value})
		}
		require.NoError(t, table.Sync())
		return table
	}
	writeRows(disk, 1, 0, 1, 9)
	table := writeRows(damageInode(t, disk, directory, syscall.EIO), 2, 1, 2)
	_, err := table.Get(0)
	require.ErrorIs(t, err, store.ErrNotFound)

	table = writeRows(disk.Crash(0, 0), 3, 2) // The fault has ended.
	for index, expected := range map[uint64]byte{0: 1, 1: 2, 2: 3, 9: 1} {
		row, err := table.Get(index)
		require.NoError(t, err)
		require.Equal(t, store.Row{expected}, row)
	}
}

func TestRecordsOfAnUnopenableSegmentCanBeRewritten(t *testing.T) {
	disk, values := storetest.NewDisk(), []*protocol.Hash{{1}, {2}, {3}}
	openLog := func(fileSystem vfs.FS, start store.Position) *store.Segments {
		log, err := store.ListSegments(fileSystem, sourcePath, 1<<20)
		require.NoError(t, err)
		require.NoError(t, log.Recover(start, store.Visitor{}))
		return log
	}
	var positions []store.Position
	appendValue := func(log *store.Segments) {
		position, err := log.Append(values[len(positions)])
		require.NoError(t, errors.Join(err, log.Sync()))
		positions = append(positions, position)
	}
	log := openLog(disk, 0)
	appendValue(log)
	appendValue(log)
	damaged := damageInode(t, disk, sourcePath, syscall.EIO)
	log = openLog(damaged, log.GetEnd())
	for index, position := range positions {
		require.NoError(t, log.Rewrite(position, values[index]))
	}
	appendValue(log)
	log = openLog(damaged, log.GetEnd())
	for index, position := range positions {
		var stored protocol.Hash
		require.NoError(t, log.Decode(position, &stored))
		require.Equal(t, *values[index], stored)
	}
	require.NoError(t, log.RemoveBefore(positions[2]))
}
