package receiptstore

import (
	"flag"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/internal/core/ledger/merkle"
	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
	"github.com/nalora/nalora/protocol/codec/codectest"
)

var updateSample = flag.Bool("update-sample", false, "write testdata/version1 again")

// buildChain returns a chain with one block for each count of transfers.
func buildChain(t testing.TB, transferCounts ...int) *ledgertest.Chain {
	source := ledgertest.NewNetwork(ledgertest.Options{}).NewChain(t, 0)
	random := rand.New(rand.NewPCG(1, 2))
	for _, count := range transferCounts {
		var transactions []*protocol.Transaction
		for range count {
			recipient := source.Network.GetAccount(protocol.ShardID(random.IntN(2)), random.IntN(8))
			transactions = append(transactions, source.SignTransfer(source.GetAccount(random.IntN(4)), recipient.Address, 1))
		}
		source.AppendTransactions(transactions...)
	}
	return source
}

func openStore(t testing.TB, fileSystem vfs.FS) *Store {
	opened, err := Open(Config{FS: fileSystem, Directory: "archive", FlushEntries: 200})
	require.NoError(t, err)
	return opened
}

func addResults(target *Store, results ...*ledger.Result) {
	for _, result := range results {
		target.Add(result.Version.Header.Height, result.Receipts, result.ReceiptTree.ReadNode)
	}
}

// requireResults checks that every lookup finds each receipt of results, with a valid proof.
func requireResults(t *testing.T, reader *Reader, results ...*ledger.Result) {
	for _, result := range results {
		for index, receipt := range result.Receipts {
			matches, err := reader.ListEntries(receipt.Account, receipt.Sequence, 1)
			require.NoError(t, err)
			if receipt.UsesNonce() {
				byID, err := reader.FindByID(receipt.TransactionID)
				require.NoError(t, err)
				byNonce, err := reader.FindByNonce(receipt.Account, receipt.Nonce)
				require.NoError(t, err)
				require.Equal(t, []Match{matches[0], matches[0]}, []Match{byID, byNonce})
			}
			require.Equal(t, [2]uint64{result.Version.Header.Height, uint64(index)}, [2]uint64{matches[0].Height, matches[0].Index})
			size, readNode, err := reader.LoadTree(matches)
			require.NoError(t, err)
			proof := protocol.ProveLeaves(size, []uint64{uint64(index)}, readNode)
			require.NoError(t, result.Version.Header.Receipts.VerifyLeaf(uint64(index), protocol.HashValue(matches[0].Receipt), proof))
		}
	}
}

func TestEveryReceiptIsFoundAndProvedAfterAPowerLoss(t *testing.T) {
	source, fileSystem := buildChain(t, 0, 1, 21, 22, 100, 0, 43, 5), vfs.NewCrashableMem()
	target := openStore(t, fileSystem)
	for height, result := range source.Results[1:] {
		addResults(target, result)
		crashed := openStore(t, fileSystem.CrashClone(vfs.CrashCloneCfg{}))
		require.Equal(t, uint64(height+1), crashed.FindMissingHeight(1))
		addResults(crashed, source.Results[1:height+2]...)
		requireResults(t, crashed.NewReader(uint64(height+1)), source.Results[:height+2]...)
		require.NoError(t, target.Sync())
	}
	requireResults(t, target.NewReader(8), source.Results...)
}

func TestBlockWithoutItsLastChunkIsNotCovered(t *testing.T) {
	source, fileSystem := buildChain(t, 50), vfs.NewMem()
	target, result := openStore(t, fileSystem), source.Results[1]
	position, err := target.log.Append(newBlockRecord(1, uint64(len(result.Receipts)), result.ReceiptTree.ReadNode))
	require.NoError(t, err)
	chunk := &chunkRecord{blockPosition: position, height: 1}
	chunk.setReceipts(result.Receipts[:chunkReceipts], &codec.Codec{})
	_, err = target.log.Append(chunk)
	require.NoError(t, err)
	require.NoError(t, target.Close())

	target = openStore(t, fileSystem)
	_, err = target.NewReader(1).FindByID(result.Receipts[0].TransactionID)
	require.ErrorIs(t, err, ErrIncomplete)
	addResults(target, result)
	require.NoError(t, target.Close())
	requireResults(t, openStore(t, fileSystem).NewReader(1), result)
}

