package service

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/chain/blockstore"
	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/gateway/follower"
	"github.com/nalora/nalora/internal/gateway/receiptstore"
	"github.com/nalora/nalora/internal/storage/coldstore"
	"github.com/nalora/nalora/internal/storage/objectstore"
	"github.com/nalora/nalora/protocol"
)

// replaceRetentionWithArchive lets the blocks so far expire, calls commitBlocks, and moves the receipts of those blocks to an archive.
func (f *fixture) replaceRetentionWithArchive(commitBlocks func()) {
	commitEmptyBlocks := func() {
		for range 8 {
			f.commitTransactions()
		}
	}
	commitEmptyBlocks()
	node := chaintest.NewNode(f.t, f.source, chain.Config{Retention: time.Microsecond, Limits: chain.Limits{CheckpointBlocks: 2}})
	node.AdvanceToTip()
	require.NoError(f.t, node.Sync())
	archive := coldstore.New(f.ctx, coldstore.Config{
		Network: f.network.ID, Copies: []objectstore.Store{objectstore.Directory(f.t.TempDir()), objectstore.Directory(f.t.TempDir())},
	})
	node.Config.Retention = 0
	node = node.LosePower()
	receipts, err := receiptstore.Open(receiptstore.Config{
		FS: vfs.NewMem(), Directory: "archive", FindUnarchivedHeight: archive.FindUnarchivedHeight,
		GetFirstHeight:  func() uint64 { return max(node.GetFirstHeight(), archive.GetReleasedHeight()) },
		GetArchiveStart: func() uint64 { return node.ReadArchiveStart(blockstore.ArchivedReceipts) },
		NewColdReader: func(ctx context.Context, height uint64) *coldstore.Reader {
			return archive.NewReader(ctx, node.Chain, height)
		},
	})
	require.NoError(f.t, err)
	storeResults := func(results []*ledger.Result) {
		for _, result := range results {
			follower.StoreReceipts(receipts, result)
		}
		require.NoError(f.t, receipts.Sync())
	}
	storeResults(f.source.Results[1:])

	retainedEnd := f.appliedHeight + 1
	commitBlocks()
	archivedEnd := f.appliedHeight + 1
	commitEmptyBlocks()
	node.AdvanceToTip()
	storeResults(f.source.Results[retainedEnd:])
	archiver := archive.NewArchiver(coldstore.ArchiverConfig{Chain: node.Chain, Receipts: receipts, SegmentSpan: time.Microsecond})
	ctx, cancel := context.WithCancel(f.ctx)
	var running sync.WaitGroup
	running.Go(func() { archiver.Run(ctx) })
	defer running.Wait()
	defer cancel()
	require.Eventually(f.t, func() bool { return archive.GetReleasedHeight() >= archivedEnd }, testTimeout, time.Millisecond)
	require.NoError(f.t, receipts.Sync())
	f.replaceStores(node.Chain, receipts)
}

func TestArchiveThatReplacesARetentionKeepsItsAnchorsAndReportsExpiredReceipts(t *testing.T) {
	f := newKeyFixture(t)
	expired := f.signPayment("1")
	f.commitTransactions(expired)
	f.commitTransactions(f.signPayment("2"))
	var startTime protocol.Timestamp
	f.replaceRetentionWithArchive(func() {
		startTime = f.commitTransactions(f.signPayment("3")).Version.Header.Time
		f.commitTransactions(f.signPayment("4"))
	})
	countEntries := func(startTime protocol.Timestamp) (count int, _ error) {
		stream, err := f.StreamEntries(f.ctx, &api.StreamEntriesRequest{Token: f.newToken(1), StartTimeUs: int64(startTime)})
		require.NoError(t, err)
		for stream.Receive() {
			count += len(stream.Msg().GetReceipts()) + min(1, len(stream.Msg().GetReceiptProof()))
		}
		return count, stream.Err()
	}

	t.Run("statement", func(t *testing.T) {
		count, err := countEntries(startTime)
		require.NoError(t, err)
		require.Equal(t, 3, count, "the anchor and the archived entries")
	})
	t.Run("expired receipts", func(t *testing.T) {
		_, statementErr := countEntries(0)
		_, receiptErr := f.GetReceipt(f.ctx, &api.GetReceiptRequest{TransactionId: expired.ID.String()})
		for _, err := range []error{statementErr, receiptErr} {
			requireRefusal(t, "HISTORY_INCOMPLETE", err)
			require.Zero(t, api.FindRefusal(err).GetRetryAfter(), "the receipt has expired")
		}
	})
	t.Run("key after an archived point", func(t *testing.T) {
		reader := f.service.config.Receipts.NewColdReader(f.ctx, f.appliedHeight, func() {})
		_, err := reader.FindByKey(expired.Sender, protocol.PaymentKey{1}, 2)
		require.ErrorIs(t, err, receiptstore.ErrNotFound)
	})
}
