package payout

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/protocol"
)

const (
	// continuationWindow is how long a file's name is taken to mean the same payout.
	continuationWindow = 24 * time.Hour
	// maxSearchedEntries bounds the account's newest entries that are read from the ledger.
	maxSearchedEntries = 100_000
	// maxProbedAttempts bounds the attempts among which the key of an entry is searched.
	maxProbedAttempts = 4
	// runTimeMargin is how far a row of a run can lie outside the block times of the run's other rows.
	runTimeMargin = protocol.Timestamp(time.Second / time.Microsecond)
)

var errSearchComplete = errors.New("every entry was searched")

// checkBatch refuses a run whose keys may not mean what the user intends. entryCount is the account's.
func (r *runner) checkBatch(ctx context.Context, unpaidIndexes []int, isInterrupted bool, entryCount uint64) error {
	journal := r.journal
	r.watchdog.pause()
	removed := slices.Clone(journal.states[len(journal.File.Rows):])
	removed = slices.DeleteFunc(removed, func(state RowState) bool { return !state.mayHavePaid() })
	if len(removed) > 0 {
		return r.describeRemovedRows(removed)
	}
	if !r.IsBatchExplicit && !isInterrupted {
		if err := r.checkReusedFileName(); err != nil {
			return err
		}
	}
	finder := newDuplicateFinder(journal, unpaidIndexes)
	if len(finder.indexes) == 0 {
		return nil
	}
	if !r.AllowDuplicates {
		if err := finder.searchJournals(); err != nil {
			return err
		}
	}
	isRemovedRow := journal.newRemovedRowFilter()
	err := r.visitOtherDebits(ctx, entryCount, func(debit *protocol.Receipt, payment Payment) {
		if isRemovedRow(debit, payment) {
			removed = append(removed, RowState{rowID: rowID{Payment: payment}, Status: client.StatusDebited})
		}
		finder.addDebit(debit, payment)
	})
	switch {
	case err != nil:
		return fmt.Errorf("search the account's entries: %w", err)
	case len(removed) > 0:
		return r.describeRemovedRows(removed)
	case r.AllowDuplicates:
		return nil
	}
	return finder.describeDuplicates(r.Tariff.Currency)
}

// isInterrupted reports whether the file continues a run of this host that did not report success.
func (j *Journal) isInterrupted() bool {
	last, isStarted := j.catalog.findLastEvent(func(batchName string) bool { return batchName == j.batchName })
	isOpen := func(state RowState) bool { return state.Status != client.StatusSettled }
	if !isStarted || last.event == eventFinish || (last.event == eventStartWithoutKeys && !slices.ContainsFunc(j.states, isOpen)) {
		return false
	}
	return time.Since(last.time.Time()) < continuationWindow || j.File.ModificationTime.Before(last.time.Time())
}

// checkReusedFileName fails if the file may be a new payout whose rows would be skipped because of its name.
func (r *runner) checkReusedFileName() error {
	journal := r.journal
	summary := journal.Summarize()
	settledCount := summary.StatusCounts[client.StatusSettled]
	last, isNameKnown := journal.catalog.findLastEvent(func(batchName string) bool { return getKeyScope(batchName) == journal.keyScope })
	followsOtherPayout := isNameKnown && last.event != eventStart && (r.AllowDuplicates || !journal.isStarted())
	first, _ := journal.getSettlementPeriod()
	if settledCount == 0 || (settledCount < summary.RowCount && !followsOtherPayout && time.Since(first.Time()) < continuationWindow) {
		return nil
	}
	return fmt.Errorf("a file named %s had paid %d of these %d rows by %s, and this run paid nothing.\n"+
		"If this is a new payout, pass a new --batch name, and --allow-duplicates.\n"+
		"If it is that payout, pass --batch %q to skip those rows",
		journal.keyScope, settledCount, summary.RowCount, summary.LastSettledTime.Format(time.RFC3339), journal.batchName)
}

// isStarted reports whether an earlier run on this host began the batch.
func (j *Journal) isStarted() bool {
	_, isFound := j.catalog.findLastEvent(func(batchName string) bool { return batchName == j.batchName })
	return isFound
}

// getSettlementPeriod returns the block times of the file's first and last settled rows, or zeros.
func (j *Journal) getSettlementPeriod() (first, last protocol.Timestamp) {
	for _, state := range j.getFileStates() {
		if state.Status == client.StatusSettled {
			if last = max(last, state.Time); first == 0 || state.Time < first {
				first = state.Time
			}
		}
	}
	return first, last
}

// newRemovedRowFilter returns a test of whether a debit has paid a row of this batch that the file lacks. Payouts whose files
// have one name share their keys, so without the journal only debits from the time of the file's other rows count for them.
func (j *Journal) newRemovedRowFilter() func(debit *protocol.Receipt, payment Payment) bool {
	start, end := protocol.Timestamp(0), protocol.Timestamp(math.MaxInt64)
	if j.keyScope != j.batchName {
		if start, end = j.getSettlementPeriod(); j.isStarted() || end == 0 {
			return func(*protocol.Receipt, Payment) bool { return false }
		}
		start, end = start-runTimeMargin, end+runTimeMargin
	}
	return func(debit *protocol.Receipt, payment Payment) bool {
		if debit.PaymentKey.IsZero() || debit.Time < start || debit.Time > end {
			return false
		}
		id := rowID{Payment: payment}
		if j.isInFile(id) {
			id.occurrence = j.repeatCounts[payment] + 1
		}
		for attempt := range uint64(maxProbedAttempts) {
			if key, _ := protocol.HashPaymentKey(debit.Account, id.deriveKey(j.keyScope, attempt)); key == debit.PaymentKey {
				return true
			}
		}
		return false
	}
}

// visitOtherDebits calls visitDebit for the transfers among the account's newest entries, except those of the file's rows.
func (r *runner) visitOtherDebits(ctx context.Context, entryCount uint64, visitDebit func(*protocol.Receipt, Payment)) error {
	if entryCount == 0 {
		return nil
	}
	isOwnNonce := map[uint64]bool{}
	for _, state := range r.journal.getFileStates() {
		if state.mayHavePaid() {
			isOwnNonce[state.Nonce] = true
		}
	}
	r.watchdog.reset()
	err := r.payer.FollowEntries(ctx, entryCount-min(entryCount, maxSearchedEntries), func(entry *protocol.Receipt) error {
		r.watchdog.reset()
		if entry.Kind == protocol.ReceiptDebit && entry.Operation == protocol.KindTransfer && !isOwnNonce[entry.Nonce] {
			visitDebit(entry, Payment{Recipient: entry.Counterparty, Amount: entry.Amount, Reference: string(entry.Reference)})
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

func (r *runner) describeRemovedRows(states []RowState) error {
	return fmt.Errorf("%s lacks or changes %d of the rows that batch %q has sent, such as %s (%s), and this run paid nothing.\n"+
		"To continue that batch, restore those rows. To start another payout, pass a new --batch name",
		r.journal.File.Path, len(states), r.journal.batchName, states[0].format(r.Tariff.Currency), states[0].Status)
}
