package payout_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/cli/wallet/payout"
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
	_, err = runPayout(t, fileSystem, buildFile("retry", "10 rent"), ledger, payout.Options{})
	require.NoError(t, err, "a rejected row can move to another file")
	_, err = runPayout(t, fileSystem, buildFile("may", "10 rent", "99 water"), ledger, payout.Options{RetryRejected: true})
	require.ErrorContains(t, err, `in batch "retry"`)
	require.Equal(t, map[string]int{"rent": 1}, ledger.paymentCounts)
}
