package store_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/internal/storage/store/storetest"
)

func TestMakeDirectorySyncsNothingAboveALockedRoot(t *testing.T) {
	const root = "/var/lib/nalora/validator/data"
	disk := storetest.NewDisk()
	require.NoError(t, store.MakeRootDirectory(disk, root))
	storetest.WriteFile(t, disk, root+"/"+store.LockFileName, nil)
	initialCount := disk.CountSyncs()
	require.NoError(t, store.MakeDirectory(disk, root+"/current/blocks"))
	require.Equal(t, 2, disk.CountSyncs()-initialCount)
	_, err := disk.Crash(0, 1).Stat(root + "/current/blocks")
	require.NoError(t, err)
}

func TestMakeRootDirectoryMakesACopiedRootDurable(t *testing.T) {
	const root = "/var/lib/nalora/validator/data"
	disk := storetest.NewDisk()
	require.NoError(t, disk.MkdirAll(root+"/"+store.LockFileName, 0o700))
	require.NoError(t, store.MakeRootDirectory(disk, root))
	_, err := disk.Crash(0, 1).Stat(root)
	require.NoError(t, err)
}
