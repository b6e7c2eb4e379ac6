package payout_test

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/sdk/payout"
	"github.com/nalora/nalora/internal/sdk/payout/journalstore/diskstore"
	"github.com/nalora/nalora/protocol"
)

// copySample returns a disk with a committed sample as the directory /state.
func copySample(t *testing.T, name string) vfs.FS {
	disk := vfs.NewMem()
	_, err := vfs.Clone(vfs.Default, disk, "testdata/"+name, "/state")
	require.NoError(t, err)
	return disk
}

func (l *mockLedger) executeUnderNonce(nonce uint64, reference string, status client.Status) {
	l.executePayment(client.Payment{Recipient: recipient, Amount: 1, Reference: []byte(reference), Nonce: nonce}, status)
}

func TestVersion1JournalOpens(t *testing.T) {
	journal, err := payout.OpenJournal(diskstore.New(copySample(t, "journal-v1"), "/state"), newFile("payout.csv", 2), "sample")
	require.NoError(t, err)
	var results strings.Builder
	require.NoError(t, errors.Join(journal.WriteResults(&results), journal.Close()))
	require.Contains(t, results.String(),
		fmt.Sprintf("\n3,%s,1,'1,settled,ACCC,,%s,2,3,1970-01-01T00:00:00.000001Z\n", recipient, protocol.Hash{1}))
}

func TestImportedBatchPaysNothingFromEmptyDisk(t *testing.T) {
	disk, ledger := copySample(t, "journal-v1"), newMockLedger()
	ledger.executeUnderNonce(1, "0", client.StatusSettled)
	ledger.executeUnderNonce(2, "1", client.StatusSettled)
	for _, expectedCount := range []int{2, 0} {
		importedCount, err := payout.ImportJournals(t.Context(), diskstore.New(disk, "/state"), ledger, time.Hour)
		require.NoError(t, err)
		require.Equal(t, expectedCount, importedCount)
	}
	requireRun(t, vfs.NewMem(), newFile("sample", 2), ledger, payout.Options{AllowDuplicates: true}, 0, "")
}

// openInterruptedSample returns the disk interrupted-v1 and its ledger. The batch /may/payroll.csv settled the rows "1 0" and "1 4" under
// the nonces 1 and 2. Then /june/payroll.csv had the rows "1 0" to "1 4" as settled, rejected, unknown, unknown and not executed, under the
// nonces 3 to 7. Of the unknown rows, only the first has executed.
func openInterruptedSample(t *testing.T) (vfs.FS, *mockLedger) {
	ledger := newMockLedger()
	for nonce, reference := range map[uint64]string{1: "0", 2: "4", 3: "0", 5: "2"} {
		ledger.executeUnderNonce(nonce, reference, client.StatusSettled)
	}
	ledger.executeUnderNonce(4, "1", client.StatusRejected)
	return copySample(t, "interrupted-v1"), ledger
}

func TestExpiredVersion1RowIsNotImportedAndPaysOnce(t *testing.T) {
	disk, ledger := openInterruptedSample(t)
	ledger.blockTime = math.MaxInt64
	_, err := payout.ImportJournals(t.Context(), diskstore.New(disk, "/state"), ledger, time.Hour)
	require.NoError(t, err)
	require.ElementsMatch(t, []uint64{3, 4, 5}, slices.Collect(maps.Values(ledger.importedNonces)))
	file, options := newFile("/june/payroll.csv", 5), payout.Options{IsBatchExplicit: true, AllowDuplicates: true}
	requireRun(t, disk, file, ledger, options, 2, "")
	requireRun(t, vfs.NewMem(), file, ledger, options, 0, "")
	require.Equal(t, map[string]int{"0": 2, "2": 1, "3": 1, "4": 2}, ledger.paymentCounts)
}

func TestInterruptedVersion1BatchContinues(t *testing.T) {
	for _, keepsJournal := range []bool{true, false} {
		disk, ledger := openInterruptedSample(t)
		if !keepsJournal {
			ledger.beforeReply = func() error { return errCrash }
			_, err := payout.ImportJournals(t.Context(), diskstore.New(disk, "/state"), ledger, time.Hour)
			require.ErrorIs(t, err, errCrash)
			ledger.beforeReply = func() error { return nil }
			_, err = payout.ImportJournals(t.Context(), diskstore.New(disk, "/state"), ledger, time.Hour)
			require.NoError(t, err)
			disk = vfs.NewMem()
		}
		file, options := newFile("/june/payroll.csv", 5), payout.Options{IsBatchExplicit: true, AllowDuplicates: true}
		requireRun(t, disk, file, ledger, options, 2, "")
		require.Contains(t, ledger.nonceResults, uint64(6), "the row that was in flight keeps its nonce")
		options.RetryRejected = true
		requireRun(t, disk, file, ledger, options, 1, "")
		require.Equal(t, map[string]int{"0": 2, "1": 1, "2": 1, "3": 1, "4": 2}, ledger.paymentCounts)
	}
}
