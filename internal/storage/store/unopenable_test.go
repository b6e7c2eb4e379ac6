package store_test

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/internal/storage/store/storetest"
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
