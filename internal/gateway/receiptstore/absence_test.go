package receiptstore

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/storage/store/storetest"
	"github.com/nalora/nalora/protocol"
)

// requireNoFalseAbsence requires every lookup of each receipt to find it, or else to report an incomplete history.
func (b keyedBlocks) requireNoFalseAbsence(t *testing.T, reader *Reader) {
	for _, receipts := range b {
		for _, receipt := range receipts {
			_, idErr := reader.FindByID(receipt.TransactionID)
			_, nonceErr := reader.FindByNonce(receipt.Account, receipt.Nonce)
			_, keyErr := reader.FindByKey(receipt.Account, receipt.PaymentKey, 0)
			_, pointErr := reader.FindByKey(receipt.Account, receipt.PaymentKey, receipt.GetKeyNumber()-1)
			_, entryErr := reader.ListEntries(receipt.Account, receipt.Sequence, 1)
			for _, err := range []error{idErr, nonceErr, keyErr, pointErr, entryErr} {
				if err != nil {
					require.ErrorIs(t, err, ErrIncomplete)
				}
			}
		}
	}
}

func TestRetentionDuringALookupIsNotAbsence(t *testing.T) {
	blocks, firstHeight := generateKeyedBlocks(20, 20, 20, 20), uint64(1)
	target, err := Open(Config{
		FS: vfs.NewMem(), Directory: "archive", FlushEntries: 1, GetFirstHeight: func() uint64 { return firstHeight },
	})
	require.NoError(t, err)
	blocks.addHeights(target, 1, 2, 3, 4)
	reader := target.NewReader(4)
	firstHeight = 3
	require.NoError(t, target.Sync())
	_, err = reader.FindByID(blocks[0][0].TransactionID)
	require.ErrorIs(t, err, ErrExpired)
	blocks.requireNoFalseAbsence(t, reader)
}

func TestKeyIsAbsentOnlyIfAllBlocksAfterThePointAreStored(t *testing.T) {
	blocks := generateKeyedBlocks(20, 20, 20, 20)
	target, err := Open(Config{FS: vfs.NewMem(), Directory: "archive"})
	require.NoError(t, err)
	blocks.addHeights(target, 1, 3, 4)
	reader := target.NewReader(4)
	blocks.requireNoFalseAbsence(t, reader)
	for index, expected := range []error{ErrIncomplete, ErrIncomplete, ErrNotFound, ErrNotFound} {
		next := &blocks[index][0]
		_, err := reader.FindByKey(next.Account, protocol.PaymentKey{1}, next.GetKeyNumber()-1)
		require.ErrorIs(t, err, expected, "height %d", index+1)
		require.NotErrorIs(t, err, ErrExpired)
	}
}

func TestNoDamagedFileMakesAReceiptAbsent(t *testing.T) {
	blocks := generateKeyedBlocks(40, 40, 40, 40, 40, 40)
	openStore := func(t *testing.T, fileSystem vfs.FS) *Store {
		opened, err := Open(Config{FS: fileSystem, Directory: "archive", FlushEntries: 1, SegmentBytes: 8 << 10})
		require.NoError(t, err)
		return opened
	}
	intact := vfs.NewMem()
	original := openStore(t, intact)
	for height := range uint64(4) {
		blocks.addHeights(original, height+1)
		require.NoError(t, original.Sync())
	}
	require.NoError(t, original.Close())
	for _, path := range storetest.ListFiles(t, intact, "archive") {
		content := storetest.ReadFile(t, intact, path)
		for name, damageFile := range map[string]func(*testing.T, vfs.FS){
			"deleted":   func(t *testing.T, copied vfs.FS) { require.NoError(t, copied.Remove(path)) },
			"truncated": func(t *testing.T, copied vfs.FS) { storetest.WriteFile(t, copied, path, content[:len(content)/3]) },
			"zeroed":    func(t *testing.T, copied vfs.FS) { storetest.WriteFile(t, copied, path, make([]byte, len(content))) },
			"flipped":   func(t *testing.T, copied vfs.FS) { storetest.FlipBit(t, copied, path, len(content)/2) },
		} {
			t.Run(fmt.Sprint(path, " ", name), func(t *testing.T) {
				copied := vfs.NewMem()
				storetest.CopyFiles(t, intact, "archive", copied, "archive")
				damageFile(t, copied)
				target := openStore(t, copied)
				blocks.addHeights(target, 5, 6)
				blocks.requireNoFalseAbsence(t, target.NewReader(6))
				earlierReader, readCount := target.NewReader(6), 0
				require.NoError(t, target.Scrub(func(int) error {
					if readCount++; readCount%8 == 0 {
						blocks.requireNoFalseAbsence(t, target.NewReader(6))
					}
					return nil
				}))
				blocks.requireNoFalseAbsence(t, earlierReader)
				blocks.requireNoFalseAbsence(t, target.NewReader(6))
			})
		}
	}
}
