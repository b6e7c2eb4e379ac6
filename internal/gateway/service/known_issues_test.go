//go:build external

package service

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/internal/testnet/knownissue"
)

func TestKnownIssueExpiredKeyHasNoResult(t *testing.T) {
	f := newKeyFixture(t)
	paid := f.signPayment("invoice")
	f.commitTransactions(paid)
	f.applyRetention(f.commitTransactions().Version.Header.Height)
	_, err := f.GetKeyReceipt(f.ctx, &api.GetKeyReceiptRequest{Token: f.newToken(1), PaymentKey: paid.PaymentKey.String()})
	assert.NoError(knownissue.ExpectFailure(t), err)
}

func TestKnownIssueOldKeysNeedTheArchive(t *testing.T) {
	f := newKeyFixture(t)
	paid := f.signPayment("invoice")
	f.commitTransactions(paid)
	f.archiveReceipts()
	_, err := f.service.config.Receipts.NewReader(f.appliedHeight).ListKeys(paid.Sender, 0, 1) // As in an outage.
	assert.NoError(knownissue.ExpectFailure(t), err)
}
