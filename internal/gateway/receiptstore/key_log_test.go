package receiptstore

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/internal/core/ledger/merkle"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec/codectest"
)

// keyedBlocks are receipts of keyed transfers, by height from 1 on.
type keyedBlocks [][]protocol.Receipt

// generateKeyedBlocks returns one block for each count of transfers. The first of three accounts sends most of them.
func generateKeyedBlocks(transferCounts ...int) (blocks keyedBlocks) {
	source := rand.NewChaCha8([32]byte{})
	random, keyCounts := rand.New(source), map[protocol.Address]uint64{}
	for _, count := range transferCounts {
		receipts := make([]protocol.Receipt, count)
		for index := range receipts {
			receipt := &receipts[index]
			receipt.Kind, receipt.Account.KeyHash[0] = protocol.ReceiptDebit, byte(max(0, random.IntN(8)-5))
			keyCounts[receipt.Account]++
			receipt.Sequence, receipt.Nonce = keyCounts[receipt.Account], protocol.KeyedNonceBase+keyCounts[receipt.Account]
			_, _ = source.Read(receipt.PaymentKey[:])
			_, _ = source.Read(receipt.TransactionID[:])
		}
		blocks = append(blocks, receipts)
	}
	return blocks
}

func (b keyedBlocks) addHeights(target *Store, heights ...uint64) {
	for _, height := range heights {
		target.Add(height, b[height-1], merkle.NewTree(make([]protocol.Hash, len(b[height-1]))).ReadNode)
	}
}

func (b keyedBlocks) listKeys(account protocol.Address) (keys []byte) {
	for _, receipts := range b {
		for _, receipt := range receipts {
			if receipt.Account == account {
				keys = append(keys, receipt.PaymentKey[:]...)
			}
		}
	}
	return keys
}

// requireKeys checks whole lists and random parts of them.
func (b keyedBlocks) requireKeys(t *testing.T, target *Store) {
	random, reader := rand.New(rand.NewPCG(1, 2)), target.NewReader(uint64(len(b)))
	for sender := range byte(3) {
		account := protocol.Address{KeyHash: [20]byte{sender}}
		expected := b.listKeys(account)
		keyCount := len(expected) / paymentKeyBytes
		for attempt, first, end := 0, 0, keyCount; attempt < 20 && keyCount > 0; attempt++ {
			keys, err := reader.ListKeys(account, uint64(first), end-first)
			require.NoError(t, err)
			require.Equal(t, expected[first*paymentKeyBytes:end*paymentKeyBytes], keys)
			first = random.IntN(keyCount)
			end = first + 1 + random.IntN(keyCount-first)
		}
	}
}

func TestKeysAreListedFromMemoryAndFromRecordsOfAnySize(t *testing.T) {
	blocks, target := generateKeyedBlocks(1, 20, 3*maxRecordKeys, 0, 70, 5), openStore(t, vfs.NewMem())
	for height := range uint64(len(blocks)) {
		blocks.addHeights(target, height+1)
		blocks[:height+1].requireKeys(t, target)
		require.NoError(t, target.Sync())
		blocks[:height+1].requireKeys(t, target)
	}
}

func TestReceiptIsFoundByKeyOnlyInItsOwnAccount(t *testing.T) {
	blocks, target := generateKeyedBlocks(100), openStore(t, vfs.NewMem())
	blocks.addHeights(target, 1)
	for _, receipt := range blocks[0] {
		match, err := target.NewReader(1).FindByKey(receipt.Account, receipt.PaymentKey, 0)
		require.NoError(t, err)
		require.Equal(t, receipt.TransactionID, match.Receipt.TransactionID)
		_, err = target.NewReader(1).FindByKey(protocol.Address{KeyHash: [20]byte{9}}, receipt.PaymentKey, 0)
		require.ErrorIs(t, err, ErrNotFound)
	}
}

// The Nth write fails, for rising N. The store then either loses power or syncs again.
func TestKeysSurviveAFailureOrPowerLossAtEachWriteOfAFlush(t *testing.T) {
	blocks := generateKeyedBlocks(60, 60, 60)
	for failedWrite, hasFailed := 0, true; hasFailed; failedWrite++ {
		fileSystem, remainingWrites := vfs.NewCrashableMem(), -1
		var crashed *vfs.MemFS
		target := openStore(t, errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				if remainingWrites--; remainingWrites == -1 {
					crashed = fileSystem.CrashClone(vfs.CrashCloneCfg{})
					return errorfs.ErrInjected
				}
			}
			return nil
		})))
		blocks.addHeights(target, 1)
		require.NoError(t, target.Sync())
		blocks.addHeights(target, 2)
		remainingWrites = failedWrite
		_ = target.Sync()
		hasFailed, remainingWrites = crashed != nil, -1
		blocks[:2].requireKeys(t, target)
		blocks.addHeights(target, 3)
		require.NoError(t, target.Sync())
		blocks.requireKeys(t, openStore(t, fileSystem.CrashClone(vfs.CrashCloneCfg{})))
		if hasFailed {
			restarted := openStore(t, crashed)
			blocks.addHeights(restarted, 2, 3) // As the chain's replay does.
			blocks.requireKeys(t, restarted)
			require.NoError(t, restarted.Sync())
			blocks.requireKeys(t, restarted)
		}
	}
}

