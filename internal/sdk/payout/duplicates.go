package payout

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/sdk/iso20022"
	"github.com/nalora/nalora/protocol"
)

const (
	// DefaultDuplicateWindow is the age up to which a payment has duplicates. It exceeds the interval of a monthly payout.
	DefaultDuplicateWindow = 45 * 24 * time.Hour
	// maxReportedDuplicates bounds the rows that one error lists.
	maxReportedDuplicates = 5
)

// ErrDuplicates means that another batch has paid rows of the file, or can still pay them.
var ErrDuplicates = errors.New("recent payments resemble")

// earlierPayment is a payment that has executed or can still execute.
type earlierPayment struct {
	Payment
	batchName string             // Empty if only the ledger records it.
	time      protocol.Timestamp // Set only then.
}

// duplicateFinder matches the unpaid rows of a journal with earlier payments.
type duplicateFinder struct {
	journal   *Journal
	indexes   []int // Of the unpaid rows.
	start     protocol.Timestamp
	rowsText  string // Of a commitment to the file's rows.
	isResumed bool   // The batch had its commitment before this run.
	// hasOpenRecords states that the closing key of the batch is unused, so that other batches still wait for its repeated records.
	hasOpenRecords bool
	batches        batchHistory
	rejections     []rejection // Those that resemble an unpaid row.
	// isDisjoint has the names of this host's batches of which no row resembles an unpaid row.
	isDisjoint map[string]bool
	// sharedFingerprints has, for each of this host's batches with a commitment, those of the unpaid rows that it has not withdrawn.
	sharedFingerprints map[string]map[uint64]bool
	// rowsInFlight has, by batch name, those rows of this host's journals that the account's entries may show as withdrawn.
	rowsInFlight map[string][]rowID
	// matches has every match key of those rows, with nil until an earlier payment has that key.
	matches  map[Payment]*earlierPayment
	variants referenceVariants
	// isOwnKey has the keys of the batch's rows up to their next attempts, which another host may have just used. It is built on first use.
	isOwnKey map[protocol.PaymentKey]bool
	// isOwnNonce has the nonces under which version 1 sent the batch's rows. Their debits have no key.
	isOwnNonce map[uint64]bool
}

func newDuplicateFinder(journal *Journal, unpaidIndexes []int, start protocol.Timestamp, rowsText string) *duplicateFinder {
	finder := &duplicateFinder{
		journal: journal, indexes: unpaidIndexes, start: start, rowsText: rowsText,
		isResumed: journal.commitment != nil, batches: newBatchHistory(), isDisjoint: map[string]bool{},
		matches: map[Payment]*earlierPayment{}, rowsInFlight: map[string][]rowID{},
		sharedFingerprints: map[string]map[uint64]bool{},
		variants: referenceVariants{
			references: map[Payment][]string{}, dates: map[Payment]map[string]string{}, misreadings: map[Payment]map[string]string{},
		},
	}
	for _, index := range unpaidIndexes {
		for _, key := range listMatchKeys(journal.states[index].Payment) {
			finder.matches[key] = nil
		}
		// No spreadsheet has formatted a message's reference, so it has no other form.
		row := journal.states[index]
		hasEndToEndID := journal.File.Message != nil && iso20022.RemoveRemittance(row.Reference) != ""
		if strings.ContainsAny(row.Reference, "0123456789") && !hasEndToEndID {
			key := Payment{Recipient: row.Recipient, Amount: row.Amount}
			finder.variants.references[key] = append(finder.variants.references[key], row.Reference)
		}
	}
	return finder
}

