package payout

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/nalora/nalora/internal/sdk/payout/journalstore"
)

// Journal is what one host knows about a batch. No payment depends on it: any copy is safe, and so is none.
type Journal struct {
	File          *File
	states        []RowState    // By row of File.
	rowIndexes    map[rowID]int // Into states.
	commitment    *commitment   // Nil until the ledger is known to have one.
	resumptionFee uint64        // Of the record with which this run has repeated the commitment.
	// isLegacyFile states that version 1 or 2 has run a file at the path of File, with all its rows.
	isLegacyFile bool
	// unsettledLegacyIndexes are those of the rows that its journal does not list as settled.
	unsettledLegacyIndexes []int

	batchName, journalName string
	absolutePath           string // Of File.
	catalog                *catalog
	log                    journalstore.Log
	changes                stateRecord // Not yet appended to log.
}

// OpenJournal returns the journal of the batch batchName in store, with the states of the rows of file. It writes nothing.
func OpenJournal(store journalstore.Store, file *File, batchName string) (*Journal, error) {
	if batchName == "" || len(batchName) > maxBatchNameBytes || strings.HasPrefix(batchName, opaqueNamePrefix) {
		return nil, fmt.Errorf("the batch name has %d bytes, expected 1 to %d that do not start with NUL",
			len(batchName), maxBatchNameBytes)
	}
	absolutePath, err := filepath.Abs(file.Path)
	if err != nil && store != journalstore.Discard { // Only the journals of earlier versions have paths as their names.
		return nil, err
	}
	catalog, err := openCatalog(store)
	if err != nil {
		return nil, err
	}
	j := &Journal{
		File: file, batchName: batchName, journalName: getJournalName(batchName), absolutePath: absolutePath, catalog: catalog,
		changes: stateRecord{hasKeys: true},
	}
	j.states, j.rowIndexes = buildPendingStates(file.Rows)
	if run, isFound := catalog.findLastRun(j.journalName, eventCommit); isFound {
		j.commitment, run.commitment.time = &run.commitment, run.time
	}
	if err = j.loadLegacyJournal(); err == nil {
		j.log, err = catalog.openJournalLog(j.journalName, func(state *RowState) {
			if index, isInFile := j.rowIndexes[state.rowID]; isInFile && state.Status != StatusPending {
				j.states[index] = *state
			}
			if j.commitment != nil && state.Time != 0 { // Version 3 stored the time of this host's first run, which can be much later.
				j.commitment.time = min(j.commitment.time, state.Time)
			}
		})
	}
	if err != nil {
		return nil, errors.Join(err, catalog.log.Close())
	}
	return j, nil
}

// buildPendingStates numbers the occurrences of identical rows.
func buildPendingStates(rows []Row) (states []RowState, rowIndexes map[rowID]int) {
	states, rowIndexes = make([]RowState, len(rows)), make(map[rowID]int, len(rows))
	repeatCounts := map[Payment]uint64{}
	for index, row := range rows {
		id := rowID{Payment: row.Payment}
		if _, isRepeat := rowIndexes[id]; isRepeat {
			repeatCounts[row.Payment]++
			id.occurrence = repeatCounts[row.Payment]
		}
		states[index], rowIndexes[id] = RowState{rowID: id, Status: StatusPending}, index
	}
	return states, rowIndexes
}

// isInFile reports whether File has the row id.
func (j *Journal) isInFile(id rowID) bool {
	_, isListed := j.rowIndexes[id]
	return isListed
}

func (j *Journal) hasSentRows() bool {
	return slices.ContainsFunc(j.states, func(state RowState) bool { return state.Status != StatusPending })
}

// hasSentPayments is hasSentRows without the rows that were withdrawn.
func (j *Journal) hasSentPayments() bool {
	return slices.ContainsFunc(j.states, func(state RowState) bool {
		return state.Status != StatusPending && state.Status != StatusWithdrawn
	})
}

// deriveOpenKey returns the key under which the row at index is paid next.
func (j *Journal) deriveOpenKey(index int) string {
	return j.states[index].deriveKey(j.batchName, j.states[index].getOpenAttempt())
}

// selectRows returns the indexes of the states that isSelected accepts.
func (j *Journal) selectRows(isSelected func(*RowState) bool) (indexes []int) {
	for index := range j.states {
		if isSelected(&j.states[index]) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// recordStart durably lists the run in the catalog. The first run that knows the batch's commitment also stores it, and indexes the rows.
func (j *Journal) recordStart() error {
	if _, isStored := j.catalog.findLastRun(j.journalName, eventCommit); !isStored {
		var fingerprints fingerprintRecord
		for index := range j.states {
			for _, key := range listMatchKeys(j.states[index].Payment) {
				fingerprints = append(fingerprints, computeFingerprint(key))
			}
		}
		err := j.catalog.appendFingerprints(j.journalName, fingerprints)
		if err == nil && j.commitment != nil {
			err = j.catalog.appendRun(runRecord{
				journalName: j.journalName, time: j.commitment.time, event: eventCommit, commitment: *j.commitment,
			})
		}
		if err != nil {
			return err
		}
	}
	return j.catalog.appendRun(runRecord{journalName: j.journalName, event: eventStart})
}

// RecordFinish notes that a run has reported every row as settled, so that no later run continues it.
func (j *Journal) RecordFinish() error {
	return errors.Join(j.syncRecords(), j.catalog.appendRun(runRecord{journalName: j.journalName, event: eventFinish}))
}

// isInterrupted reports whether this host's last run of the batch did not report success, and File was not written since.
func (j *Journal) isInterrupted() bool {
	last, isFound := j.catalog.findLastRun(j.journalName, eventStart, eventFinish)
	return isFound && last.event == eventStart && !j.File.ModificationTime.After(last.time.Time())
}

// saveState is durable after the next syncRecords.
func (j *Journal) saveState(index int) error {
	j.changes.states = append(j.changes.states, j.states[index])
	if len(j.changes.states) < maxRecordStates {
		return nil
	}
	return j.appendChanges()
}

func (j *Journal) appendChanges() (err error) {
	if len(j.changes.states) > 0 {
		err = j.log.Append(&j.changes)
		j.changes.states = j.changes.states[:0]
	}
	return err
}

func (j *Journal) syncRecords() error { return errors.Join(j.appendChanges(), j.log.Sync()) }

// Close syncs and releases the journal.
func (j *Journal) Close() error {
	return errors.Join(j.syncRecords(), j.log.Close(), j.catalog.log.Close())
}
