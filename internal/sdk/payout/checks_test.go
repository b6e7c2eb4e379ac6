package payout_test

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/sdk/payout"
	"github.com/nalora/nalora/internal/sdk/payout/journalstore/diskstore"
	"github.com/nalora/nalora/internal/sdk/spreadsheet"
)

const (
	otherRows    = "the batch has other rows"
	finishedFile = "had paid these"
)

// requireRun requires that a run makes expectedPayments, and fails with expectedError unless that is empty.
func requireRun(t *testing.T, disk vfs.FS, file *payout.File, ledger *mockLedger, options payout.Options,
	expectedPayments int, expectedError string,
) payout.Summary {
	t.Helper()
	initialCount := len(ledger.debits)
	summary, err := runPayout(t, disk, file, ledger, options)
	if expectedError == "" {
		require.NoError(t, err)
	} else {
		require.ErrorContains(t, err, expectedError)
	}
	require.Len(t, ledger.debits, initialCount+expectedPayments)
	return summary
}

func TestOtherRowsConflictOnEveryHostAtAnyTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, status := range []client.Status{client.StatusSettled, client.StatusRejected, client.StatusUnknown} {
			disk, ledger := vfs.NewMem(), newMockLedger()
			ledger.setStatus(status)
			_, err := runPayout(t, disk, buildFile("may", "10 rent", "5", "5"), ledger, payout.Options{})
			require.NoError(t, err)
			ledger.setStatus(client.StatusSettled)
			time.Sleep(1000 * 24 * time.Hour)
			for _, rows := range [][]string{
				{"10 Rent", "5", "5"}, {"11 rent", "5", "5"}, {"10 rent", "5"}, {"10 rent", "5", "5", "5"}, {"10 rent", "5", "5", "7 late"},
				{"10 rent", "10 rent", "5"}, {"7 June"},
			} {
				for _, host := range []vfs.FS{disk, vfs.NewMem()} {
					requireRun(t, host, buildFile("may", rows...), ledger, payout.Options{AllowDuplicates: true}, 0, otherRows)
					requireRun(t, host, buildFile("may", rows...), ledger, payout.Options{Withdraw: true}, 0, otherRows)
				}
			}
			requireRun(t, vfs.NewMem(), buildFile("may", "5", "10 rent", "5"), ledger,
				payout.Options{RetryRejected: true}, 3-len(ledger.debits), "")
		}
	})
}

func TestBatchNamesAreOpaque(t *testing.T) {
	disk, ledger := vfs.NewMem(), newMockLedger()
	names := []string{"/x/05/pay.csv", "/x/06/pay.csv", "/x/06//pay.csv", "x/06/pay.csv", "pay.csv", "Pay.csv", "é", "e\u0301"}
	options := payout.Options{IsBatchExplicit: true, AllowDuplicates: true}
	for range 2 { // The second round is on an empty disk, and pays nothing.
		for _, name := range names {
			summary, err := runBatch(t, disk, newFile("file", 2), name, ledger, options)
			require.NoError(t, err, name)
			require.Equal(t, 2, summary.StatusCounts[client.StatusSettled])
		}
		require.Len(t, ledger.debits, 2*len(names))
		disk = vfs.NewMem()
	}
}

func TestFinishedBatchNeedsItsName(t *testing.T) {
	disk, ledger := vfs.NewMem(), newMockLedger()
	requireRun(t, disk, newFile("/may/payroll.csv", 2), ledger, payout.Options{}, 2, "")
	for _, host := range []vfs.FS{disk, vfs.NewMem()} {
		for _, path := range []string{"/may/payroll.csv", "/june/payroll.csv"} {
			requireRun(t, host, newFile(path, 2), ledger, payout.Options{AllowDuplicates: true}, 0, finishedFile)
		}
		requireRun(t, host, newFile("payroll.csv", 2), ledger, payout.Options{}, 0, "")
	}
}

func TestRunThatLostItsLastReplySucceedsOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, ledger, file := vfs.NewMem(), newMockLedger(), newFile("/may/payroll.csv", 1)
		ledger.beforeReply = func() error { return errCrash }
		requireRun(t, disk, file, ledger, payout.Options{}, 1, errCrash.Error())
		ledger.beforeReply = func() error { return nil }
		time.Sleep(time.Second)
		requireRun(t, disk, newFile(file.Path, 1), ledger, payout.Options{}, 0, finishedFile) // It was written again.
		requireRun(t, disk, file, ledger, payout.Options{}, 0, "")
		requireRun(t, disk, file, ledger, payout.Options{}, 0, finishedFile)
	})
}

