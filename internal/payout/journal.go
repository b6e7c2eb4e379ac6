package payout

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/store"
)

// Journal is the durable state of one batch. The caller must exclude other processes from its directory.
type Journal struct {
	File   *File
	States []RowState // By row of File.

	batchName  string
	catalog    *catalog
	log        *store.Segments
	changes    stateRecord // Not yet appended to log.
	isRecorded []bool      // By row of File: whether an earlier run had that row.
	isStarted  bool
}

// OpenJournal returns the journal of the batch batchName in directory, with the states of the rows of
// file. It writes nothing. It refuses a file that lacks a row which the batch has paid or may still pay,
// because an edited copy of that row would be paid as well.
func OpenJournal(fileSystem vfs.FS, directory string, file *File, batchName string) (*Journal, error) {
	if batchName == "" || len(batchName) > maxBatchNameBytes {
		return nil, fmt.Errorf("the batch name has %d bytes, expected 1 to %d", len(batchName), maxBatchNameBytes)
	}
	catalog, err := openCatalog(fileSystem, directory)
	if err != nil {
		return nil, err
	}
	journal := &Journal{File: file, batchName: batchName, catalog: catalog, isRecorded: make([]bool, len(file.Rows))}
	rowIndexes := journal.initializeStates()
	removedStates := map[rowKey]RowState{}
	journal.log, err = catalog.openJournalLog(batchName, func(state *RowState) {
		journal.isStarted = true
		if index, isInFile := rowIndexes[state.rowKey]; isInFile {
			journal.States[index], journal.isRecorded[index] = *state, true
		} else {
			updatePayingStates(removedStates, state)
		}
	})
	if err != nil {
		return nil, errors.Join(err, catalog.log.Close())
	}
	if len(removedStates) > 0 {
		return nil, errors.Join(journal.describeRemovedRows(removedStates), journal.Close())
	}
	return journal, nil
}

// initializeStates makes every row pending, and returns the index of each.
func (j *Journal) initializeStates() map[rowKey]int {
	j.States = make([]RowState, len(j.File.Rows))
	rowIndexes := make(map[rowKey]int, len(j.States))
	repeatCounts := map[Payment]uint64{}
	for index, row := range j.File.Rows {
		key := rowKey{Payment: row.Payment}
		if _, isRepeat := rowIndexes[key]; isRepeat {
			repeatCounts[row.Payment]++
			key.occurrence = repeatCounts[row.Payment]
		}
		j.States[index], rowIndexes[key] = RowState{rowKey: key, Status: StatusPending}, index
	}
	return rowIndexes
}

// updatePayingStates keeps in states only the rows whose newest state has paid or can still pay.
func updatePayingStates(states map[rowKey]RowState, newest *RowState) {
	if newest.needsAssignment() {
		delete(states, newest.rowKey)
	} else {
		states[newest.rowKey] = *newest
	}
}

func (j *Journal) describeRemovedRows(states map[rowKey]RowState) error {
	var first RowState
	for _, state := range states {
		if first.Nonce == 0 || state.Nonce < first.Nonce {
			first = state
		}
	}
	return fmt.Errorf("%s lacks or changes %d of the rows that batch %q has sent, such as %s (%s), and this run paid nothing.\n"+
		"To continue that batch, restore those rows. To start another payout, pass a new --batch name",
		j.File.Path, len(states), j.batchName, first.Payment, first.Status)
}

// IsStarted reports whether an earlier run began this batch.
func (j *Journal) IsStarted() bool { return j.isStarted }

func (j *Journal) selectRows(isSelected func(client.Status) bool) (indexes []int) {
	for index := range j.States {
		if isSelected(j.States[index].Status) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// selectUnpaidRows returns the indexes of the rows that a run sends.
func (j *Journal) selectUnpaidRows(retriesRejected bool) []int {
	return j.selectRows(func(status client.Status) bool {
		return status != client.StatusSettled && (status != client.StatusRejected || retriesRejected)
	})
}

// recordRun durably lists the batch in the catalog, and adds the file's new rows to the index and then to the journal.
func (j *Journal) recordRun() error {
	var newIndexes []int
	var fingerprints fingerprintRecord
	for index, isRecorded := range j.isRecorded {
		if !isRecorded {
			newIndexes = append(newIndexes, index)
			for _, key := range listMatchKeys(j.States[index].Payment) {
				fingerprints = append(fingerprints, computeFingerprint(key))
			}
		}
	}
	if err := errors.Join(j.catalog.appendRun(j.batchName), j.catalog.appendFingerprints(j.batchName, fingerprints)); err != nil {
		return err
	}
	for _, index := range newIndexes {
		if err := j.setState(index, j.States[index]); err != nil {
			return err
		}
	}
	return j.syncRecords()
}

// setState is durable after the next syncRecords.
func (j *Journal) setState(index int, state RowState) error {
	j.States[index] = state
	j.changes = append(j.changes, state)
	if len(j.changes) < maxRecordStates {
		return nil
	}
	return j.appendChanges()
}

func (j *Journal) appendChanges() (err error) {
	if len(j.changes) > 0 {
		_, err = j.log.Append(&j.changes)
		j.changes = j.changes[:0]
	}
	return err
}

func (j *Journal) syncRecords() error { return errors.Join(j.appendChanges(), j.log.Sync()) }

// Close syncs and releases the journal.
func (j *Journal) Close() error {
	return errors.Join(j.syncRecords(), j.log.Close(), j.catalog.log.Close())
}
