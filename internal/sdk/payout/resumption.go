package payout

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/protocol"
)

// A resumed batch repeats its commitment, with a suffix, if other batches would otherwise not wait for it: its newest record
// may have left their duplicate window, or precedes a batch that the run ignores.

// temporaryRecordLifetime covers the wait for an ignored batch and the payment of MaxRows rows. Changing it would let batches overlap.
const temporaryRecordLifetime = 30 * time.Minute

func (c *commitment) isTemporary() bool { return strings.HasSuffix(c.reference, temporarySuffix) }

func (c *commitment) isRepetition() bool { return strings.HasSuffix(c.reference, repetitionSuffix) }

func (c *commitment) isOvertaking() bool {
	return strings.HasSuffix(c.reference, overtakingSuffix) || c.isTemporary() || c.isRepetition()
}

// hasUnusedClosingKey reports whether a later receipt will show other batches that the journal's batch has finished.
// That receipt covers only first attempts, and another host can cause it while this run retries rows.
func (r *runner) hasUnusedClosingKey() bool {
	isRetry := func(index int) bool { return r.journal.states[index].getOpenAttempt() > 0 }
	return r.journal.commitment.getID() != "" && r.journal.states[r.closingIndex].isOpen() && !isRetry(r.closingIndex) &&
		!slices.ContainsFunc(r.finder.indexes, isRetry)
}

// isTemporaryRecordOpen reports whether the run that wrote record can pay a row after blockTime, unless its batch's first record
// already decides that for a batch that has not started before record.
func (f *duplicateFinder) isTemporaryRecordOpen(record *commitment, blockTime protocol.Timestamp) bool {
	for _, first := range f.batches.commitments {
		if !f.isResumed && !first.isOvertaking() && first.isOfSameBatch(record) {
			return false
		}
	}
	return blockTime <= record.time.Add(temporaryRecordLifetime)
}

// isOfSameBatch reports whether both are records of one batch. Batches without an ID share their displayed one if they have equal rows.
func (c *commitment) isOfSameBatch(other *commitment) bool {
	return other != nil && (c.getID() != "" || other.getID() != "") && c.getDisplayedID() == other.getDisplayedID()
}

// mayBeOutsideWindow reports whether a batch that starts at startTime, with the entry sequence, may see no record of the journal's batch.
func (f *duplicateFinder) mayBeOutsideWindow(startTime protocol.Timestamp, sequence uint64) bool {
	own := f.journal.commitment
	if own == nil {
		return false
	}
	recordTime := own.time
	for _, record := range f.batches.commitments {
		if f.hasOpenRecords && record.isOfSameBatch(own) && !record.isTemporary() && record.sequence < sequence {
			recordTime = max(recordTime, record.time)
		}
	}
	return startTime >= recordTime.Add(minPayoutInterval)
}

// needsResumptionRecord reports whether the run must repeat the commitment before it sends rows.
func (r *runner) needsResumptionRecord() bool {
	own, finder := r.journal.commitment, r.finder
	if own == nil || finder == nil || len(finder.indexes) == 0 {
		return false
	}
	var overtakingSequence, ignoredSequence uint64
	for _, record := range finder.batches.commitments {
		if isOwn := record.isOfSameBatch(own); isOwn && record.isOvertaking() && !record.isRepetition() &&
			r.hasUnusedClosingKey() {
			overtakingSequence = max(overtakingSequence, record.sequence)
		} else if !isOwn && slices.Contains(r.IgnoredBatchIDs, record.getDisplayedID()) {
			ignoredSequence = max(ignoredSequence, record.sequence)
		}
	}
	return ignoredSequence > overtakingSequence || finder.mayBeOutsideWindow(r.blockTime, r.searchedCount+1)
}

// recordResumption repeats the commitment, and extends the search for duplicates to the new record.
func (r *runner) recordResumption(ctx context.Context) error {
	suffix := overtakingSuffix
	if !r.hasUnusedClosingKey() {
		suffix = temporarySuffix
	} else if len(r.IgnoredBatchIDs) == 0 {
		suffix = repetitionSuffix
	}
	r.watchdog.reset()
	result, err := r.payer.Pay(ctx, client.Payment{
		Key: fmt.Sprintf("%s-%d", deriveCommitmentKey(r.journal.batchName), r.searchedCount), Recipient: r.payer.GetAddress(), Amount: 1,
		Reference: []byte(r.formatReference(r.journal.commitment.getDisplayedID()) + suffix), MaxFee: &r.feeLimit,
	})
	if result.Receipt == nil {
		return fmt.Errorf("record the resumption of batch %q on the ledger: %w", r.journal.batchName, err)
	}
	r.areKeysSynced, r.journal.resumptionFee = false, result.Receipt.Fee
	return r.extendSearch(ctx, result.Receipt.Sequence)
}