func TestHigherFeeNeedsConsentOnEveryHost(t *testing.T) {
	disk, ledger, file := vfs.NewMem(), newMockLedger(), newFile("may", 3)
	requireRun(t, disk, file, ledger, payout.Options{MaxFee: new(uint64(fee - 1))}, 0, "pass --max-fee 3")
	require.Empty(t, ledger.entries)
	ledger.beforeReply = func() error {
		ledger.fee = fee + 1
		return nil
	}
	summary := requireRun(t, disk, file, ledger, payout.Options{}, 1, "")
	require.Equal(t, map[client.Status]int{client.StatusSettled: 1, client.StatusRefused: 1, payout.StatusPending: 1}, summary.StatusCounts)
	for _, host := range []vfs.FS{disk, vfs.NewMem()} {
		for _, options := range []payout.Options{{}, {Withdraw: true}, {IsDryRun: true}, {MaxFee: new(uint64(fee))}} {
			requireRun(t, host, file, ledger, options, 0, "above the limit of 0.03 EUR")
		}
	}
	summary = requireRun(t, disk, file, ledger, payout.Options{MaxFee: new(uint64(fee + 1))}, 2, "")
	require.EqualValues(t, 2*fee+2*(fee+1), summary.Fees)
	requireRun(t, vfs.NewMem(), file, ledger, payout.Options{}, 0, "")
}

func TestWithdrawnRowsAreNeverPaidAndFormFollowUp(t *testing.T) {
	disk, ledger := vfs.NewMem(), newMockLedger()
	file := buildFile("may", "1250 007", "5 =1+1", "1250 007", "9007199254740993 Mai 2027", "1000 Gehalt, \"März\"")
	statuses := []client.Status{
		client.StatusSettled, client.StatusRejected, client.StatusRefused, client.StatusUnknown, client.StatusUnknown,
	}
	ledger.balance = 1 << 60
	ledger.decideStatus = func() (status client.Status) {
		status, statuses = statuses[0], statuses[1:]
		return status
	}
	requireRun(t, disk, file, ledger, payout.Options{}, 1, "")
	ledger.setStatus(client.StatusSettled)
	expectedStatuses := map[client.Status]int{client.StatusSettled: 1, payout.StatusWithdrawn: 4}
	withdrawingDisk := vfs.NewMem()
	require.Equal(t, expectedStatuses, requireRun(t, withdrawingDisk, file, ledger, payout.Options{Withdraw: true}, 0, "").StatusCounts)
	for _, host := range []vfs.FS{disk, withdrawingDisk, vfs.NewMem()} {
		summary := requireRun(t, host, file, ledger, payout.Options{RetryRejected: true}, 0, "")
		require.Equal(t, expectedStatuses, summary.StatusCounts)
		require.Equal(t, ledger.sumFees(), summary.Fees)
	}

	journal, err := payout.OpenJournal(diskstore.New(disk, "/state"), file, "may")
	require.NoError(t, err)
	defer journal.Close()
	for _, format := range []spreadsheet.AmountFormat{{}, {Decimals: 2}, {Decimals: 2, DecimalSeparator: ","}} {
		var workbook bytes.Buffer
		file.Format = format
		require.NoError(t, journal.WriteFollowUp(&workbook))
		path := filepath.Join(t.TempDir(), "follow-up.xlsx")
		require.NoError(t, os.WriteFile(path, workbook.Bytes(), 0o600))
		followUp, err := readWithOwnTotal(path, payout.FileOptions{AmountFormat: format, Currency: euro, ShardCount: 2})
		require.NoError(t, err)
		paid := ledger.debits[0]
		require.ElementsMatch(t, listPayments(file),
			append(listPayments(followUp), payout.Payment{Recipient: recipient, Amount: paid.Amount, Reference: string(paid.Reference)}))
	}
}

func listPayments(file *payout.File) (payments []payout.Payment) {
	for _, row := range file.Rows {
		payments = append(payments, row.Payment)
	}
	return payments
}

func TestExpiredReceiptsPayNothingAgainAndProveNothing(t *testing.T) {
	disk, ledger, file := vfs.NewMem(), newMockLedger(), newFile("may", 3)
	ledger.setStatus(client.StatusUnknown)
	requireRun(t, disk, file, ledger, payout.Options{}, 0, "")
	ledger.setStatus(client.StatusSettled)
	ledger.beforeReply = func() error {
		ledger.setStatus(client.StatusRefused)
		return nil
	}
	requireRun(t, vfs.NewMem(), file, ledger, payout.Options{}, 1, "")
	ledger.beforeReply = func() error { return nil }
	ledger.setStatus(client.StatusSettled)
	ledger.expireReceipts()

	requireRun(t, vfs.NewMem(), file, ledger, payout.Options{}, 0, "no gateway returned the receipt that records its rows")
	requireRun(t, disk, newFile("may", 4), ledger, payout.Options{}, 0, otherRows)
	summary := requireRun(t, disk, file, ledger, payout.Options{}, 2, "")
	require.Equal(t, map[client.Status]int{client.StatusSettled: 2, client.StatusUnknown: 1}, summary.StatusCounts)
	require.Equal(t, 1, summary.MissingReceiptCount)
	requireRun(t, vfs.NewMem(), buildFile("june", "7 June"), ledger, payout.Options{}, 1, "")
}

// newLegacyLedger returns a ledger on which rows were paid under batchName without a commitment, as version 2 did.
func newLegacyLedger(t *testing.T, batchName string, rows ...string) *mockLedger {
	ledger := newMockLedger()
	requireRun(t, vfs.NewMem(), buildFile(batchName, rows...), ledger, payout.Options{}, len(rows), "")
	for key, result := range ledger.keyResults {
		if result.Receipt.Counterparty == payerAddress {
			delete(ledger.keyResults, key)
		}
	}
	return ledger
}

