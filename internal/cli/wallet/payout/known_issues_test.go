//go:build external

package payout_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/cli/wallet/payout"
	"github.com/nalora/nalora/internal/testnet/knownissue"
)

// pausingPayer is a host that pauses before each row.
type pausingPayer struct{ *mockLedger }

func (p pausingPayer) SubmitPayment(ctx context.Context, payment client.Payment, callbacks client.Callbacks) error {
	time.Sleep(10 * time.Second)
	return p.mockLedger.SubmitPayment(ctx, payment, callbacks)
}

func TestKnownIssueConcurrentFilesPaySharedRowTwice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const batchIdleTimeout = 3 * time.Second
		ledger, firstErr := newMockLedger(), make(chan error)
		go func() {
			firstErr <- runWithPayer(t, buildFile("a", "10 rent", "1 a"), pausingPayer{ledger}, batchIdleTimeout)
		}()
		time.Sleep(time.Second)
		t.Log(runWithPayer(t, buildFile("b", "10 rent", "1 b"), ledger, batchIdleTimeout))
		require.NoError(t, <-firstErr)
		assert.Equal(knownissue.ExpectFailure(t), 1, ledger.paymentCounts["rent"])
	})
}

func TestKnownIssueIndirectDateFormulaIsPaid(t *testing.T) {
	workbook := testWorkbook{sheets: []string{
		formatTable(formatRow("@", "<c><f>Sheet2!A1*10</f><v>310</v></c>")),
		formatSheet(formatRow("<c><f>DAY(TODAY())</f><v>31</v></c>")),
	}}
	_, err := payout.ReadFile(workbook.writeFile(t), minorUnits)
	assert.Error(knownissue.ExpectFailure(t), err)
}

func TestKnownIssueUnlabelledSubtotalIsPaid(t *testing.T) {
	_, err := readText(t, "Name,Recipient,Amount\nAlpha,@,70\nAlpha,@,30\n,@,100\nBeta,^,200\n", minorUnits)
	assert.Error(knownissue.ExpectFailure(t), err)
}

func TestKnownIssueDifferentFilesShareRowInFlight(t *testing.T) {
	ledger := newMockLedger()
	scenario := &copyScenario{t: t, ledger: ledger}
	killed := &faultyPayer{mockLedger: ledger, scenario: scenario, isKilledAt: map[string]bool{"rent": true}}
	require.NoError(t, runWithPayer(t, buildFile("may", "10 rent"), killed, 0))
	_ = runWithPayer(t, buildFile("edited", "10 rent", "5 water"), ledger, 0) // A refusal is correct too.
	scenario.drainPool()
	assert.Equal(knownissue.ExpectFailure(t), 1, ledger.paymentCounts["rent"])
}

func TestKnownIssueCorrectedCopyOfMisreadDate(t *testing.T) {
	ledger := newMockLedger()
	require.NoError(t, runWithPayer(t, buildFile("may.xlsx", "10 Gehalt március 2027"), ledger, 0)) // As format version 3 read it.
	_ = runWithPayer(t, buildFile("may.csv", "10 Gehalt März 2027"), ledger, 0)                     // A refusal is correct.
	assert.Len(knownissue.ExpectFailure(t), ledger.debits, 1)
}