// searchJournals finds the payments of this host's other batches, those in flight included.
func (f *duplicateFinder) searchJournals() error {
	journal := f.journal
	isUnpaidFingerprint := make(map[uint64]bool, len(f.matches))
	for key := range f.matches {
		isUnpaidFingerprint[computeFingerprint(key)] = true
	}
	for _, journalName := range journal.catalog.listJournalsSince(f.start) {
		if getBatchName(journalName) == journal.batchName {
			continue
		}
		shared, err := journal.catalog.selectFingerprints(journalName, isUnpaidFingerprint)
		mayMatch := len(shared) > 0
		if _, isIndexed := journal.catalog.findLastRun(journalName, eventCommit); isIndexed {
			f.isDisjoint[getBatchName(journalName)] = !mayMatch
			f.sharedFingerprints[getBatchName(journalName)] = shared
		}
		if mayMatch && err == nil {
			err = f.searchJournal(journalName)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (f *duplicateFinder) resemblesUnpaidRow(payment Payment) bool {
	for _, key := range listMatchKeys(payment) {
		if _, isUnpaid := f.matches[key]; isUnpaid {
			return true
		}
	}
	return false
}

// addEarlierPayment makes earlier the match of the rows that resemble intended.
func (f *duplicateFinder) addEarlierPayment(intended Payment, earlier earlierPayment) {
	for _, key := range listMatchKeys(intended) {
		if match, isUnpaid := f.matches[key]; isUnpaid && match == nil {
			f.matches[key] = new(earlier)
		}
	}
}

func (f *duplicateFinder) searchJournal(journalName string) error {
	mayHavePaid, isInFlight, batchName := map[rowID]bool{}, map[rowID]bool{}, getBatchName(journalName)
	log, err := f.journal.catalog.openJournalLog(journalName, func(state *RowState) {
		if f.resemblesUnpaidRow(state.Payment) {
			mayHavePaid[state.rowID] = state.mayHavePaid() && (state.Time == 0 || state.Time >= f.start)
			lacksReceipt := state.Status == client.StatusUnknown || state.Status == client.StatusRefused
			isInFlight[state.rowID] = lacksReceipt && state.validUntil == 0 // Version 1 signed no key.
			if state.Status == StatusWithdrawn {
				f.recordWithdrawal(batchName, state.Payment)
			}
		}
	})
	if err != nil {
		return err
	}
	for id, isEarlierPayment := range mayHavePaid {
		if isEarlierPayment && isInFlight[id] {
			f.rowsInFlight[batchName] = append(f.rowsInFlight[batchName], id)
		} else if isEarlierPayment {
			f.addEarlierPayment(id.Payment, earlierPayment{Payment: id.Payment, batchName: batchName})
		}
	}
	return log.Close()
}

func (f *duplicateFinder) recordWithdrawal(batchName string, row Payment) {
	for _, key := range listMatchKeys(row) {
		delete(f.sharedFingerprints[batchName], computeFingerprint(key))
	}
}

// matchRowsInFlight counts the rows in flight as payments, unless the entries read so far have their cancellations.
func (f *duplicateFinder) matchRowsInFlight() {
	for batchName, ids := range f.rowsInFlight {
		for _, id := range ids {
			if f.batches.isRowWithdrawn(batchName, id) {
				f.recordWithdrawal(batchName, id.Payment)
			} else {
				f.addEarlierPayment(id.Payment, earlierPayment{Payment: id.Payment, batchName: batchName})
			}
		}
	}
	clear(f.rowsInFlight)
}

// addEntry considers an entry of the ledger, which also has the payments of other hosts and programs.
func (f *duplicateFinder) addEntry(debit *protocol.Receipt) {
	if debit.Time < f.start {
		return
	}
	f.batches.addEntry(debit)
	if debit.Kind == protocol.ReceiptRejected && debit.Operation == protocol.KindTransfer && f.resemblesUnpaidRow(getPayment(debit)) {
		f.rejections = append(f.rejections, rejection{getPayment(debit), debit.PaymentKey, debit.Sequence})
	}
	if debit.Kind != protocol.ReceiptDebit || debit.Operation != protocol.KindTransfer {
		return
	}
	payment := getPayment(debit)
	isMatch := f.resemblesUnpaidRow(payment)
	if !isMatch && f.variants.references[Payment{Recipient: payment.Recipient, Amount: payment.Amount}] == nil {
		return
	}
	if f.isOwnKey == nil {
		f.isOwnKey = map[protocol.PaymentKey]bool{}
		f.isOwnNonce = map[uint64]bool{}
		for _, state := range f.journal.states {
			for attempt := range state.getOpenAttempt() + 2 {
				key, _ := protocol.HashPaymentKey(debit.Account, state.deriveKey(f.journal.batchName, attempt))
				f.isOwnKey[key] = true
			}
			if state.Nonce != 0 && state.Nonce <= protocol.KeyedNonceBase && state.mayHavePaid() {
				f.isOwnNonce[state.Nonce] = true
			}
		}
	}
	switch earlier := (earlierPayment{Payment: payment, time: debit.Time}); {
	case f.isOwnKey[debit.PaymentKey] || f.isOwnNonce[debit.Nonce]:
	case isMatch:
		f.addEarlierPayment(payment, earlier)
	default: // Its batch is known only after all entries are read.
		f.variants.debits = append(f.variants.debits, sequencedPayment{earlier, debit.Sequence})
	}
}

// findEarlierPayment returns nil unless the row at index is a duplicate. The rows of one batch are never duplicates of each other.
func (f *duplicateFinder) findEarlierPayment(index int) *earlierPayment {
	for _, key := range listMatchKeys(f.journal.states[index].Payment) {
		if match := f.matches[key]; match != nil {
			return match
		}
	}
	return nil
}

// describeDuplicates returns nil if there are none.
func (f *duplicateFinder) describeDuplicates(currency protocol.Currency) error {
	f.matchRowsInFlight()
	f.matchVariants()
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
		otherBatchName = cmp.Or(otherBatchName, earlier.batchName)
		fmt.Fprintf(&examples, "line %d: a payment %s is %s\n", f.journal.File.Rows[index].Line, source, earlier.format(currency))
	}
	if duplicateCount == 0 {
		return f.describeEqualBatch()
	}
	if otherBatchName != "" && f.journal.File.Message == nil { // A message takes no --batch.
		fmt.Fprintf(&examples, "If this file has the rows of that batch, pass --batch %q to skip what it has paid.\n", otherBatchName)
	}
	return fmt.Errorf(
		"%w %d of the %d unpaid rows of %s, and this run paid nothing:\n%s"+
			"For a recurring payout, pass a --duplicate-days below its interval. To pay those rows again, pass --allow-duplicates",
		ErrDuplicates, duplicateCount, len(f.indexes), f.journal.File.Path, &examples,
	)
}
