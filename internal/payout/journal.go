package payout

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nalora/nalora/internal/store"
)

// Journal is what one host knows about a batch. No payment depends on it: any copy is safe, and so is none.
// The caller must exclude other processes from its directory.
type Journal struct {
	File *File
	// states has the rows of File in order, and after them the rows that the batch has sent and File lacks.
	states     []RowState
	rowIndexes map[rowID]int // Into states.
	// repeatCounts has the number of occurrences after the first, for the payments that File repeats.
	repeatCounts map[Payment]uint64

	batchName, keyScope string
	catalog             *catalog
	log                 *store.Segments
	changes             stateRecord // Not yet appended to log.
	isRecorded          []bool      // By row of File: whether an earlier run had that row.
}

// OpenJournal returns the journal of the batch batchName in directory, with the states of the rows of file. It writes nothing.
func OpenJournal(fileSystem vfs.FS, directory string, file *File, batchName string) (*Journal, error) {
	if batchName == "" || len(batchName) > maxBatchNameBytes {
		return nil, fmt.Errorf("the batch name has %d bytes, expected 1 to %d", len(batchName), maxBatchNameBytes)
	}
	catalog, err := openCatalog(fileSystem, directory)
	if err != nil {
		return nil, err
	}
	j := &Journal{
		File: file, batchName: batchName, keyScope: getKeyScope(batchName), catalog: catalog,
		changes: stateRecord{hasKeys: true}, isRecorded: make([]bool, len(file.Rows)),
	}
	j.initializeStates()
	j.log, err = catalog.openJournalLog(batchName, func(state *RowState) {
		if index, isListed := j.rowIndexes[state.rowID]; isListed {
			j.states[index] = *state
			if index < len(file.Rows) {
				j.isRecorded[index] = true
			}
		} else if state.Status != StatusPending {
			j.rowIndexes[state.rowID], j.states = len(j.states), append(j.states, *state)
		}
	})
	if err != nil {
		return nil, errors.Join(err, catalog.log.Close())
	}
	return j, nil
}

// initializeStates makes every row of the file pending.
func (j *Journal) initializeStates() {
	j.states = make([]RowState, len(j.File.Rows))
	j.rowIndexes, j.repeatCounts = make(map[rowID]int, len(j.states)), map[Payment]uint64{}
	for index, row := range j.File.Rows {
		id := rowID{Payment: row.Payment}
		if _, isRepeat := j.rowIndexes[id]; isRepeat {
			j.repeatCounts[row.Payment]++
			id.occurrence = j.repeatCounts[row.Payment]
		}
		j.states[index], j.rowIndexes[id] = RowState{rowID: id, Status: StatusPending}, index
	}
}

// getFileStates returns the states of the rows of File.
func (j *Journal) getFileStates() []RowState { return j.states[:len(j.File.Rows)] }

// isInFile reports whether File has the row id.
func (j *Journal) isInFile(id rowID) bool {
	index, isListed := j.rowIndexes[id]
	return isListed && index < len(j.File.Rows)
}

// deriveOpenKey returns the key under which the row at index is paid next.
func (j *Journal) deriveOpenKey(index int) string {
	return j.states[index].deriveKey(j.keyScope, j.states[index].getOpenAttempt())
}

func selectRows(states []RowState, isSelected func(*RowState) bool) (indexes []int) {
	for index := range states {
		if isSelected(&states[index]) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// recordStart durably lists the run in the catalog, and adds the file's new rows to the index and then to the journal.
// It also saves the states at changedIndexes.
func (j *Journal) recordStart(changedIndexes map[int]bool) error {
	var fingerprints fingerprintRecord
	for index, isRecorded := range j.isRecorded {
		if !isRecorded {
			for _, key := range listMatchKeys(j.states[index].Payment) {
				fingerprints = append(fingerprints, computeFingerprint(key))
			}
		}
	}
	err := errors.Join(j.catalog.appendEvent(j.batchName, eventStart), j.catalog.appendFingerprints(j.batchName, fingerprints))
	for index := 0; index < len(j.states) && err == nil; index++ {
		if changedIndexes[index] || (index < len(j.isRecorded) && !j.isRecorded[index]) {
			err = j.saveState(index)
		}
	}
	return errors.Join(err, j.syncRecords())
}

// RecordFinish notes that a run has reported every row as settled, so that no later run continues it.
func (j *Journal) RecordFinish() error {
	return errors.Join(j.syncRecords(), j.catalog.appendEvent(j.batchName, eventFinish))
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
		_, err = j.log.Append(&j.changes)
		j.changes.states = j.changes.states[:0]
	}
	return err
}

func (j *Journal) syncRecords() error { return errors.Join(j.appendChanges(), j.log.Sync()) }

// Close syncs and releases the journal.
func (j *Journal) Close() error {
	return errors.Join(j.syncRecords(), j.log.Close(), j.catalog.log.Close())
}
