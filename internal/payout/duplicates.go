package payout

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/protocol"
)

const (
	// duplicateWindow is the age up to which a payment has duplicates. It exceeds the interval of a monthly payout.
	duplicateWindow = 45 * 24 * time.Hour
	// maxSearchedEntries bounds the account's newest entries that are read from the ledger.
	maxSearchedEntries = 100_000
	// maxReportedDuplicates bounds the rows that one error lists.
	maxReportedDuplicates = 5
)

var errSearchComplete = errors.New("every entry was searched")

// earlierPayment is a payment that has executed or can still execute.
type earlierPayment struct {
	Payment
	batchName string // Empty if only the ledger records it.
	nonce     uint64
}

// duplicateFinder matches the unpaid rows of a journal with earlier payments.
type duplicateFinder struct {
	journal *Journal
	indexes []int // Of the unpaid rows.
	start   protocol.Timestamp
	// matches has every match key of those rows, with nil until an earlier payment has that key.
	matches             map[Payment]*earlierPayment
	isUnpaidFingerprint map[uint64]bool // Of the keys of matches.
	// ownMatches has the paying rows of this batch by match key, if the file has gained rows.
	ownMatches map[Payment]*RowState
}

// CheckDuplicates refuses unpaid rows that resemble recent payments in the local journals. Run also searches the ledger.
func (j *Journal) CheckDuplicates(retriesRejected bool) error {
	finder, err := j.searchJournals(j.selectUnpaidRows(retriesRejected))
	if err != nil {
		return err
	}
	return finder.describeDuplicates()
}

func (j *Journal) searchJournals(unpaidIndexes []int) (*duplicateFinder, error) {
	finder := &duplicateFinder{
		journal: j, start: protocol.NewTimestamp(time.Now().Add(-duplicateWindow)),
		matches: map[Payment]*earlierPayment{}, isUnpaidFingerprint: map[uint64]bool{},
	}
	hasNewRows := false
	for _, index := range unpaidIndexes {
		if j.States[index].Status == client.StatusDebited {
			continue
		}
		finder.indexes = append(finder.indexes, index)
		hasNewRows = hasNewRows || !j.isRecorded[index]
		for _, key := range listMatchKeys(j.States[index].Payment) {
			finder.matches[key] = nil
			finder.isUnpaidFingerprint[computeFingerprint(key)] = true
		}
	}
	if len(finder.indexes) == 0 {
		return finder, nil
	}
	if hasNewRows {
		finder.indexOwnPayments()
	}
	for _, batchName := range j.catalog.listBatchesSince(finder.start) {
		if batchName == j.batchName {
			continue
		}
		if err := finder.searchBatch(batchName); err != nil {
			return nil, err
		}
	}
	return finder, nil
}

func (f *duplicateFinder) indexOwnPayments() {
	f.ownMatches = map[Payment]*RowState{}
	for index := range f.journal.States {
		if state := &f.journal.States[index]; !state.needsAssignment() {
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
	if mayMatch, err := f.journal.catalog.hasAnyFingerprint(batchName, f.isUnpaidFingerprint); !mayMatch || err != nil {
		return err
	}
	states := map[rowKey]RowState{}
	log, err := f.journal.catalog.openJournalLog(batchName, func(state *RowState) {
		if state.Status != StatusPending && f.resemblesUnpaidRow(state.Payment) {
			updatePayingStates(states, state)
		}
	})
	if err != nil {
		return err
	}
	for _, state := range states {
		f.addEarlierPayment(earlierPayment{Payment: state.Payment, batchName: batchName, nonce: state.Nonce})
	}
	return log.Close()
}

// searchLedger finds the payments that no local journal records: those of another machine or program, or of a lost
// state directory. entryCount is the account's.
func (f *duplicateFinder) searchLedger(ctx context.Context, payer Payer, entryCount uint64, onEntry func()) error {
	if entryCount == 0 || len(f.indexes) == 0 {
		return nil
	}
	isOwnNonce := map[uint64]bool{}
	for index := range f.journal.States {
		if state := &f.journal.States[index]; !state.needsAssignment() {
			isOwnNonce[state.Nonce] = true
		}
	}
	err := payer.FollowEntries(ctx, entryCount-min(entryCount, maxSearchedEntries), func(entry *protocol.Receipt) error {
		onEntry()
		isPayment := entry.Kind == protocol.ReceiptDebit && entry.Operation == protocol.KindTransfer
		if isPayment && entry.Time >= f.start && !isOwnNonce[entry.Nonce] {
			f.addEarlierPayment(earlierPayment{
				Payment: Payment{Recipient: entry.Counterparty, Amount: entry.Amount, Reference: string(entry.Reference)},
				nonce:   entry.Nonce,
			})
		}
		if entry.Sequence >= entryCount {
			return errSearchComplete
		}
		return nil
	})
	if errors.Is(err, errSearchComplete) {
		return nil
	}
	return err
}

// findEarlierPayment returns nil unless the row at index is a duplicate. Rows that a batch had from its start
// are never duplicates of each other.
func (f *duplicateFinder) findEarlierPayment(index int) *earlierPayment {
	for _, key := range listMatchKeys(f.journal.States[index].Payment) {
		if own := f.ownMatches[key]; own != nil && !f.journal.isRecorded[index] {
			return &earlierPayment{Payment: own.Payment, batchName: f.journal.batchName, nonce: own.Nonce}
		}
		if match := f.matches[key]; match != nil {
			return match
		}
	}
	return nil
}

// describeDuplicates returns nil if there are none.
func (f *duplicateFinder) describeDuplicates() error {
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
		source := "on the ledger"
		if earlier.batchName != "" {
			source = fmt.Sprintf("in batch %q", earlier.batchName)
		}
		if otherBatchName == "" && earlier.batchName != f.journal.batchName {
			otherBatchName = earlier.batchName
		}
		fmt.Fprintf(&examples, "line %d: nonce %d %s is %s\n", f.journal.File.Rows[index].Line, earlier.nonce, source, earlier.Payment)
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
