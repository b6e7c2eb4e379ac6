package payout

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/text/cases"
	"golang.org/x/text/language"
	"golang.org/x/text/unicode/norm"

	"github.com/nalora/nalora/protocol"
)

// maxWithdrawnAttempt bounds the attempts among which the cancellation of another batch's row is searched.
const maxWithdrawnAttempt = 64

// batchHistory is what the account's entries show about its batches, whose unpaid rows have no debits.
type batchHistory struct {
	account         protocol.Address
	commitments     map[protocol.PaymentKey]commitment
	isCancelled     map[protocol.PaymentKey]bool
	lastPaymentTime protocol.Timestamp
	// closings has the receipts of all keys by the batch ID that each would close. The search reads them before their commitments.
	closings map[[batchIDBytes / 2]byte]closing
	rows     rowLog

	cancellationSequences []uint64
}

func newBatchHistory() batchHistory {
	return batchHistory{
		commitments: map[protocol.PaymentKey]commitment{}, isCancelled: map[protocol.PaymentKey]bool{},
		closings: map[[batchIDBytes / 2]byte]closing{},
	}
}

func (h *batchHistory) addEntry(entry *protocol.Receipt) {
	if entry.PaymentKey.IsZero() {
		return
	}
	h.account, h.lastPaymentTime = entry.Account, max(h.lastPaymentTime, entry.Time)
	h.closings[[batchIDBytes / 2]byte(entry.PaymentKey[:])] = closing{entry.Sequence, entry.Kind == protocol.ReceiptDebit}
	switch {
	case entry.Kind == protocol.ReceiptCancelled:
		h.isCancelled[entry.PaymentKey] = true
		h.cancellationSequences = append(h.cancellationSequences, entry.Sequence)
	case entry.Counterparty == entry.Account && strings.HasPrefix(string(entry.Reference), commitmentPrefix):
		h.commitments[entry.PaymentKey] = *newCommitment(entry)
	default:
		h.rows.addReceipt(entry)
	}
}

func (h *batchHistory) hashKey(key string) protocol.PaymentKey {
	hash, _ := protocol.HashPaymentKey(h.account, key) // Derived keys have a valid length.
	return hash
}

// listEarlierBatches returns the commitments that precede that of the journal's batch, each with its batch's name if that is known.
func (f *duplicateFinder) listEarlierBatches() map[commitment]string {
	return f.listOtherBatches(func(_ commitment, isEarlier bool) bool { return isEarlier })
}

// listOtherBatches is listEarlierBatches for the commitments that isSelected accepts.
func (f *duplicateFinder) listOtherBatches(isSelected func(other commitment, isEarlier bool) bool) map[commitment]string {
	journal, history := f.journal, &f.batches
	ownKey := history.hashKey(deriveCommitmentKey(journal.batchName))
	own, isListed := history.commitments[ownKey]
	if !isListed && journal.commitment != nil {
		own, isListed = *journal.commitment, true
	}
	knownNames := listParentBatchNames(journal.batchName)
	for _, journalName := range journal.catalog.listJournalsSince(f.start) {
		knownNames = append(knownNames, getBatchName(journalName))
	}
	names, namesByID := map[protocol.PaymentKey]string{}, map[string]string{}
	for _, run := range journal.catalog.runs { // The first record of a batch can be outside the window.
		if id := run.commitment.getID(); id != "" {
			namesByID[id] = getBatchName(run.journalName)
		}
	}
	for _, name := range knownNames {
		key := history.hashKey(deriveCommitmentKey(name))
		names[key] = name
		if first := history.commitments[key]; first.reference != "" {
			namesByID[first.getDisplayedID()] = name // For the records of its resumptions.
		}
	}
	selected := map[commitment]string{}
	for key, other := range history.commitments {
		if key != ownKey && !other.isOfSameBatch(&own) && isSelected(other, !isListed || other.sequence < own.sequence) {
			selected[other] = cmp.Or(names[key], namesByID[other.getID()])
		}
	}
	return selected
}