func TestKeysInAGapAreIncompleteUntilItIsBackfilled(t *testing.T) {
	blocks, target := generateKeyedBlocks(60, 10, 10, 60, 10), openStore(t, vfs.NewMem())
	blocks.addHeights(target, 1, 4)
	require.NoError(t, target.Sync())
	_, err := target.NewReader(4).ListKeys(protocol.Address{}, 0, len(blocks[:4].listKeys(protocol.Address{}))/paymentKeyBytes)
	require.ErrorIs(t, err, ErrIncomplete)
	keys, err := target.NewReader(4).ListKeys(protocol.Address{}, uint64(len(blocks[:3].listKeys(protocol.Address{}))/paymentKeyBytes), 5)
	require.NoError(t, err)
	require.Equal(t, blocks[3:].listKeys(protocol.Address{})[:5*paymentKeyBytes], keys)

	blocks.addHeights(target, 5, 2, 3)
	blocks.requireKeys(t, target)
	require.NoError(t, target.keys.flush())
	blocks.requireKeys(t, target)
}

func TestKeysOutliveTheReceiptsThatRetentionDeletes(t *testing.T) {
	blocks, firstHeight := generateKeyedBlocks(10, 10, 10, 10), uint64(0)
	config := Config{
		FS: vfs.NewMem(), Directory: "archive", FlushEntries: 1, SegmentBytes: 1, GetFirstHeight: func() uint64 { return firstHeight },
	}
	target, err := Open(config)
	require.NoError(t, err)
	for firstHeight < 4 {
		firstHeight++
		blocks.addHeights(target, firstHeight)
		require.NoError(t, target.Sync())
	}
	require.NoError(t, target.Close())
	target, err = Open(config)
	require.NoError(t, err)
	_, err = target.NewReader(4).FindByKey(blocks[0][0].Account, blocks[0][0].PaymentKey, 0)
	require.ErrorIs(t, err, ErrIncomplete)
	blocks.requireKeys(t, target)
}

func TestCommittedSampleWithKeysOpens(t *testing.T) {
	const directory = "testdata/version2"
	blocks := generateKeyedBlocks(12, 3)
	if *updateSample {
		require.NoError(t, os.RemoveAll(directory))
		sample, err := Open(Config{FS: vfs.Default, Directory: directory, FlushEntries: 1})
		require.NoError(t, err)
		blocks.addHeights(sample, 1)
		require.NoError(t, sample.Sync())
		blocks.addHeights(sample, 2)
		require.NoError(t, sample.Close())
	}
	fileSystem := vfs.NewMem()
	_, err := vfs.Clone(vfs.Default, fileSystem, directory, "archive")
	require.NoError(t, err)
	blocks.requireKeys(t, openStore(t, fileSystem))
}

func FuzzKeyRecord(f *testing.F) {
	codectest.Fuzz(f, &keyRecord{firstNumber: 3, keys: make([]byte, 2*paymentKeyBytes)})
}

func FuzzKeyLogSummary(f *testing.F) { codectest.Fuzz(f, &keyLogSummary{end: 9}) }

// newKeyAssigner returns a change that gives a debit a payment key. One debit in firmInterval becomes the zero address's.
func newKeyAssigner(firmInterval uint64) func(*protocol.Receipt) {
	keyCounts := map[protocol.Address]uint64{}
	return func(debit *protocol.Receipt) {
		if debit.Sequence%firmInterval == 0 {
			debit.Account = protocol.Address{}
		}
		keyCounts[debit.Account]++
		debit.Nonce, debit.PaymentKey = protocol.KeyedNonceBase+keyCounts[debit.Account], protocol.PaymentKey(debit.TransactionID[16:])
	}
}

// BenchmarkKeyedAdd is BenchmarkAdd with payment keys, of one firm or of 65,536 wallets.
func BenchmarkKeyedAdd(b *testing.B) {
	b.Run("Firm", func(b *testing.B) { fillStore(b, b.N, newKeyAssigner(1)) })
	b.Run("Wallets", func(b *testing.B) { fillStore(b, b.N, newKeyAssigner(math.MaxUint64)) })
}

// BenchmarkListKeys reads all keys of a firm that makes one in 1, 100 or 10,000 of a shard's 2 million transfers.
func BenchmarkListKeys(b *testing.B) {
	const blockCount, transferCount = 500, 2_000_000
	for _, firmInterval := range []uint64{1, 100, 10_000} {
		b.Run(fmt.Sprint(firmInterval), func(b *testing.B) {
			target, _ := fillStore(b, blockCount, newKeyAssigner(firmInterval))
			keyCount := transferCount / firmInterval
			for b.Loop() {
				for afterCount := uint64(0); afterCount < keyCount; afterCount += api.MaxPageKeys {
					count := int(min(api.MaxPageKeys, keyCount-afterCount))
					_, err := target.NewReader(blockCount).ListKeys(protocol.Address{}, afterCount, count)
					require.NoError(b, err)
				}
			}
			b.ReportMetric(float64(keyCount)*float64(b.N)/b.Elapsed().Seconds(), "keys/s")
		})
	}
}
