package service

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/lightclient"
)

func TestStatementStartsAtAnEntryWhoseBlockOnlyTheChainHasDeleted(t *testing.T) {
	f := newFixture(t)
	paid := f.signTransfer(1, 1)
	paidHeight := f.commitTransactions(paid).Version.Header.Height
	for range 8 {
		f.commitTransactions()
	}
	pruned := chaintest.NewNode(t, f.source, chain.Config{Retention: time.Microsecond, Limits: chain.Limits{CheckpointBlocks: 2}})
	pruned.AdvanceToTip()
	require.Greater(t, pruned.GetFirstHeight(), paidHeight)
	f.replaceStores(pruned.Chain, f.service.config.Receipts)

	request := &api.StreamEntriesRequest{Token: f.newToken(1), StartTimeUs: int64(f.source.State.Head().Header.Time)}
	stream, err := f.StreamEntries(f.ctx, request)
	require.NoError(t, err)
	require.True(t, stream.Receive(), "error: %v", stream.Err())
	view, _ := f.verifyAccount(stream.Msg().GetAccountView(), paid.Sender)
	_, err = lightclient.VerifyNewestEntry(view, paid.Sender, stream.Msg().GetReceipts()[0])
	require.NoError(t, err)

	_, err = f.GetReceipt(f.ctx, &api.GetReceiptRequest{TransactionId: paid.ID.String()})
	requireRefusal(t, "HISTORY_INCOMPLETE", err)
	require.Zero(t, api.FindRefusal(err).GetRetryAfter(), "the receipt has expired")
}