func TestMissIsDefiniteOnlyOnceTheGapIsBackfilled(t *testing.T) {
	source, target := buildChain(t, 10, 10, 10, 10), openStore(t, vfs.NewMem())
	addResults(target, source.Results[1], source.Results[4])
	skipped := source.Results[2].Receipts[0]
	reader := target.NewReader(4)
	requireResults(t, reader, source.Results[1], source.Results[4])
	_, err := reader.FindByID(skipped.TransactionID)
	require.ErrorIs(t, err, ErrIncomplete)
	_, err = reader.FindByNonce(skipped.Account, skipped.Nonce)
	require.ErrorIs(t, err, ErrIncomplete)
	_, err = reader.ListEntries(skipped.Account, 1, int(skipped.Sequence))
	require.ErrorIs(t, err, ErrIncomplete)

	addResults(target, source.Results[2:]...)
	requireResults(t, target.NewReader(4), source.Results...)
	_, err = target.NewReader(4).FindByID(protocol.Hash{1})
	require.ErrorIs(t, err, ErrNotFound)
	_, err = target.NewReader(1).FindByID(skipped.TransactionID)
	require.ErrorIs(t, err, ErrNotFound, "a reader sees no block above its height")
}

func TestRetentionDeletesOldReceiptsAndNeverNewerOnes(t *testing.T) {
	source, firstHeight := buildChain(t, 10, 10, 10, 10, 10, 10, 10), uint64(0)
	config := Config{
		FS:             vfs.NewMem(),
		Directory:      "archive",
		FlushEntries:   1,
		SegmentBytes:   1,
		GetFirstHeight: func() uint64 { return firstHeight },
	}
	target, err := Open(config)
	require.NoError(t, err)
	// Heights 2 and 3 are backfilled, so the log holds height 4 before them.
	for _, step := range []struct{ height, firstHeight uint64 }{{1, 1}, {4, 1}, {2, 1}, {3, 3}, {5, 3}, {6, 5}, {7, 5}} {
		addResults(target, source.Results[step.height])
		firstHeight = step.firstHeight
		require.NoError(t, target.Sync())
		if step.height > 1 && firstHeight < 5 {
			requireResults(t, target.NewReader(7), source.Results[4])
		}
	}
	require.NoError(t, target.Close())
	target, err = Open(config)
	require.NoError(t, err)
	requireResults(t, target.NewReader(7), source.Results[5:]...)
	_, err = target.NewReader(7).FindByID(source.Results[4].Receipts[0].TransactionID)
	require.ErrorIs(t, err, ErrIncomplete)
	// Besides the files of three heights, there are a segment of anchors and the index's manifest.
	for directory, expectedCount := range map[string]int{"archive/receipts": 3 + 1, "archive/index": 3 + 1} {
		names, err := config.FS.List(directory)
		require.NoError(t, err)
		require.Len(t, names, expectedCount)
	}
}

func TestFindByNonceReturnsTheReceiptThatVoidedIt(t *testing.T) {
	source, target := buildChain(t), openStore(t, vfs.NewMem())
	sender := source.GetAccount(1)
	for _, nonce := range []uint64{3, protocol.NonceWindow + 1, protocol.NonceWindow + 10, 2*protocol.NonceWindow + 5} {
		validUntil := source.State.Head().Header.Time.Add(protocol.MaxValidity)
		addResults(target, source.AppendTransactions(source.Network.SignTransfer(sender, sender.Address, 1, nonce, validUntil)))
	}
	for nonce, expectedHeight := range map[uint64]uint64{
		1:                        2,
		2:                        3,
		3:                        1,
		10:                       3,
		11:                       4,
		protocol.NonceWindow + 1: 2,
		protocol.NonceWindow + 5: 4,
	} {
		match, err := target.NewReader(4).FindByNonce(sender.Address, nonce)
		require.NoError(t, err, "nonce %d", nonce)
		require.Equal(t, expectedHeight, match.Height, "nonce %d", nonce)
	}
	_, err := target.NewReader(4).FindByNonce(sender.Address, protocol.NonceWindow+6)
	require.ErrorIs(t, err, ErrNotFound)
}

