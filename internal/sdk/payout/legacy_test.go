package payout

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/sdk/payout/journalstore/diskstore"
)

func TestVersion1RowDoesNotTakeResultOfAnotherFile(t *testing.T) {
	disk, payment := vfs.NewMem(), Payment{Amount: 2500, Reference: "wage"}
	catalog, err := openCatalog(diskstore.New(disk, "/state"))
	require.NoError(t, err)
	paths := []string{"/week-1/payroll.csv", "/week-2/payroll.csv"}
	for index, path := range paths {
		log, err := catalog.openJournalLog(path, nil)
		require.NoError(t, err)
		sent := RowState{rowID: rowID{Payment: payment}, Nonce: uint64(index + 1), Status: client.StatusUnknown, validUntil: 1}
		err = log.Append(&stateRecord{states: []RowState{sent}})
		require.NoError(t, errors.Join(err, log.Sync(), log.Close(), catalog.appendRun(runRecord{journalName: path})))
	}
	require.NoError(t, catalog.log.Close())
	for index, expected := range []error{ErrBatchConflict, nil} {
		journal, err := OpenJournal(diskstore.New(disk, "/state"), &File{Path: paths[index], Rows: []Row{{2, payment}}}, "payroll.csv")
		require.NoError(t, err)
		journal.states[0].Nonce = 2 // The import gives the shared key to the newer file.
		require.ErrorIs(t, journal.checkImportedNonces(), expected)
		require.NoError(t, journal.Close())
	}
}
