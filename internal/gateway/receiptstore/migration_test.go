package receiptstore

import (
	"context"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/storage/coldstore"
	"github.com/nalora/nalora/internal/storage/store/storetest"
	"github.com/nalora/nalora/protocol"
)

func TestKeysAndAnchorsOfARetentionStayUntilTheColdStoreHasTheirReceipts(t *testing.T) {
	blocks, fileSystem, firstHeight, unarchivedHeight := generateKeyedBlocks(9, 9, 9, 9, 9, 9, 9, 9), vfs.NewMem(), uint64(2), uint64(1)
	dormant := protocol.Receipt{Kind: protocol.ReceiptCredit, Account: protocol.Address{KeyHash: [20]byte{9}}, Sequence: 1}
	blocks[0] = append(blocks[0], dormant)
	target := openSmallStore(t, fileSystem, &firstHeight)
	blocks.addHeights(target, 1, 2)
	require.NoError(t, target.Sync())
	require.NoError(t, target.Close())

	config := target.config
	config.NewColdReader = func(context.Context, uint64) *coldstore.Reader { return nil }
	config.FindUnarchivedHeight = func() uint64 { return unarchivedHeight }
	target, err := Open(config)
	require.NoError(t, err)
	for firstHeight < 6 {
		firstHeight++
		blocks.addHeights(target, firstHeight)
		require.NoError(t, target.Sync())
	}
	blocks[:6].requireKeys(t, target)
	_, err = target.NewReader(6).ListEntries(dormant.Account, 1, 1)
	require.NoError(t, err)

	for unarchivedHeight = 8; firstHeight < 8; {
		firstHeight++
		blocks.addHeights(target, firstHeight)
		require.NoError(t, target.Sync())
	}
	_, err = target.NewReader(8).ListKeys(protocol.Address{}, 0, 1)
	require.ErrorIs(t, err, ErrIncomplete)
}

func TestNewestKeysStayBesideAColdStoreWhileThereIsRoom(t *testing.T) {
	const keptBytes = 4096
	blocks, disk, firstHeight := generateKeyedBlocks(slices.Repeat([]int{40}, 40)...), storetest.NewDisk(), uint64(1)
	getFirstHeight := func() uint64 { return firstHeight }
	target, err := Open(Config{
		FS: disk, Directory: "archive", SegmentBytes: 1024, KeptKeyBytes: keptBytes,
		GetFirstHeight: getFirstHeight, FindUnarchivedHeight: getFirstHeight,
		NewColdReader: func(context.Context, uint64) *coldstore.Reader { return nil },
	})
	require.NoError(t, err)
	for ; firstHeight <= 40; firstHeight++ {
		blocks.addHeights(target, firstHeight)
		require.NoError(t, target.Sync())
	}
	archived := blocks[36][0]
	key, err := target.NewReader(40).ListKeys(archived.Account, archived.GetKeyNumber()-1, 1)
	require.NoError(t, err)
	require.Equal(t, archived.PaymentKey[:], key)
	require.Less(t, measureFiles(t, disk, "archive/keys"), 2*keptBytes)
}
