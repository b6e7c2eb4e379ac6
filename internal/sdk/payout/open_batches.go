package payout

import (
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nalora/nalora/protocol"
)

// maxRejectedOccurrence bounds the identical rows among which that of a rejection is searched.
const maxRejectedOccurrence = 64

// ErrOpenBatch means that another batch can still pay rows, which may be those of the file.
var ErrOpenBatch = errors.New("another batch may still pay rows")

// closing is the receipt of a batch's closing key.
type closing struct {
	sequence uint64
	isDebit  bool
}

// rejection is a rejected transfer. If it is a row of a batch, that batch can pay it with Options.RetryRejected.
type rejection struct {
	Payment
	key      protocol.PaymentKey
	sequence uint64
}

// openBatch is another batch that may still pay a row of the file.
type openBatch struct {
	commitment
	name       string // Empty if it is unknown.
	isFinished bool   // Each of its rows has a receipt, and one that the ledger has rejected resembles a row of the file.
}

// ValidateBatchID fails unless id has the form of a batch's ID.
func ValidateBatchID(id string) error {
	if decoded, err := hex.DecodeString(id); err != nil || len(id) != batchIDBytes || hex.EncodeToString(decoded) != id {
		return fmt.Errorf("the batch ID is %.40q, expected %d hexadecimal digits in lower case", id, batchIDBytes)
	}
	return nil
}

// findClosing returns the zero value while batch is unfinished. Its ID must be valid or empty.
func (h *batchHistory) findClosing(batch *commitment) closing {
	if batch.getID() == "" {
		return h.rows.findClosing(batch)
	}
	var id [batchIDBytes / 2]byte
	_, _ = hex.Decode(id[:], []byte(batch.getID()))
	return h.closings[id]
}

// isRedundantCopy reports whether an earlier batch has the rows of batch, and already refuses the file if that shares one of them. Such
// a copy is usually refused and so never finishes, but with Options.AllowDuplicates it pays.
func (f *duplicateFinder) isRedundantCopy(batch *commitment, ignoredIDs []string) bool {
	for _, first := range f.batches.commitments {
		if first.sequence >= batch.sequence || first.getRowsText() != batch.getRowsText() || first.isOfSameBatch(batch) ||
			ValidateBatchID(first.getID()) != nil || first.isTemporary() {
			continue
		}
		end := f.batches.findClosing(&first)
		isAwaited := end.sequence == 0 && !slices.Contains(ignoredIDs, first.getID()) && !batch.isOvertaking()
		// An overtaking record can be that of a resumption, which follows some of the batch's rows.
		if isAwaited || (end.isDebit && !first.isOvertaking() && !f.hasUnpaidRowBetween(first.sequence, end.sequence)) {
			return true
		}
	}
	return false
}

// hasUnpaidRowBetween reports whether an entry between the sequence numbers may have rejected or cancelled a row of the file.
func (f *duplicateFinder) hasUnpaidRowBetween(firstSequence, lastSequence uint64) bool {
	isBetween := func(sequence uint64) bool { return firstSequence < sequence && sequence < lastSequence }
	return slices.ContainsFunc(f.batches.cancellationSequences, isBetween) ||
		slices.ContainsFunc(f.rejections, func(rejected rejection) bool { return isBetween(rejected.sequence) })
}

// canRetry reports whether rejected can be a row of the batch batchName that is not withdrawn. batchName is empty if it is unknown.
func (h *batchHistory) canRetry(batchName string, rejected rejection) bool {
	if batchName == "" {
		return !rejected.key.IsZero()
	}
	for row := (rowID{Payment: rejected.Payment}); row.occurrence < maxRejectedOccurrence; row.occurrence++ {
		if h.hashKey(row.deriveKey(batchName, 0)) == rejected.key {
			return !h.isRowWithdrawn(batchName, row)
		}
	}
	return false
}

// findOpenBatch returns the newest other batch that may still pay a row of the file, or nil. A commitment does not reveal its rows,
// so only the result of findClosing proves that the account's entries have all of them. The entries before blockTime are read.
func (f *duplicateFinder) findOpenBatch(ignoredIDs []string, blockTime protocol.Timestamp) (newest *openBatch) {
	// A batch that has sent payments was accepted before. A later one waits for it, unless it ignores it or sees no record of it.
	history, isAccepted := &f.batches, f.journal.hasSentPayments()
	// Versions 1 and 2 wrote no record before their rows, so a batch with an ID that precedes the record has not waited.
	lacksID := f.journal.commitment == nil || f.journal.commitment.getID() == ""
	for other, name := range f.listOtherBatches(func(other commitment, isEarlier bool) bool {
		if isEarlier {
			return !isAccepted || (lacksID && other.getID() != "")
		}
		return f.isResumed && !other.isRepetition() && (other.isOvertaking() || (lacksID && other.getID() != "") ||
			f.mayBeOutsideWindow(other.time, other.sequence))
	}) {
		if id := other.getDisplayedID(); ValidateBatchID(id) != nil || slices.Contains(ignoredIDs, id) || f.isDisjoint[name] {
			continue
		}
		if other.getID() == "" && f.hasWithdrawal(name) { // A cancellation does not reveal its row, so findClosing would fail.
			continue
		}
		end := history.findClosing(&other)
		isUnfinished := end.sequence == 0 && !f.isRedundantCopy(&other, ignoredIDs)
		isOpen := isUnfinished || slices.ContainsFunc(f.rejections, func(rejected rejection) bool {
			return other.sequence < rejected.sequence && rejected.sequence <= end.sequence && history.canRetry(name, rejected)
		})
		if other.isTemporary() {
			end, isOpen = closing{}, f.isTemporaryRecordOpen(&other, blockTime)
		}
		if isOpen && (newest == nil || newest.sequence < other.sequence) {
			newest = &openBatch{commitment: other, name: name, isFinished: end.sequence != 0}
		}
	}
	return newest
}

// hasWithdrawal reports whether the file is a follow-up of the batch batchName, or this host knows that the batch has withdrawn each
// row which resembles one of the file.
func (f *duplicateFinder) hasWithdrawal(batchName string) bool {
	shared, isKnown := f.sharedFingerprints[batchName]
	return (isKnown && len(shared) == 0) || slices.Contains(listParentBatchNames(f.journal.batchName), batchName)
}

func (b *openBatch) describeRefusal(path string) error {
	name := "a batch"
	if b.name != "" {
		name = fmt.Sprintf("the batch %q", b.name)
	}
	state, advice := "has not finished", "Let it finish, run it again, or run it with --withdraw."
	if b.getID() == "" {
		state = "is of format version 3 or earlier, and the ledger does not show that it has finished"
		advice = "Let it finish, or run it again."
	}
	if b.isTemporary() {
		state, advice = "can pay rows until "+b.time.Add(temporaryRecordLifetime).Time().Format(time.RFC3339), "Run this file after that."
	}
	if b.isFinished {
		state, advice = "can retry a rejected row that the file repeats", "Run it with --retry-rejected or --withdraw."
	}
	return fmt.Errorf("%w of %s, and this run paid nothing: %s that started at %s %s.\n"+
		"%s If no host is running it, you can instead wait until its signed rows expire, with --ignore-batch %s",
		ErrOpenBatch, path, name, b.time.Time().Format(time.RFC3339), state, advice, b.getDisplayedID())
}
