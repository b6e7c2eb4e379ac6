package store_test

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/internal/storage/store/storetest"
)

func requireRows(t *testing.T, table *store.Table, expected map[uint64]store.Row) {
	t.Helper()
	for index := range uint64(12) {
		row, err := table.Get(index)
		if expectedRow, isStored := expected[index]; isStored {
			require.NoError(t, err)
			require.Equal(t, expectedRow, row)
		} else {
			require.ErrorIs(t, err, store.ErrNotFound, "row %d", index)
		}
	}
}

var sampleRows = map[uint64]store.Row{0: {}, 1: {1}, 2: {2}, 7: {7}}

func TestTableKeepsSparseRowsThroughFailedSync(t *testing.T) {
	disk := storetest.NewDisk()
	table := store.NewTable(disk, "/data/rows")
	requireRows(t, table, nil)
	table.Put(1, store.Row{99})
	disk.FailAfter(0)
	require.ErrorIs(t, table.Sync(), syscall.ENOSPC)
	for index, row := range sampleRows {
		table.Put(index, row)
	}
	requireRows(t, table, sampleRows)
	disk.RemoveLimit()
	require.NoError(t, table.Sync())
	requireRows(t, table, sampleRows)
	requireRows(t, store.NewTable(disk.Crash(0, 0), "/data/rows"), sampleRows)
}

func TestTableRefusesDamagedRow(t *testing.T) {
	disk := storetest.NewDisk()
	storetest.CopyFiles(t, vfs.Default, "testdata/table", disk, "/data")
	requireRows(t, store.NewTable(disk, "/data/rows"), sampleRows)
	storetest.FlipBit(t, disk, "/data/rows.v1", 40)
	requireRows(t, store.NewTable(disk, "/data/rows"), map[uint64]store.Row{0: {}, 2: {2}, 7: {7}})
}
