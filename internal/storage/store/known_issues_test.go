//go:build external

package store_test

import (
	"errors"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/internal/storage/store/storetest"
	"github.com/nalora/nalora/internal/testnet/knownissue"
)

func TestKnownIssueUnopenableTableFailsWrites(t *testing.T) {
	const directory, path = "/tables", "/tables/headers"
	disk := storetest.NewDisk()
	require.NoError(t, store.MakeDirectory(disk, directory))
	writeRow := func(fileSystem vfs.FS) error {
		table := store.NewTable(fileSystem, path)
		table.Put(0, store.Row{})
		return errors.Join(table.Sync(), table.Close())
	}
	require.NoError(t, writeRow(disk))
	assert.NoError(knownissue.ExpectFailure(t), writeRow(damageInode(t, disk, directory, syscall.EIO)))
}
