package service

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/internal/gateway/follower"
	"github.com/nalora/nalora/internal/gateway/lookup"
	"github.com/nalora/nalora/internal/gateway/receiptstore"
	"github.com/nalora/nalora/internal/storage/coldstore"
	"github.com/nalora/nalora/internal/storage/objectstore"
	"github.com/nalora/nalora/protocol"
)

// coldGate blocks the lookups in a fixture's archive while it is locked.
type coldGate struct {
	sync.RWMutex
	lookupCount atomic.Int64
}

// archiveReceipts moves the receipts of all blocks so far to an archive.
func (f *fixture) archiveReceipts() *coldGate {
	firstHeight, config, gate := f.appliedHeight+1, &f.service.config, new(coldGate)
	for range 3 {
		f.commitTransactions()
	}
	archive := coldstore.New(f.ctx, coldstore.Config{
		Network: f.network.ID, Copies: []objectstore.Store{objectstore.Directory(f.t.TempDir()), objectstore.Directory(f.t.TempDir())},
	})
	archiver := archive.NewArchiver(coldstore.ArchiverConfig{Chain: config.Chain, Receipts: config.Receipts, SegmentSpan: time.Microsecond})
	ctx, cancel := context.WithCancel(f.ctx)
	var running sync.WaitGroup
	running.Go(func() { archiver.Run(ctx) })
	defer running.Wait()
	defer cancel()
	require.Eventually(f.t, func() bool { return archiver.GetStatus().ArchivedHeight >= firstHeight }, testTimeout, time.Millisecond)
	pruned, err := receiptstore.Open(receiptstore.Config{
		FS: vfs.NewMem(), Directory: "archive", GetFirstHeight: func() uint64 { return firstHeight },
		NewColdReader: func(ctx context.Context, height uint64) *coldstore.Reader {
			gate.lookupCount.Add(1)
			gate.RLock()
			defer gate.RUnlock()
			return archive.NewReader(ctx, config.Chain, height)
		},
	})
	require.NoError(f.t, err)
	for _, result := range f.source.Results[firstHeight:] {
		follower.StoreReceipts(pruned, result)
	}
	f.replaceStores(config.Chain, pruned)
	return gate
}

// blockLookups returns the function that lets them continue.
func (g *coldGate) blockLookups(t *testing.T) func() {
	g.Lock()
	unblock := sync.OnceFunc(g.Unlock)
	t.Cleanup(unblock)
	return unblock
}

func TestStreamSendsNewResultsAndHeartbeatsWhileItWaitsForTheArchive(t *testing.T) {
	const oldCount = 3 * lookup.MaxOwnerJobs
	f, request := newFixture(t), &api.SubmitRequest{}
	var transfers []*protocol.Transaction
	for nonce := range uint64(oldCount + 1) {
		transfers = append(transfers, f.signTransfer(1, nonce+1))
		request.Transactions = append(request.Transactions, transfers[nonce].Bytes())
	}
	f.commitTransactions(transfers[:oldCount]...)
	unblock := f.archiveReceipts().blockLookups(t)
	stream, err := f.Submit(f.ctx, request)
	require.NoError(t, err)
	require.True(t, stream.Receive(), "a heartbeat")
	receiveResults := func(count int) (indexes []uint32) {
		for len(indexes) < count {
			require.True(t, stream.Receive(), "error: %v", stream.Err())
			require.Empty(t, stream.Msg().GetRefusals())
			for _, result := range stream.Msg().GetResults() {
				indexes = append(indexes, result.GetIndexes()...)
				require.Equal(t, transfers[result.GetIndexes()[0]].ID, f.verifyReceipts(result.GetReceiptProof())[0].TransactionID)
			}
		}
		return indexes
	}
	f.commitBatches(1)
	require.Equal(t, []uint32{oldCount}, receiveResults(1))
	unblock()
	require.Len(t, receiveResults(oldCount), oldCount)
}

