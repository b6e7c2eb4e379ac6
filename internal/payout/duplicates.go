package payout

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/protocol"
)

const (
	// duplicateWindow is the age up to which a payment has duplicates. It exceeds the interval of a monthly payout.
	duplicateWindow = 45 * 24 * time.Hour
	// maxReportedDuplicates bounds the rows that one error lists.
	maxReportedDuplicates = 5
)

// earlierPayment is a payment that has executed or can still execute.
type earlierPayment struct {
	Payment
	batchName string             // Empty if only the ledger records it.
	time      protocol.Timestamp // Set only then.
}

// duplicateFinder matches the unpaid rows of a journal with earlier payments.
type duplicateFinder struct {
	journal *Journal
	indexes []int // Of the unpaid rows.
	start   protocol.Timestamp
	// matches has every match key of those rows, with nil until an earlier payment has that key.
	matches map[Payment]*earlierPayment
	// isOwnKey has the open keys of those rows, which another host may have just used. It is built on first use.
	isOwnKey map[protocol.PaymentKey]bool
	// ownMatches has the paying rows of this batch by match key, if the file has gained rows.
	ownMatches map[Payment]*RowState
}

func newDuplicateFinder(journal *Journal, unpaidIndexes []int) *duplicateFinder {
	finder := &duplicateFinder{
		journal: journal, start: protocol.NewTimestamp(time.Now().Add(-duplicateWindow)), matches: map[Payment]*earlierPayment{},
	}
	for _, index := range unpaidIndexes {
		if journal.states[index].Status != client.StatusDebited {
			finder.indexes = append(finder.indexes, index)
			for _, key := range listMatchKeys(journal.states[index].Payment) {
				finder.matches[key] = nil
			}
		}
	}
	return finder
}

// searchJournals finds the payments of this host, those in flight included.
func (f *duplicateFinder) searchJournals() error {
	journal := f.journal
	if journal.isStarted() && slices.Contains(journal.isRecorded, false) {
		f.indexOwnPayments()
	}
	isUnpaidFingerprint := make(map[uint64]bool, len(f.matches))
	for key := range f.matches {
		isUnpaidFingerprint[computeFingerprint(key)] = true
	}
	for _, batchName := range journal.catalog.listBatchesSince(f.start) {
		if batchName == journal.batchName {
			continue
		}
		mayMatch, err := journal.catalog.hasAnyFingerprint(batchName, isUnpaidFingerprint)
		if mayMatch && err == nil {
			err = f.searchBatch(batchName)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (f *duplicateFinder) indexOwnPayments() {
	f.ownMatches = map[Payment]*RowState{}
	for index, isRecorded := range f.journal.isRecorded {
		if state := &f.journal.states[index]; isRecorded && state.mayHavePaid() {
			for _, key := range listMatchKeys(state.Payment) {
				f.ownMatches[key] = state
			}
		}
	}
}

func (f *duplicateFinder) resemblesUnpaidRow(payment Payment) bool {
	for _, key := range listMatchKeys(payment) {
		if _, isUnpaid := f.matches[key]; isUnpaid {
			return true
		}
	}
	return false
}

func (f *duplicateFinder) addEarlierPayment(earlier earlierPayment) {
	for _, key := range listMatchKeys(earlier.Payment) {
		if match, isUnpaid := f.matches[key]; isUnpaid && match == nil {
			f.matches[key] = new(earlier)
		}
	}
}

func (f *duplicateFinder) searchBatch(batchName string) error {
	sharesKeys := getKeyScope(batchName) == f.journal.keyScope
	mayHavePaid := map[rowID]bool{}
	log, err := f.journal.catalog.openJournalLog(batchName, func(state *RowState) {
		if f.resemblesUnpaidRow(state.Payment) && (!sharesKeys || !f.journal.isInFile(state.rowID)) {
			mayHavePaid[state.rowID] = state.mayHavePaid()
		}
	})
	if err != nil {
		return err
	}
	for id, isEarlierPayment := range mayHavePaid {
		if isEarlierPayment {
			f.addEarlierPayment(earlierPayment{Payment: id.Payment, batchName: batchName})
		}
	}
	return log.Close()
}

// addDebit considers an entry of the ledger, which also has the payments of other hosts and programs.
func (f *duplicateFinder) addDebit(debit *protocol.Receipt, payment Payment) {
	if debit.Time < f.start || !f.resemblesUnpaidRow(payment) {
		return
	}
	if f.isOwnKey == nil {
		f.isOwnKey = map[protocol.PaymentKey]bool{}
		for _, index := range f.indexes {
			key, _ := protocol.HashPaymentKey(debit.Account, f.journal.deriveOpenKey(index))
			f.isOwnKey[key] = true
		}
	}
	if !f.isOwnKey[debit.PaymentKey] {
		f.addEarlierPayment(earlierPayment{Payment: payment, time: debit.Time})
	}
}

// findEarlierPayment returns nil unless the row at index is a duplicate. Rows that a batch had from its start
// are never duplicates of each other.
func (f *duplicateFinder) findEarlierPayment(index int) *earlierPayment {
	for _, key := range listMatchKeys(f.journal.states[index].Payment) {
		if own := f.ownMatches[key]; own != nil && !f.journal.isRecorded[index] {
			return &earlierPayment{Payment: own.Payment, batchName: f.journal.batchName}
		}
		if match := f.matches[key]; match != nil {
			return match
		}
	}
	return nil
}

// describeDuplicates returns nil if there are none.
func (f *duplicateFinder) describeDuplicates(currency protocol.Currency) error {
	var examples strings.Builder
	var otherBatchName string
	duplicateCount := 0
	for _, index := range f.indexes {
		earlier := f.findEarlierPayment(index)
		if earlier == nil {
			continue
		}
		duplicateCount++
		if duplicateCount > maxReportedDuplicates {
			continue
		}
		source := "on the ledger at " + earlier.time.Time().Format(time.RFC3339)
		if earlier.batchName != "" {
			source = fmt.Sprintf("in batch %q", earlier.batchName)
		}
		if otherBatchName == "" && earlier.batchName != f.journal.batchName {
			otherBatchName = earlier.batchName
		}
		fmt.Fprintf(&examples, "line %d: a payment %s is %s\n", f.journal.File.Rows[index].Line, source, earlier.format(currency))
	}
	if duplicateCount == 0 {
		return nil
	}
	if otherBatchName != "" {
		fmt.Fprintf(&examples, "To continue that batch with this file, and skip what it has paid, pass --batch %q.\n", otherBatchName)
	}
	return fmt.Errorf(
		"recent payments resemble %d of the %d unpaid rows of %s, and this run paid nothing:\n%s"+
			"To pay those rows again, pass --allow-duplicates",
		duplicateCount, len(f.indexes), f.journal.File.Path, &examples,
	)
}
