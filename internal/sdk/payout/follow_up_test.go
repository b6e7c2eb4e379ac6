package payout_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/sdk/payout"
	"github.com/nalora/nalora/internal/sdk/payout/journalstore/diskstore"
)

// withdrawText starts a batch with the rows of text, withdraws them all, and writes its follow-up file.
func withdrawText(t *testing.T, batchName, text string, options payout.FileOptions) (_ *payout.Journal, followUpPath string) {
	file, err := readText(t, text, options)
	require.NoError(t, err)
	disk, ledger := vfs.NewMem(), newMockLedger()
	ledger.setStatus(client.StatusRejected)
	for _, withdraws := range []bool{false, true} {
		_, err = runBatch(t, disk, file, batchName, ledger, payout.Options{Withdraw: withdraws})
		require.NoError(t, err)
	}
	journal, err := payout.OpenJournal(diskstore.New(disk, "/state"), file, batchName)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, journal.Close()) })
	var workbook bytes.Buffer
	require.NoError(t, journal.WriteFollowUp(&workbook))
	followUpPath = filepath.Join(t.TempDir(), payout.BuildFollowUpName(batchName))
	require.NoError(t, os.WriteFile(followUpPath, workbook.Bytes(), 0o600))
	return journal, followUpPath
}

func TestFollowUpBelongsToOneAccountNetworkAndBatch(t *testing.T) {
	const text, foreignFile = "recipient,amount\n@,5\n", "is not known to be the follow-up file"
	journal, path := withdrawText(t, "june", text, minorUnits)
	require.NoError(t, journal.CheckFollowUp(path, minorUnits))
	_, err := readWithOwnTotal(path, majorUnits)
	require.ErrorContains(t, err, "names minor units")

	otherAccount, otherNetwork := minorUnits, minorUnits
	otherAccount.Payer, otherNetwork.Network[0] = otherAddress, 1
	for _, options := range []payout.FileOptions{otherAccount, otherNetwork} {
		other, _ := withdrawText(t, "june", text, options)
		require.ErrorContains(t, other.CheckFollowUp(path, options), foreignFile)
		_, err := readWithOwnTotal(path, options)
		require.ErrorContains(t, err, "it is a follow-up file of")
	}
	otherBatch, _ := withdrawText(t, "June", text, minorUnits)
	require.ErrorContains(t, otherBatch.CheckFollowUp(path, minorUnits), foreignFile)
	require.NoError(t, os.Truncate(path, 0))
	require.ErrorContains(t, journal.CheckFollowUp(path, minorUnits), foreignFile)

	// Earlier versions wrote no origin.
	writeRow := func(amount string) string {
		return testWorkbook{sheets: []string{formatTable(formatRow("@", amount))}}.writeFile(t)
	}
	require.NoError(t, journal.CheckFollowUp(writeRow("5"), minorUnits))
	require.ErrorContains(t, journal.CheckFollowUp(writeRow("6"), minorUnits), foreignFile)
}

func TestFollowUpKeepsEveryReferenceAndAmount(t *testing.T) {
	options := noCurrency
	options.Decimals = 3
	journal, path := withdrawText(t, "may",
		"recipient,amount,reference\n@,12.5,PO_x0041_x0042_7\n@,1,a\vb\x7f\x01c\n@,1,_x0041\vx0042_\n@,1,\"a\nb\tc\"\n", options)
	followUp, err := readWithOwnTotal(path, options)
	require.NoError(t, err)
	require.Equal(t, listPayments(journal.File), listPayments(followUp))
}
