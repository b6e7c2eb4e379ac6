package service

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/internal/gateway/follower"
	"github.com/nalora/nalora/internal/gateway/receiptstore"
	"github.com/nalora/nalora/protocol"
)

// removeReceipts replaces the service's receipt store with one that lacks the block at height, as during a repair or a backfill.
func (f *fixture) removeReceipts(height uint64) {
	incomplete, err := receiptstore.Open(receiptstore.Config{FS: vfs.NewMem(), Directory: "archive"})
	require.NoError(f.t, err)
	for _, result := range f.source.Results[1:] {
		if result.Version.Header.Height != height {
			follower.StoreReceipts(incomplete, result)
		}
	}
	f.replaceStores(f.service.config.Chain, incomplete)
}

func TestPaidKeyIsNotCalledUnusedWhileItsReceiptIsMissing(t *testing.T) {
	for name, isExpired := range map[string]bool{"repair": false, "retention": true} {
		t.Run(name, func(t *testing.T) {
			f := newKeyFixture(t)
			paid := f.signPayment("invoice")
			height := f.commitTransactions(paid).Version.Header.Height
			laterPoint, expired := f.signPayment("unused"), f.signPayment("invoice", resetPoint, func(c *content) { c.ValidUntil = 1 })
			f.forgetKeys()
			if isExpired {
				f.applyRetention(height + 1)
			} else {
				f.removeReceipts(height)
			}
			for _, transaction := range []*protocol.Transaction{paid, expired, f.signPayment("unused", resetPoint)} {
				_, err := f.SubmitOne(f.ctx, &api.SubmitOneRequest{Transaction: transaction.Bytes()})
				requireRefusal(t, "HISTORY_INCOMPLETE", err)
				require.Equal(t, isExpired, api.FindRefusal(err).GetRetryAfter() == 0)
			}
			_, err := f.GetKeyReceipt(f.ctx, &api.GetKeyReceiptRequest{Token: f.newToken(1), PaymentKey: paid.PaymentKey.String()})
			requireRefusal(t, "HISTORY_INCOMPLETE", err)
			_, err = f.GetNonceReceipt(f.ctx, &api.GetNonceReceiptRequest{Token: f.newToken(1), Nonce: protocol.KeyedNonceBase + 1})
			requireRefusal(t, "HISTORY_INCOMPLETE", err)
			_, err = f.GetReceipt(f.ctx, &api.GetReceiptRequest{TransactionId: paid.ID.String()})
			requireRefusal(t, "HISTORY_INCOMPLETE", err)

			// The missing block cannot affect a transaction whose point is after it.
			lowFee := f.signPayment("unused", func(c *content) { c.MaxFee = testFee - 1 })
			require.Equal(t, []elementResponse{{refusal: "STALE_POINT"}, {refusal: "FEE_ABOVE_LIMIT"}}, f.submit(laterPoint, lowFee)())
		})
	}
}

func TestPeriodDoesNotStartNextToAMissingEntry(t *testing.T) {
	f := newFixture(t)
	f.commitTransactions(f.signTransfer(1, 1))
	missing := &f.commitTransactions(f.signTransfer(1, 2)).Version.Header
	f.commitTransactions(f.signTransfer(1, 3))
	f.removeReceipts(missing.Height)
	// The search itself must fail, because a repair can restore the entry before the first page is read.
	query := seekQuery{account: f.source.GetAccount(1).Address, startTime: missing.Time}
	_, err := query.countEarlierEntries(f.service.config.Receipts.NewReader(f.appliedHeight), 3)
	require.ErrorIs(t, err, receiptstore.ErrIncomplete)
}
