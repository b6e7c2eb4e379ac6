//go:build external

package payout_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/testnet/knownissue"
	"github.com/nalora/nalora/protocol"
)

func TestKnownIssuePausedVersion3BatchIsOvertaken(t *testing.T) {
	ledger := newMockLedger()
	synctest.Test(t, func(t *testing.T) {
		sendPayment := func(key string, to protocol.Address, reference string) {
			_, err := ledger.Pay(t.Context(),
				client.Payment{Key: key, Recipient: to, Amount: 1, Reference: []byte(reference), MaxFee: new(uint64(fee))})
			require.NoError(t, err)
		}
		sendPayment("commitment", payerAddress, "payout batch 1e6e41b9740569e24d0e3c8d6a223d7ba1de2daba90757cc")
		_ = runWithPayer(t, buildFile("b", "1 rent"), ledger, 10*time.Second) // A refusal is correct.
		sendPayment("rent", recipient, "rent")
	})
	assert.Equal(knownissue.ExpectFailure(t), 1, ledger.paymentCounts["rent"])
}

func TestKnownIssueUnmarkedSubtotalIsPaid(t *testing.T) {
	if file, err := readText(t, "Name,Recipient,Amount\nAlpha,@,70\nAlpha,@,30\nAlpha,@,100", minorUnits); err == nil {
		assert.EqualValues(knownissue.ExpectFailure(t), 100, file.Total, "the last row is the subtotal of the others")
	}
}