// isRowWithdrawn reports whether the batch batchName has cancelled row.
func (h *batchHistory) isRowWithdrawn(batchName string, row rowID) bool {
	for attempt := range uint64(maxWithdrawnAttempt) {
		if h.isCancelled[h.hashKey(row.deriveKey(batchName, attempt))] {
			return true
		}
	}
	return false
}

// isWithdrawn reports whether the batch batchName, which has the rows of the file, has cancelled all of them.
func (f *duplicateFinder) isWithdrawn(batchName string) bool {
	return !slices.ContainsFunc(f.journal.states, func(state RowState) bool { return !f.batches.isRowWithdrawn(batchName, state.rowID) })
}

// describeEqualBatch fails if an earlier batch has the rows of the file, and can pay any of them.
func (f *duplicateFinder) describeEqualBatch() error {
	if f.journal.hasSentPayments() { // The batch was accepted before, so only payments can conflict with it.
		return nil
	}
	var first *commitment
	advice := "Run it again under its name to pay what it has left."
	for other, name := range f.listEarlierBatches() {
		if other.getRowsText() != f.rowsText || other.isTemporary() || (name != "" && f.isWithdrawn(name)) ||
			(first != nil && first.sequence < other.sequence) {
			continue
		}
		if first = &other; name != "" {
			advice = fmt.Sprintf("Pass --batch %q to pay what it has left.", name)
		}
	}
	if first == nil {
		return nil
	}
	return fmt.Errorf("%w all rows of %s, and this run paid nothing: a batch with those rows and another name started at %s.\n"+
		"%s To pay the rows again, pass --allow-duplicates",
		ErrDuplicates, f.journal.File.Path, first.time.Time().Format(time.RFC3339), advice)
}

// listNameVariants returns other spellings under which macOS and Windows open the file fileName.
func listNameVariants(fileName string) (variants []string) {
	extension := filepath.Ext(fileName)
	stem := norm.NFC.String(strings.TrimSuffix(fileName, extension))
	stems := []string{stem, strings.ToLower(stem), strings.ToUpper(stem), cases.Title(language.Und).String(stem)}
	if letters := []rune(strings.ToLower(stem)); len(letters) > 0 {
		stems = append(stems, strings.ToUpper(string(letters[:1]))+string(letters[1:]))
	}
	for _, stem := range stems {
		for _, name := range []string{stem + extension, stem + strings.ToLower(extension), stem + strings.ToUpper(extension)} {
			variants = append(variants, norm.NFC.String(name), norm.NFD.String(name))
		}
	}
	slices.Sort(variants)
	return slices.DeleteFunc(slices.Compact(variants), func(name string) bool { return name == fileName })
}

// checkNameVariants fails if an earlier batch has the rows of the file under another spelling of the file's name. That is no new
// batch, so AllowDuplicates does not apply to it.
func (r *runner) checkNameVariants(ctx context.Context) error {
	own := r.journal.commitment
	// The catalog has only batches that passed this check.
	if r.IsBatchExplicit || r.Withdraw || (own != nil && own.sequence == 0) || r.journal.hasSentPayments() {
		return nil
	}
	names := listNameVariants(r.journal.batchName)
	keys := make([]string, len(names))
	for index, name := range names {
		keys[index] = deriveCommitmentKey(name)
	}
	isUsed, err := r.listUsedKeys(ctx, keys)
	if err != nil {
		return err
	}
	for index, name := range names {
		if !isUsed[index] {
			continue
		}
		result, _ := r.payer.LookUpKey(ctx, keys[index]) // Without its receipt, the batch can have any rows.
		other := result.Receipt
		if other == nil || (newCommitment(other).getRowsText() == r.rowsText && (own == nil || other.Sequence < own.sequence)) {
			return fmt.Errorf("%w the rows of %s, and this run paid nothing: the batch %q has its name in another letter case or "+
				"Unicode form.\nTo continue that batch, pass --batch %[3]q. If this is another payout, pass --batch %q",
				ErrDuplicates, r.journal.File.Path, name, r.journal.batchName)
		}
	}
	return nil
}
