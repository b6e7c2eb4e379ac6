//go:build external

package payout_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/testnet/knownissue"
)

func TestKnownIssueSimilarReferenceIsRefused(t *testing.T) {
	ledger := newMockLedger()
	payment := client.Payment{Key: "single", Recipient: recipient, Amount: 1, Reference: []byte("INV-100-1")}
	ledger.executePayment(payment, client.StatusSettled)
	assert.NoError(knownissue.ExpectFailure(t), runWithPayer(t, buildFile("may", "1 INV-101-1"), ledger, 0))
}

func TestKnownIssueUnmarkedSubtotalIsPaid(t *testing.T) {
	if file, err := readText(t, "Name,Recipient,Amount\nAlpha,@,70\nAlpha,@,30\nAlpha,@,100", minorUnits); err == nil {
		assert.EqualValues(knownissue.ExpectFailure(t), 100, file.Total, "the last row is the subtotal of the others")
	}
}
