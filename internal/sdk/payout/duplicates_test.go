package payout_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/sdk/payout"
	"github.com/nalora/nalora/protocol"
)

func TestSecondFileAfterSettledPayout(t *testing.T) {
	const resembles = "recent payments resemble"
	original := []string{"10 rent", "20 00123", "30", "30"}
	for _, test := range []struct {
		name             string
		file             *payout.File
		allowsDuplicates bool
		expectedPayments int
		expectedError    string
	}{
		{name: "unchanged", file: buildFile("may", original...)},
		{name: "sorted", file: buildFile("may", "30", "20 00123", "30", "10 rent")},
		{name: "copy", file: buildFile("copy", original...), expectedError: `pass --batch "may"`},
		{name: "copy with a changed amount", file: buildFile("copy", "11 rent"), expectedError: resembles},
		{name: "copy with a converted reference", file: buildFile("copy", "20 123"), expectedError: resembles},
		{name: "copy without a reference", file: buildFile("copy", "50 new", "30"), expectedError: resembles + " 1 of the 2"},
		{name: "other payments to the recipient", file: buildFile("june", "10 water", "21 124", "31"), expectedPayments: 3},
		{name: "deliberate repeat", file: buildFile("june", original...), allowsDuplicates: true, expectedPayments: 4},
	} {
		t.Run(test.name, func(t *testing.T) {
			fileSystem, ledger := vfs.NewMem(), newMockLedger()
			_, err := runPayout(t, fileSystem, buildFile("may", original...), ledger, payout.Options{})
			require.NoError(t, err)
			for range 2 {
				_, err = runPayout(t, fileSystem, test.file, ledger, payout.Options{AllowDuplicates: test.allowsDuplicates})
				if test.expectedError == "" {
					require.NoError(t, err)
				} else {
					require.ErrorContains(t, err, test.expectedError)
				}
				require.Len(t, ledger.debits, len(original)+test.expectedPayments)
			}
		})
	}
}

func TestLedgerDetectsDuplicatesOfOtherHostWithinWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem, ledger := vfs.NewMem(), newMockLedger()
		_, err := runPayout(t, fileSystem, newFile("may", 3), ledger, payout.Options{})
		require.NoError(t, err)
		time.Sleep(44 * 24 * time.Hour)
		_, err = runPayout(t, vfs.NewMem(), newFile("copy", 3), ledger, payout.Options{})
		require.ErrorContains(t, err, "line 2: a payment on the ledger")
		time.Sleep(2 * 24 * time.Hour)
		_, err = runPayout(t, fileSystem, newFile("july", 3), ledger, payout.Options{})
		require.NoError(t, err)
	})
}

func TestRowInFlightIsDuplicate(t *testing.T) {
	fileSystem, ledger := vfs.NewMem(), newMockLedger()
	ledger.setStatus(client.StatusUnknown)
	_, err := runPayout(t, fileSystem, buildFile("may", "10 rent"), ledger, payout.Options{})
	require.NoError(t, err)
	_, err = runPayout(t, fileSystem, buildFile("copy", "10 rent"), ledger, payout.Options{})
	require.ErrorContains(t, err, `in batch "may" is 0.10 EUR`)
	_, err = runPayout(t, fileSystem, buildFile("may", "10 other"), ledger, payout.Options{})
	require.ErrorContains(t, err, otherRows)
}

func TestRejectedRowIsPaidByOnlyOneBatch(t *testing.T) {
	fileSystem, ledger := vfs.NewMem(), newMockLedger()
	ledger.setStatus(client.StatusRejected)
	_, err := runPayout(t, fileSystem, buildFile("may", "10 rent", "99 water"), ledger, payout.Options{})
	require.NoError(t, err)
	ledger.setStatus(client.StatusSettled)
	_, err = runPayout(t, fileSystem, buildFile("retry", "10 rent"), ledger, payout.Options{AllowDuplicates: true})
	require.NoError(t, err)
	_, err = runPayout(t, fileSystem, buildFile("may", "10 rent", "99 water"), ledger, payout.Options{RetryRejected: true})
	require.ErrorContains(t, err, `in batch "retry"`)
	require.Equal(t, map[string]int{"rent": 1}, ledger.paymentCounts)
}

const resemblance = "recent payments resemble"

func TestBatchWithoutPaymentsBlocksItsCopyUntilItIsWithdrawn(t *testing.T) {
	ledger := newMockLedger()
	ledger.setStatus(client.StatusUnknown)
	requireRun(t, vfs.NewMem(), newFile("may:1", 2), ledger, payout.Options{}, 0, "")
	ledger.setStatus(client.StatusSettled)
	followUp := newFile(payout.BuildFollowUpName("may:1"), 2)
	requireRun(t, vfs.NewMem(), followUp, ledger, payout.Options{}, 0, `Pass --batch "may:1"`)
	requireRun(t, vfs.NewMem(), newFile("copy", 2), ledger, payout.Options{}, 0, "a batch with those rows and another name")
	requireRun(t, vfs.NewMem(), newFile("may:1", 2), ledger, payout.Options{Withdraw: true}, 0, "")
	requireRun(t, vfs.NewMem(), followUp, ledger, payout.Options{}, 2, "")
}

