//go:build external

package payout_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/sdk/payout"
	"github.com/nalora/nalora/internal/testnet/knownissue"
)

func TestKnownIssueSimilarReferenceIsRefused(t *testing.T) {
	ledger := newMockLedger()
	payment := client.Payment{Key: "single", Recipient: recipient, Amount: 1, Reference: []byte("INV-100-1")}
	ledger.executePayment(payment, client.StatusSettled)
	assert.NoError(knownissue.ExpectFailure(t), runWithPayer(t, buildFile("may", "1 INV-101-1"), ledger, 0))
}

func TestKnownIssueUnlistedCurrencyNameIsIgnored(t *testing.T) {
	_, err := readText(t, "Payroll in greenbacks\nRecipient;Amount\n@;1250.00", withTotal(majorUnits, 125000))
	assert.Error(knownissue.ExpectFailure(t), err, "the title states dollars in slang, and the network's currency is EUR")
}

func TestKnownIssueBatchesWithoutRowsRefuseEachOther(t *testing.T) {
	ledger, monday, tuesday := newMockLedger(), buildFile("monday", "1 power"), buildFile("tuesday", "3 rent")
	var mondayErr, tuesdayErr error
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewMem()
		ledger.setStatus(client.StatusUnknown)
		for _, file := range []*payout.File{monday, tuesday} {
			requireRun(t, disk, file, ledger, payout.Options{}, 0, "")
			time.Sleep(24 * time.Hour)
		}
		ledger.setStatus(client.StatusSettled)
		mondayErr, tuesdayErr = runWithPayer(t, monday, ledger, 0), runWithPayer(t, tuesday, ledger, 0)
	})
	assert.False(knownissue.ExpectFailure(t), mondayErr != nil && tuesdayErr != nil, "%v\n%v", mondayErr, tuesdayErr)
}
