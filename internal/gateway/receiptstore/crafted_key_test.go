package receiptstore

import (
	"encoding/binary"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol"
)

// craftPaymentKey gives receipt the payment key that releases up to format version 3 indexed under key and ordinal.
func craftPaymentKey(receipt *protocol.Receipt, key, ordinal uint64) {
	binary.BigEndian.PutUint64(receipt.PaymentKey[:], computeAccountKey(&receipt.Account)^key)
	binary.BigEndian.PutUint64(receipt.PaymentKey[8:], ordinal)
}

var voidingAccount = protocol.Address{KeyHash: [20]byte{9}}

// generateCraftedBlocks returns 5 blocks. A key of height 4 imitates the entry of height 2. Height 5 has the receipt that voids the
// nonces 1 to 100 of voidingAccount, and a key that imitates a void receipt up to nonce 99.
func generateCraftedBlocks() keyedBlocks {
	blocks := generateKeyedBlocks(3, 3, 3, 3, 3)
	craftPaymentKey(&blocks[3][0], 0, 2)
	craftPaymentKey(&blocks[4][0], computeAccountKey(&voidingAccount)+2, 99)
	blocks[4] = append(blocks[4], protocol.Receipt{
		Kind: protocol.ReceiptVoid, Account: voidingAccount, Sequence: 1, Voided: protocol.NonceRanges{{First: 1, Last: 100}},
	})
	return blocks
}

// storeCraftedBlocks adds blocks, and then releases height 1.
func storeCraftedBlocks(t *testing.T, fileSystem vfs.FS, blocks keyedBlocks) *Store {
	firstHeight := uint64(1)
	target := openSmallStore(t, fileSystem, &firstHeight)
	for height := range uint64(len(blocks)) {
		if blocks.addHeights(target, height+1); height == 4 {
			firstHeight = 2
		}
		require.NoError(t, target.Sync())
	}
	return target
}

// requireReceipts finds each receipt by its payment key, or by a nonce that it voids.
func (b keyedBlocks) requireReceipts(t *testing.T, reader *Reader) {
	for _, receipts := range b {
		for _, receipt := range receipts {
			match, err := reader.FindByKey(receipt.Account, receipt.PaymentKey, 0)
			if receipt.Kind == protocol.ReceiptVoid {
				match, err = reader.FindByNonce(receipt.Account, 5)
			}
			require.NoError(t, err)
			require.Equal(t, protocol.HashValue(&receipt), protocol.HashValue(match.Receipt))
		}
	}
}

func TestPaymentKeyCannotMoveTheRetentionBoundary(t *testing.T) {
	blocks := generateCraftedBlocks()
	blocks[1:4].requireReceipts(t, storeCraftedBlocks(t, vfs.NewMem(), blocks).NewReader(5))
}

func TestPaymentKeyCannotHideAVoidReceipt(t *testing.T) {
	blocks := generateCraftedBlocks()
	blocks[4:].requireReceipts(t, storeCraftedBlocks(t, vfs.NewMem(), blocks).NewReader(5))
}

// The sample is the result of storeCraftedBlocks at format version 3. It claims the heights 2 to 4, which it has deleted. The rebuild
// loses power at each of its writes.
func TestIndexOfFormatVersion3IsRebuilt(t *testing.T) {
	blocks, fileSystem := generateCraftedBlocks(), vfs.NewCrashableMem()
	_, err := vfs.Clone(vfs.Default, fileSystem, "testdata/version3", "archive", vfs.CloneSync)
	require.NoError(t, err)
	require.NoError(t, store.SyncDirectory(fileSystem, "/"))
	var crashed []vfs.FS
	requireRebuilt := func(fileSystem vfs.FS) {
		target := openSmallStore(t, fileSystem, new(uint64(2)))
		blocks[4:].requireReceipts(t, target.NewReader(5))
		blocks[:4].requireNoFalseAbsence(t, target.NewReader(5))
		blocks.requireKeys(t, target)
		require.Zero(t, target.GetHealth())
		for _, missing := range target.ListMissingHeights(1, 5) {
			require.GreaterOrEqual(t, missing.Begin, uint64(2), "height 1 has expired")
			for height := missing.Begin; height < missing.End; height++ {
				blocks.addHeights(target, height)
			}
		}
		require.NoError(t, target.Sync())
		blocks[1:].requireReceipts(t, target.NewReader(5))
		require.NoError(t, target.Close())
	}
	requireRebuilt(errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			crashed = append(crashed, fileSystem.CrashClone(vfs.CrashCloneCfg{}))
		}
		return nil
	})))
	for _, restarted := range append(crashed, fileSystem) {
		requireRebuilt(restarted)
	}
}