func TestOtherSpellingOfFileNameIsNoNewBatch(t *testing.T) {
	for first, second := range map[string]string{"June.csv": "june.csv", "may.csv": "MAY.CSV", "März.csv": "Ma\u0308rz.csv"} {
		ledger, options := newMockLedger(), payout.Options{AllowDuplicates: true}
		requireRun(t, vfs.NewMem(), newFile("/"+first, 2), ledger, options, 2, "")
		requireRun(t, vfs.NewMem(), newFile("/"+second, 2), ledger, options, 0, `pass --batch "`+first+`"`)
	}
}

func TestSearchCoversItsWholeWindow(t *testing.T) {
	ledger := newMockLedger()
	requireRun(t, vfs.NewMem(), newFile("may", 2), ledger, payout.Options{}, 2, "")
	for range 140_000 {
		ledger.entries = append(ledger.entries,
			protocol.Receipt{Kind: protocol.ReceiptCredit, Sequence: uint64(len(ledger.entries) + 1), Time: ledger.entries[0].Time})
	}
	requireRun(t, vfs.NewMem(), newFile("copy", 1), ledger, payout.Options{}, 0, resemblance)
}

func TestRecurringPayoutKeepsItsDuplicateSearch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, ledger, options := vfs.NewMem(), newMockLedger(), payout.Options{DuplicateWindow: 20 * 24 * time.Hour}
		requireRun(t, disk, newFile("may", 2), ledger, options, 2, "")
		time.Sleep(28 * 24 * time.Hour)
		requireRun(t, disk, newFile("may", 2), ledger, options, 0, "") // Writing its results again makes no payment recent.
		requireRun(t, disk, newFile("june", 2), ledger, options, 2, "")
		requireRun(t, vfs.NewMem(), newFile("copy", 2), ledger, options, 0, resemblance)
	})
}

func TestNextMonthsFileDoesNotContinueUnfinishedBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, ledger, original := vfs.NewMem(), newMockLedger(), newFile("/may/payroll.csv", 2)
		ledger.beforeReply = func() error {
			ledger.setStatus(client.StatusRefused)
			return nil
		}
		requireRun(t, disk, original, ledger, payout.Options{}, 1, "")
		ledger.setStatus(client.StatusSettled)
		time.Sleep(30 * 24 * time.Hour)
		for _, host := range []vfs.FS{disk, vfs.NewMem()} {
			requireRun(t, host, newFile("/june/payroll.csv", 2), ledger, payout.Options{AllowDuplicates: true}, 0, "was written later")
		}
		requireRun(t, vfs.NewMem(), original, ledger, payout.Options{}, 1, "")
	})
}

func TestNextMonthsFileDoesNotReportRejectedBatch(t *testing.T) {
	ledger, june := newMockLedger(), newFile("/june/payroll.csv", 2)
	ledger.setStatus(client.StatusRejected)
	requireRun(t, vfs.NewMem(), newFile("/may/payroll.csv", 2), ledger, payout.Options{}, 0, "")
	june.ModificationTime = time.Now().AddDate(0, 1, 0)
	requireRun(t, vfs.NewMem(), june, ledger, payout.Options{}, 0, "was written later")
}

func TestPartlyPaidBatchContinuesDespiteEarlierCommitment(t *testing.T) {
	ledger, june := newMockLedger(), newFile("/june/payroll.csv", 2)
	ledger.setStatus(client.StatusRejected)
	requireRun(t, vfs.NewMem(), newFile("/may/Payroll.csv", 2), ledger, payout.Options{}, 0, "")
	ledger.setStatus(client.StatusSettled)
	ledger.beforeReply = func() error {
		ledger.setStatus(client.StatusRefused)
		return nil
	}
	requireRun(t, vfs.NewMem(), june, ledger, payout.Options{IsBatchExplicit: true, AllowDuplicates: true}, 1, "")
	ledger.setStatus(client.StatusSettled)
	requireRun(t, vfs.NewMem(), june, ledger, payout.Options{}, 1, "")
}

func TestDuplicateWindowDoesNotMoveOnAnotherHost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, ledger, may := vfs.NewMem(), newMockLedger(), buildFile("may", "5 rent")
		ledger.setStatus(client.StatusRejected)
		requireRun(t, vfs.NewMem(), may, ledger, payout.Options{}, 0, "")
		ledger.setStatus(client.StatusSettled)
		requireRun(t, vfs.NewMem(), buildFile("urgent", "5 rent"), ledger, payout.Options{AllowDuplicates: true}, 1, "")
		time.Sleep(payout.DefaultDuplicateWindow + time.Hour)
		requireRun(t, disk, may, ledger, payout.Options{}, 0, "")
		requireRun(t, disk, may, ledger, payout.Options{RetryRejected: true}, 0, resemblance)
	})
}

func TestBackupWithoutIndexWaitsForUnfinishedBatch(t *testing.T) {
	disk, ledger := vfs.NewMem(), newMockLedger()
	ledger.setStatus(client.StatusUnknown)
	requireRun(t, disk, buildFile("may", "5 rent", "9 water"), ledger, payout.Options{}, 0, "")
	ledger.setStatus(client.StatusSettled)
	names, err := disk.List("/state")
	require.NoError(t, err)
	for _, name := range names {
		if name != "runs" {
			require.NoError(t, disk.RemoveAll("/state/"+name))
		}
	}
	requireRun(t, disk, buildFile("urgent", "9 water"), ledger, payout.Options{}, 0, unfinishedBatch)
}