func TestCommittedSampleOpens(t *testing.T) {
	const directory = "testdata/version1"
	source := buildChain(t, 25, 0, 2)
	if *updateSample {
		require.NoError(t, os.RemoveAll(directory))
		sample, err := Open(Config{FS: vfs.Default, Directory: directory, FlushEntries: 1})
		require.NoError(t, err)
		addResults(sample, source.Results[1])
		require.NoError(t, sample.Sync())
		addResults(sample, source.Results[2:]...)
		require.NoError(t, sample.Close())
	}
	fileSystem := vfs.NewMem()
	_, err := vfs.Clone(vfs.Default, fileSystem, directory, "archive")
	require.NoError(t, err)
	requireResults(t, openStore(t, fileSystem).NewReader(3), source.Results...)
}

func FuzzBlockRecord(f *testing.F) {
	codectest.Fuzz(f, &blockRecord{height: 3, chunkRoots: []protocol.Hash{{1}}, tailLeaves: []protocol.Hash{{2}}})
}

func FuzzChunkRecord(f *testing.F) {
	codectest.Fuzz(f, &chunkRecord{height: 1, receipts: [][]byte{codec.Encode(&protocol.Receipt{})}})
}

func FuzzRecoveryPoint(f *testing.F) {
	codectest.Fuzz(f, &recoveryPoint{position: 9, coverage: coverage{heights: store.RangeSet{{Begin: 1, End: 4}, {Begin: 7, End: 8}}}},
		&recoveryPoint{coverage: coverage{unusable: store.RangeSet{{End: 20}}, firstHeight: 3}, hasRawKeys: true})
}

// generateBlock returns the receipts of same-shard transfers between random accounts. Account 0 receives every hundredth.
func generateBlock(random *rand.ChaCha8, firstTransfer uint64, transferCount int) []protocol.Receipt {
	receipts := make([]protocol.Receipt, 0, 2*transferCount)
	for number := firstTransfer; number < firstTransfer+uint64(transferCount); number++ {
		debit := protocol.Receipt{Kind: protocol.ReceiptDebit, Sequence: number + 1, Nonce: number + 1, Amount: 100}
		_, _ = random.Read(debit.TransactionID[:])
		_, _ = random.Read(debit.Account.KeyHash[:2])
		debit.Account.KeyHash[2] = 1
		credit := debit
		credit.Kind, credit.Account.KeyHash[2] = protocol.ReceiptCredit, 2
		if number%100 == 0 {
			credit.Account, credit.Sequence = protocol.Address{}, number/100+1
		}
		receipts = append(receipts, debit, credit)
	}
	return receipts
}

// fillStore adds blocks of blockTransfers transfers, and syncs and compacts as Maintain would. Unless alterDebit is
// nil, it changes each sender's receipt first.
func fillStore(b *testing.B, blockCount int, alterDebit func(*protocol.Receipt)) (target *Store, ids []protocol.Hash) {
	const blockTransfers = 4000
	target, err := Open(Config{FS: vfs.Default, Directory: b.TempDir()})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, target.Close()) })
	random := rand.NewChaCha8([32]byte{})
	tree := merkle.NewTree(make([]protocol.Hash, 2*blockTransfers))
	for height := range uint64(blockCount) {
		b.StopTimer()
		receipts := generateBlock(random, height*blockTransfers, blockTransfers)
		for index := 0; alterDebit != nil && index < len(receipts); index += 2 {
			alterDebit(&receipts[index])
		}
		ids = append(ids, receipts[0].TransactionID)
		b.StartTimer()
		target.Add(height+1, receipts, tree.ReadNode)
		if height%5 == 4 {
			require.NoError(b, target.Sync())
			require.NoError(b, target.index.Compact(b.Context()))
			require.NoError(b, target.keys.index.Compact(b.Context()))
		}
	}
	return target, slices.Clip(ids)
}

// BenchmarkAdd reports the time per block of 4,000 transfers.
func BenchmarkAdd(b *testing.B) { fillStore(b, b.N, nil) }

func BenchmarkLookups(b *testing.B) {
	const blockCount, pageEntries = 1000, 1000
	target, ids := fillStore(b, blockCount, nil)
	b.Run("ID", func(b *testing.B) {
		for index := 0; b.Loop(); index++ {
			_, err := target.NewReader(blockCount).FindByID(ids[index%len(ids)])
			require.NoError(b, err)
		}
	})
	b.Run("PageOfScatteredEntries", func(b *testing.B) {
		for index := uint64(0); b.Loop(); index++ {
			_, err := target.NewReader(blockCount).ListEntries(protocol.Address{}, 1+index%39*pageEntries, pageEntries)
			require.NoError(b, err)
		}
	})
}