func TestBatchWithoutCommitmentContinuesOnlyWithItsRows(t *testing.T) {
	paidRows := []string{"10 rent", "5", "5"}
	for _, rows := range [][]string{{"11 rent", "5", "5"}, {"10 Rent", "5", "5"}, {"10 rent", "5", "6"}, {"1000 rent", "500", "500"}} {
		ledger := newLegacyLedger(t, "may", paidRows...)
		requireRun(t, vfs.NewMem(), buildFile("may", rows...), ledger, payout.Options{AllowDuplicates: true}, 0, otherRows)
	}
	ledger := newLegacyLedger(t, "may", paidRows...)
	requireRun(t, vfs.NewMem(), buildFile("may", paidRows...), ledger, payout.Options{}, 0, "")
	file := buildFile("may", slices.Concat(paidRows, []string{"20 water"})...)
	ledger.fee++
	requireRun(t, vfs.NewMem(), file, ledger, payout.Options{}, 0, "--max-fee 4")
	requireRun(t, vfs.NewMem(), file, ledger, payout.Options{MaxFee: &ledger.fee}, 1, "")
	requireRun(t, vfs.NewMem(), buildFile("may", paidRows...), ledger, payout.Options{}, 0, otherRows)
}

func TestKeysShowOtherReadingsAfterReceiptsExpire(t *testing.T) {
	ledger := newLegacyLedger(t, "payroll.csv", "10", "10")
	ledger.expireReceipts()
	options := payout.Options{IsBatchExplicit: true, AllowDuplicates: true}
	requireRun(t, vfs.NewMem(), buildFile("payroll.csv", "10 May", "10 June"), ledger, options, 0, "--reference-column none")
	for _, rows := range [][]string{{"10", "10"}, {"10 May", "10 June"}} {
		_, err := runBatch(t, vfs.NewMem(), buildFile("file", rows...), "/x/05/payroll.csv", ledger, options)
		require.ErrorContains(t, err, `pass --batch "payroll.csv"`)
	}
	require.Len(t, ledger.debits, 2)
}

func TestRowsWithoutReceiptsAreNotCalledPaid(t *testing.T) {
	disk, ledger, file := vfs.NewMem(), newMockLedger(), newFile("/payroll.csv", 2)
	ledger.setStatus(client.StatusUnknown)
	requireRun(t, disk, file, ledger, payout.Options{}, 0, "")
	ledger.setStatus(client.StatusRejected)
	requireRun(t, vfs.NewMem(), file, ledger, payout.Options{}, 0, "")
	ledger.expireReceipts()
	file.ModificationTime = time.Now().Add(time.Second)
	requireRun(t, disk, file, ledger, payout.Options{}, 0, "it is unknown whether those were paid")
}

// repeatingPayer reports the first result twice, as for an imported key whose nonce a cross-shard payment has taken.
type repeatingPayer struct {
	*mockLedger
	hasRepeated bool
}

func (p *repeatingPayer) SubmitCancellation(ctx context.Context, key string, maxFee uint64, callbacks client.Callbacks) error {
	if p.hasRepeated {
		return p.mockLedger.SubmitCancellation(ctx, key, maxFee, callbacks)
	}
	p.hasRepeated = true
	result := p.executePayment(client.Payment{Key: key, Amount: 1}, client.StatusNotExecuted)
	callbacks.OnDebited(result)
	callbacks.OnResult(result)
	return nil
}

func TestWithdrawalSkipsNoKey(t *testing.T) {
	ledger, file := newMockLedger(), newFile("may", 1)
	ledger.setStatus(client.StatusUnknown)
	requireRun(t, vfs.NewMem(), file, ledger, payout.Options{}, 0, "")
	journal, err := payout.OpenJournal(diskstore.New(vfs.NewMem(), "/state"), file, "may")
	require.NoError(t, err)
	defer journal.Close()
	require.NoError(t, payout.Run(t.Context(), journal, &repeatingPayer{mockLedger: ledger}, payout.Options{
		Withdraw: true, ProgressTimeout: time.Hour, OnStart: func(payout.Cost) error { return nil }, OnProgress: func() {},
	}))
	require.True(t, journal.IsClosed())
	ledger.setStatus(client.StatusSettled)
	requireRun(t, vfs.NewMem(), file, ledger, payout.Options{}, 0, "")
}

func TestJournalOfRevertedRowsIsRefused(t *testing.T) {
	for _, keepsCommitment := range []bool{false, true} {
		disk, may, restored := vfs.NewMem(), newFile("may", 2), newMockLedger()
		requireRun(t, disk, may, newMockLedger(), payout.Options{}, 2, "")
		if keepsCommitment {
			interruptRun(t, may, restored, payout.Options{})
		}
		requireRun(t, disk, may, restored, payout.Options{}, 0, "Move the directory /state away")
		requireRun(t, vfs.NewMem(), may, restored, payout.Options{}, 2, "")
	}
}
