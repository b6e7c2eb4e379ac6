package payout

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"sort"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/protocol"
)

// Versions 1 and 2 wrote no commitments. This file decides whether a name without one has paid other rows than those of the file.

// maxProbedAttempts bounds the attempts among which the key of an entry is searched.
const maxProbedAttempts = 4

// loadLegacyJournal reads the journal that versions 1 and 2 named after the path of a file without --batch.
func (j *Journal) loadLegacyJournal() error {
	if _, isFound := j.catalog.findLastRun(j.absolutePath, eventStartWithoutKeys, eventStart); !isFound ||
		getBatchName(j.absolutePath) != j.batchName {
		return nil
	}
	isListed := make([]bool, len(j.states))
	log, err := j.catalog.openJournalLog(j.absolutePath, func(state *RowState) {
		if index, isInFile := j.rowIndexes[state.rowID]; isInFile {
			j.states[index], isListed[index] = *state, true
		}
	})
	if err != nil {
		return err
	}
	j.isLegacyFile = !slices.Contains(isListed, false)
	j.unsettledLegacyIndexes = j.selectRows(func(state *RowState) bool { return state.Status != client.StatusSettled })
	return log.Close()
}

// checkImportedNonces fails if a row has the result of an equal row of another file. In version 1, files in different directories
// were separate batches, and their import gives each key to only one of them.
func (j *Journal) checkImportedNonces() error {
	if !j.isLegacyFile {
		return nil
	}
	lines := map[uint64]int{} // By nonce.
	for _, index := range j.unsettledLegacyIndexes {
		lines[j.states[index].Nonce] = j.File.Rows[index].Line
	}
	for _, name := range j.catalog.listJournalsSince(0) {
		if getBatchName(name) != j.batchName || name == j.absolutePath {
			continue
		}
		line := 0
		log, err := j.catalog.openJournalLog(name, func(other *RowState) {
			if other.validUntil != 0 && other.Nonce != 0 { // Version 1 has signed it.
				line = cmp.Or(line, lines[other.Nonce])
			}
		})
		if err == nil {
			err = log.Close()
		}
		if err == nil && line > 0 {
			err = fmt.Errorf("%w: version 1 ran %s and %s separately, but they now share the name %q, and the payment for line %d is "+
				"that of the latter. This run paid nothing.\nLook up the file's own payments with 'nalora statement', and "+
				"pay its unpaid rows under a new --batch name", ErrBatchConflict, j.absolutePath, name, j.batchName, line)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// legacyCheck searches the payments under one batch name for a row that forbids paying the file.
type legacyCheck struct {
	*runner
	batchName   string
	conflicting *Payment
}

// startLegacyCheck fails if a journal or a key shows that an earlier version has sent a row under another key than the file gives it.
// It returns nil if the account's entries need no search.
func (r *runner) startLegacyCheck(ctx context.Context) (*legacyCheck, error) {
	// An absolute path meant its last element, so any payment under that name can be of this batch.
	check := &legacyCheck{runner: r, batchName: getBatchName(r.journal.batchName)}
	if err := check.searchJournals(); err != nil || check.conflicting != nil || r.journal.isLegacyFile {
		return nil, cmp.Or(err, check.describeConflict())
	}
	err := check.searchKeys(ctx)
	return check, cmp.Or(err, check.describeConflict())
}

// isOwnRow reports whether the row id under c.batchName has the key of a row of the file.
func (c *legacyCheck) isOwnRow(id rowID) bool {
	return c.batchName == c.journal.batchName && c.journal.isInFile(id)
}

// searchJournals finds the rows that this host has sent, those in flight included.
func (c *legacyCheck) searchJournals() error {
	journal := c.journal
	for _, journalName := range journal.catalog.listJournalsSince(0) {
		// Earlier versions let files in different directories share a name, so a file that has run matches only its own journal.
		if getBatchName(journalName) != c.batchName || (journal.isLegacyFile && journalName != journal.absolutePath) {
			continue
		}
		mayHavePaid := map[rowID]bool{}
		log, err := journal.catalog.openJournalLog(journalName, func(state *RowState) {
			if !c.isOwnRow(state.rowID) {
				mayHavePaid[state.rowID] = state.mayHavePaid()
			}
		})
		if err == nil {
			err = log.Close()
		}
		if err != nil {
			return err
		}
		for id, isConflicting := range mayHavePaid {
			if isConflicting {
				c.conflicting = &id.Payment
				return nil
			}
		}
	}
	return nil
}

// searchKeys probes the keys of the file's rows with and without their references, because earlier versions recognized fewer headings.
// Keys outlive receipts, so this works at any age.
func (c *legacyCheck) searchKeys(ctx context.Context) error {
	rows := slices.Clone(c.journal.File.Rows)
	for index := range rows {
		rows[index].Reference = ""
	}
	statesWithoutReferences, _ := buildPendingStates(rows)
	for _, states := range [][]RowState{c.journal.states, statesWithoutReferences} {
		var payments []*Payment
		var keys []string
		for index := range states {
			if state := &states[index]; !c.isOwnRow(state.rowID) {
				payments, keys = append(payments, &state.Payment), append(keys, state.deriveKey(c.batchName, 0))
			}
		}
		isUsed, err := c.listUsedKeys(ctx, keys)
		if err != nil {
			return err
		}
		if index := slices.Index(isUsed, true); index >= 0 {
			c.conflicting = payments[index]
			return nil
		}
	}
	return nil
}

// addEntry tests whether entry has the key of a row that the file lacks. An import stands for a payment of version 1.
func (c *legacyCheck) addEntry(entry *protocol.Receipt) {
	mayHavePaid := entry.Kind == protocol.ReceiptDebit || entry.Kind == protocol.ReceiptImported
	if c.conflicting != nil || entry.PaymentKey.IsZero() || !mayHavePaid {
		return
	}
	id := rowID{Payment: getPayment(entry)}
	if c.isOwnRow(id) {
		id.occurrence = c.countOccurrences(id.Payment)
	}
	for attempt := range uint64(maxProbedAttempts) {
		if key, _ := protocol.HashPaymentKey(entry.Account, id.deriveKey(c.batchName, attempt)); key == entry.PaymentKey {
			c.conflicting = &id.Payment
		}
	}
}

func (c *legacyCheck) countOccurrences(payment Payment) uint64 {
	return uint64(sort.Search(len(c.journal.states), func(occurrence int) bool {
		return !c.journal.isInFile(rowID{payment, uint64(occurrence)})
	}))
}

// describeConflict returns nil unless a conflicting row was found.
func (c *legacyCheck) describeConflict() error {
	if c.conflicting == nil {
		return nil
	}
	payment, journal := c.conflicting.format(c.Tariff.Currency), c.journal
	if filepath.IsAbs(journal.batchName) {
		return fmt.Errorf("%w: earlier versions shortened the name %q to %q, which has sent %s, and this run paid nothing.\n"+
			"To continue that batch, pass --batch %q. For a new payout, pass a --batch name that is not an absolute path",
			ErrBatchConflict, journal.batchName, c.batchName, payment, c.batchName)
	}
	return fmt.Errorf("%w: under the name %q an earlier version has sent %s, which %s lacks, and this run paid nothing.\n"+
		"If this is a new payout, pass a new --batch name. To continue that batch, restore its rows; "+
		"if they were paid without their references, pass --reference-column none",
		ErrBatchConflict, journal.batchName, payment, journal.File.Path)
}
