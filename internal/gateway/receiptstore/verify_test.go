package receiptstore

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/internal/storage/store/storetest"
	"github.com/nalora/nalora/protocol"
)

func TestVerifyFilesReportsDamageUntilItsBlockIsStoredAgain(t *testing.T) {
	source, disk := buildChain(t, 70, 0, 100, 90), vfs.NewMem()
	opened := openStore(t, disk)
	verifyFiles := func() (trees map[uint64]protocol.Tree, _ error) {
		trees = map[uint64]protocol.Tree{}
		return trees, VerifyFiles(t.Context(), disk, "archive", func(height uint64, tree protocol.Tree) error {
			trees[height] = tree
			return nil
		})
	}
	for _, isDamaged := range []bool{false, true, false} {
		if isDamaged {
			require.NoError(t, opened.Close())
			storetest.FlipBit(t, disk, storetest.ListFiles(t, disk, "archive/receipts")[0], 500)
			_, err := verifyFiles()
			require.ErrorIs(t, err, store.ErrDamaged)
			opened = openStore(t, disk)
			require.NoError(t, opened.Scrub(func(int) error { return nil }))
			continue
		}
		addResults(opened, source.Results[1:]...)
		require.NoError(t, opened.Sync())
		trees, err := verifyFiles()
		require.NoError(t, err)
		for _, result := range source.Results[1:] {
			assert.Equal(t, result.Version.Header.Receipts, trees[result.Version.Header.Height])
		}
	}
}

func TestVerifyFilesReportsALostLogOnlyIfTheIndexCoversIt(t *testing.T) {
	for receiptCount, expected := range map[int]error{10: nil, 300: store.ErrDamaged} { // 300 receipts make a flush due.
		disk := vfs.NewMem()
		opened := openStore(t, disk)
		addResults(opened, buildChain(t, receiptCount).Results[1:]...)
		require.NoError(t, errors.Join(opened.Sync(), opened.Close()))
		emptied, err := disk.Create(storetest.ListFiles(t, disk, "archive/receipts")[0], vfs.WriteCategoryUnspecified)
		require.NoError(t, errors.Join(err, emptied.Close()))
		require.ErrorIs(t, VerifyFiles(t.Context(), disk, "archive", func(uint64, protocol.Tree) error { return nil }), expected)
	}
}