func TestSkippedArchiveDisclosesNothingToAWrongKey(t *testing.T) {
	f := newFixture(t)
	old := f.signTransfer(1, 1)
	f.commitTransactions(old)
	gate, wrongKey := f.archiveReceipts(), f.source.GetAccount(2).Key
	encoded := [][]byte{old.Bytes(), old.Sign(wrongKey).Bytes(), f.signTransfer(1, 2).Sign(wrongKey).Bytes()}
	for _, response := range startCollecting(f, len(encoded), func() (*connect.ServerStreamForClient[api.SubmitResponse], error) {
		return f.Submit(f.ctx, &api.SubmitRequest{Transactions: encoded, SkipArchive: true})
	})() {
		require.Equal(t, "ARCHIVE_SKIPPED", response.refusal)
	}
	require.Zero(t, gate.lookupCount.Load())
	responses := f.submitBytes(encoded...)()
	require.Equal(t, old.ID, responses[0].receipt.TransactionID)
	require.Equal(t, []elementResponse{{refusal: "WRONG_KEY"}, {refusal: "WRONG_KEY"}}, responses[1:])
}

// abandonLookup cancels a request for the key of payment once its lookup has started.
func (f *fixture) abandonLookup(gate *coldGate, payment *protocol.Transaction) *api.GetKeyReceiptRequest {
	defer gate.blockLookups(f.t)()
	request := &api.GetKeyReceiptRequest{Token: f.newToken(1), PaymentKey: payment.PaymentKey.String()}
	ctx, cancel := context.WithCancel(f.ctx)
	go func() { _, _ = f.GetKeyReceipt(ctx, request) }()
	require.Eventually(f.t, func() bool { return gate.lookupCount.Load() == 1 }, testTimeout, time.Millisecond)
	cancel()
	require.Eventually(f.t, func() bool { return f.service.finder.CountAbandonedJobs() == 1 }, testTimeout, time.Millisecond)
	return request
}

func TestRepeatedRequestContinuesItsLookupInTheArchive(t *testing.T) {
	f := newKeyFixture(t)
	paid := f.signPayment("invoice")
	f.commitTransactions(paid)
	gate := f.archiveReceipts()
	response, err := f.GetKeyReceipt(f.ctx, f.abandonLookup(gate, paid))
	require.NoError(t, err)
	require.Equal(t, paid.ID, f.verifyReceipts(response.GetReceiptProof())[0].TransactionID)
	require.EqualValues(t, 1, gate.lookupCount.Load())
	require.Zero(t, f.service.finder.CountAbandonedJobs())
}

func TestEarlierMissSaysNothingAboutLaterBlocks(t *testing.T) {
	f := newKeyFixture(t)
	gate, payment := f.archiveReceipts(), f.signPayment("invoice")
	request := f.abandonLookup(gate, payment)
	f.commitTransactions(payment) // The replaced receipt store lacks this block.
	_, err := f.GetKeyReceipt(f.ctx, request)
	requireRefusal(t, "HISTORY_INCOMPLETE", err)
}

func TestArchivedStatementHasHeartbeatsAndStartsBeforeItsPeriod(t *testing.T) {
	f := newKeyFixture(t)
	var times []protocol.Timestamp
	var keys []byte
	for index := range 9 {
		payment := f.signPayment(fmt.Sprint(index))
		times, keys = append(times, f.commitTransactions(payment).Version.Header.Time), append(keys, payment.PaymentKey[:]...)
	}
	unblock := f.archiveReceipts().blockLookups(t)
	for index, startTime := range times {
		request := &api.StreamEntriesRequest{Token: f.newToken(1), StartTimeUs: int64(startTime), SendHeartbeats: true}
		stream, err := f.StreamEntries(f.ctx, request)
		require.NoError(t, err)
		entryCount := 0
		for stream.Receive() {
			if unblock(); len(stream.Msg().GetReceiptProof()) > 0 {
				entryCount += 1 + len(stream.Msg().GetReceipts())
			}
		}
		require.NoError(t, stream.Err())
		require.Equal(t, len(times)-max(0, index-1), entryCount)
	}
	response, err := f.ListPaymentKeys(f.ctx, &api.ListPaymentKeysRequest{Token: f.newToken(1), Count: uint32(len(times))})
	require.NoError(t, err)
	require.Equal(t, keys, response.GetPaymentKeys())
}
