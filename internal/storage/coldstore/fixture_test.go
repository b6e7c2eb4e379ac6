package coldstore

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/internal/storage/objectstore"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// The chain has 10 complete segments of 3 blocks.
const tipHeight, archivedEnd = 32, 31

// faultyStore is a directory whose requests a test can intercept.
type faultyStore struct {
	objectstore.Directory
	put       func(name string, data []byte) error
	readNames chan string
}

func (s *faultyStore) Put(ctx context.Context, name string, data []byte) error {
	if s.put != nil {
		return s.put(name, data)
	}
	return s.Directory.Put(ctx, name, data)
}

func (s *faultyStore) ReadAt(ctx context.Context, name string, buffer []byte, offset int64) error {
	if s.readNames != nil {
		s.readNames <- name
	}
	return s.Directory.ReadAt(ctx, name, buffer, offset)
}

func newStore(t *testing.T) *faultyStore {
	return &faultyStore{Directory: objectstore.Directory(t.TempDir())}
}

type fixture struct {
	*chaintest.Node
	t        *testing.T
	archive  *Archive
	archiver *Archiver
}

func newFixture(t *testing.T, config Config) *fixture {
	reference := ledgertest.NewNetwork(ledgertest.Options{}).NewChain(t, 0)
	reference.Version = protocol.Version2 // The committed sample holds these blocks.
	for height := 1; height <= tipHeight; height++ {
		recipient := reference.GetAccount(2).Address
		body := protocol.Body{Transactions: []*protocol.Transaction{
			reference.SignKeyedTransfer(reference.GetAccount(1), fmt.Sprint(height), recipient, 1),
		}}
		for range map[int]int{2: 300, 29: 9}[height] { // Account 3 spans frames, and is idle in between.
			body.Transactions = append(body.Transactions, reference.SignTransfer(reference.GetAccount(3), recipient, 1))
		}
		reference.AppendBlockAt(reference.Network.Genesis.Time.Add(time.Duration(height)*time.Second), body)
	}
	f := &fixture{Node: chaintest.NewNode(t, reference, chain.Config{Limits: chain.Limits{CheckpointBlocks: 4, SegmentBytes: 4096}}), t: t}
	f.AdvanceToTip()
	require.NoError(t, f.Sync())
	config.Network, config.GroupSegments, config.LocalStore = reference.Network.ID, 3, newStore(t)
	f.archive = New(t.Context(), config)
	f.restartNode()
	return f
}

// restartNode simulates a power loss.
func (f *fixture) restartNode() {
	f.archive = New(f.t.Context(), f.archive.config)
	f.Config.Archive = f.archive
	f.Node = f.LosePower()
	f.archiver = f.archive.NewArchiver(ArchiverConfig{Chain: f.Chain, Receipts: f, SegmentSpan: 2 * time.Second})
}

// ReadBlocks implements ReceiptSource.
func (f *fixture) ReadBlocks(begin, end uint64) (blocks [][]protocol.Receipt, _ error) {
	if begin < f.GetFirstHeight() {
		return nil, chain.ErrUnavailable
	}
	for _, result := range f.Reference.Results[begin:end] {
		blocks = append(blocks, result.Receipts)
	}
	return blocks, nil
}

// runArchiver returns the archiver's error once it makes no progress.
func (f *fixture) runArchiver() error {
	for _, next := range f.archiver.series {
		for hasProgressed := true; hasProgressed || len(next.catalog.suspects) > 0; {
			hasProgressed, _ = next.runStep(f.Now)
		}
	}
	f.RunJobs()
	return f.archiver.GetStatus().Err
}

func (f *fixture) requireRelease() {
	require.NoError(f.t, f.runArchiver())
	require.EqualValues(f.t, archivedEnd, f.GetFirstHeight())
}

func (f *fixture) writeSummaries() {
	segments, _ := f.archive.receipts.listSegments(tipHeight)
	for group := range slices.Chunk(segments[:9], 3) {
		require.NoError(f.t, f.archive.ensureSummary(group, false))
	}
}

// requireArchivedHistory compares every block and statement, and a sample of each lookup and proof, with the reference.
func (f *fixture) requireArchivedHistory() {
	t, reader := f.t, f.archive.NewReader(f.t.Context(), f.Chain, tipHeight)
	statements := map[protocol.Address][][]byte{}
	for _, result := range f.Reference.Results[1:max(archivedEnd, reader.covered.End)] {
		block, err := f.ReadAnyBlock(result.Block.Header.Height)
		require.NoError(t, err)
		require.Equal(t, codec.Encode(result.Block), codec.Encode(block))
		for index, receipt := range result.Receipts {
			if statements[receipt.Account] = append(statements[receipt.Account], codec.Encode(&receipt)); index%50 == 0 {
				f.requireLookups(reader, &block.Header, &receipt)
			}
		}
	}
	for account, expected := range statements {
		entries, err := reader.ListEntries(account, 2, len(expected))
		require.NoError(t, err)
		require.Len(t, entries, len(expected)-1)
		for index, entry := range entries {
			require.Equal(t, expected[index+1], entry.Encoded)
		}
	}
}

func (f *fixture) requireLookups(reader *Reader, header *protocol.Header, debit *protocol.Receipt) {
	requireEntry := func(entry *Entry, err error) {
		require.NoError(f.t, err)
		require.Equal(f.t, codec.Encode(debit), entry.Encoded)
		size, readNode, err := reader.LoadTree([]Entry{*entry})
		require.NoError(f.t, err)
		proof := protocol.ProveLeaves(size, []uint64{entry.Index}, readNode)
		require.NoError(f.t, header.Receipts.VerifyLeaf(entry.Index, protocol.HashValue(debit), proof))
	}
	requireEntry(reader.FindByID(debit.TransactionID))
	requireEntry(reader.FindByNonce(debit.Account, debit.Nonce))
	if !debit.PaymentKey.IsZero() {
		requireEntry(reader.FindByKey(debit.Account, debit.PaymentKey, debit.GetKeyNumber()-1))
	}
}

// requireSegmentInCopy compares the blocks and entries of one segment in store with the reference.
func (f *fixture) requireSegmentInCopy(store objectstore.Store, heights segment) {
	config := f.archive.config
	config.Copies = []objectstore.Store{store}
	archive := New(f.t.Context(), config)
	require.NoError(f.t, archive.refreshCatalog(archive.receipts, 1))
	reader := archive.NewReader(f.t.Context(), f.Chain, tipHeight)
	for _, result := range f.Reference.Results[heights.Begin:heights.End] {
		block, err := archive.ReadBlock(f.Chain, result.Block.Header.Height)
		require.NoError(f.t, err)
		require.Equal(f.t, codec.Encode(result.Block), codec.Encode(block))
		for _, receipt := range result.Receipts {
			require.NoError(f.t, reader.readReceipts(heights, func(source receiptObject) error {
				run, err := source.readRun(receipt.Account, bySequence, receipt.Sequence, receipt.Sequence)
				require.NoError(f.t, err)
				require.Equal(f.t, codec.Encode(&receipt), run[0].Encoded)
				return nil
			}))
		}
	}
}
