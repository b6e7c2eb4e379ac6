package service

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/internal/gateway/follower"
	"github.com/nalora/nalora/internal/gateway/receiptstore"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// applyRetention replaces the service's receipt store with one whose retention has deleted the receipts below firstHeight.
func (f *fixture) applyRetention(firstHeight uint64) {
	pruned, err := receiptstore.Open(receiptstore.Config{
		FS: vfs.NewMem(), Directory: "archive", FlushEntries: 1, GetFirstHeight: func() uint64 { return firstHeight },
	})
	require.NoError(f.t, err)
	for _, result := range f.source.Results[1:] {
		follower.StoreReceipts(pruned, result)
	}
	require.NoError(f.t, pruned.Sync())
	f.replaceStores(f.service.config.Chain, pruned)
}

func TestStatementStartsAtEntryThatHasExpired(t *testing.T) {
	f := newFixture(t)
	f.commitTransactions(f.signTransfer(1, 1), f.signTransfer(1, 2), f.signTransfer(2, 1))
	firstHeight := f.commitTransactions().Version.Header.Height
	startTime := f.commitTransactions().Version.Header.Time
	f.commitTransactions(f.signTransfer(1, 3))
	f.applyRetention(firstHeight)
	readPages := func(accountIndex int, startTime protocol.Timestamp) (pages []*api.StreamEntriesResponse, err error) {
		stream, err := f.StreamEntries(f.ctx, &api.StreamEntriesRequest{Token: f.newToken(accountIndex), StartTimeUs: int64(startTime)})
		require.NoError(t, err)
		for stream.Receive() {
			pages = append(pages, stream.Msg())
		}
		return pages, stream.Err()
	}

	pages, err := readPages(1, startTime)
	require.NoError(t, err)
	entries, err := lightclient.VerifyEntries(f.source.GetAccount(1).Address, pages[0].GetReceipts(),
		&f.verifyReceipts(pages[0].GetReceiptProof())[0])
	require.NoError(t, err)
	require.Len(t, entries, 2)
	require.Less(t, entries[0].Time, startTime)

	pages, err = readPages(2, startTime)
	require.NoError(t, err)
	idle := f.source.GetAccount(2).Address
	view, _ := f.verifyAccount(pages[0].GetAccountView(), idle)
	newest, err := lightclient.VerifyNewestEntry(view, idle, pages[0].GetReceipts()[0])
	require.NoError(t, err)
	require.Less(t, newest.Time, startTime)
	_, err = lightclient.VerifyNewestEntry(view, idle, codec.Encode(&entries[0]))
	require.ErrorIs(t, err, lightclient.ErrIncomplete)

	_, err = readPages(1, 1)
	requireRefusal(t, "HISTORY_INCOMPLETE", err)
}
