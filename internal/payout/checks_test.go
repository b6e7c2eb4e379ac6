package payout_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/payout"
)

const reusedName = "a file named payroll.csv had paid"

// requireRun requires that a run pays expectedPayments rows, and fails exactly if expectedError is not empty.
func requireRun(t *testing.T, disk vfs.FS, file *payout.File, ledger *mockLedger, options payout.Options,
	expectedPayments int, expectedError string,
) {
	t.Helper()
	initialCount := len(ledger.debits)
	if _, err := runPayout(t, disk, file, ledger, options); expectedError == "" {
		require.NoError(t, err)
	} else {
		require.ErrorContains(t, err, expectedError)
	}
	require.Len(t, ledger.debits, initialCount+expectedPayments)
}

func TestFileNameOfFinishedBatchIsNoSuccess(t *testing.T) {
	disk, ledger := vfs.NewMem(), newMockLedger()
	requireRun(t, disk, newFile("/may/payroll.csv", 2), ledger, payout.Options{}, 2, "")
	for _, host := range []vfs.FS{disk, vfs.NewMem()} {
		for _, path := range []string{"/may/payroll.csv", "/june/payroll.csv"} {
			requireRun(t, host, newFile(path, 2), ledger, payout.Options{AllowDuplicates: true}, 0, reusedName+" 2 of these 2 rows")
		}
		requireRun(t, host, newFile("/may/payroll.csv", 2), ledger, payout.Options{IsBatchExplicit: true}, 0, "")
	}
}

func TestFileNameSkipsRowsOnlyOfRecentPayout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rows := []string{"1 Anna", "2 Li", "3 Omar", "4 Zoe", "5 Bo"}
		disk, ledger := vfs.NewMem(), newMockLedger()
		requireRun(t, disk, buildFile("/a/payroll.csv", rows[:2]...), ledger, payout.Options{}, 2, "")
		requireRun(t, disk, buildFile("/b/payroll.csv", rows[:3]...), ledger, payout.Options{}, 0, reusedName+" 2 of these 3 rows")
		requireRun(t, disk, buildFile("/a/payroll.csv", rows[:3]...), ledger, payout.Options{AllowDuplicates: true}, 0, reusedName)
		requireRun(t, disk, buildFile("/a/payroll.csv", rows[:3]...), ledger, payout.Options{}, 1, "")
		requireRun(t, vfs.NewMem(), buildFile("/b/payroll.csv", rows[:4]...), ledger, payout.Options{}, 1, "")
		time.Sleep(30 * 24 * time.Hour)
		for _, host := range []vfs.FS{disk, vfs.NewMem()} {
			requireRun(t, host, buildFile("/a/payroll.csv", rows[:5]...), ledger, payout.Options{}, 0, reusedName+" 4 of these 5 rows")
		}
		requireRun(t, disk, buildFile("/c/payroll.csv", "7 June"), ledger, payout.Options{}, 1, "")
	})
}

func TestRunAfterCrashSucceedsThoughEveryRowIsPaid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, ledger, file := vfs.NewMem(), newMockLedger(), newFile("/a/payroll.csv", 1)
		time.Sleep(time.Minute)
		ledger.beforeReply = func() error { return errCrash }
		requireRun(t, disk, file, ledger, payout.Options{}, 1, errCrash.Error())
		ledger.beforeReply = func() error { return nil }
		time.Sleep(3 * 24 * time.Hour)
		requireRun(t, disk, newFile(file.Path, 1), ledger, payout.Options{}, 0, reusedName) // It was written again.
		requireRun(t, disk, file, ledger, payout.Options{}, 0, "")
		requireRun(t, disk, file, ledger, payout.Options{}, 0, reusedName)
	})
}

func TestEditedRowIsRefusedWithoutJournal(t *testing.T) {
	for _, batchName := range []string{"may", "/a/payroll.csv"} {
		synctest.Test(t, func(t *testing.T) {
			ledger := newMockLedger()
			requireRun(t, vfs.NewMem(), buildFile(batchName, "10 rent", "20 water", "5", "5"), ledger, payout.Options{}, 4, "")
			for _, rows := range [][]string{
				{"10 rent", "21 water", "5", "5"}, {"10 rent", "20 gas", "5", "5"}, {"10 rent", "20 water", "5", "6"},
			} {
				edited := buildFile(batchName, rows...)
				requireRun(t, vfs.NewMem(), edited, ledger, payout.Options{AllowDuplicates: true}, 0, "lacks or changes 1")
			}
			requireRun(t, vfs.NewMem(), buildFile(batchName, "5", "20 water", "30 gas", "5", "10 rent"), ledger, payout.Options{}, 1, "")
		})
	}
}

func TestMovedFileContinuesRowsInFlight(t *testing.T) {
	disk, ledger := vfs.NewMem(), newMockLedger()
	ledger.setStatus(client.StatusUnknown)
	requireRun(t, disk, newFile("/inbox/payroll.csv", 2), ledger, payout.Options{}, 0, "")
	ledger.setStatus(client.StatusSettled)
	requireRun(t, disk, newFile("/retry/payroll.csv", 2), ledger, payout.Options{}, 2, "")
	requireRun(t, disk, newFile("/inbox/payroll.csv", 2), ledger, payout.Options{}, 0, "")
}
