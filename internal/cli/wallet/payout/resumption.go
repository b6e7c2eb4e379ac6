package payout

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/protocol"
)

// A resumed batch repeats its commitment, with overtakingSuffix, if other batches would otherwise not wait for it: its newest record
// may have left their duplicate window, or precedes a batch that the run ignores.

func (c *commitment) isOvertaking() bool { return strings.HasSuffix(c.reference, overtakingSuffix) }

// isOfSameBatch reports whether both are records of one batch with an ID.
func (c *commitment) isOfSameBatch(other *commitment) bool {
	return other != nil && c.getID() != "" && c.getID() == other.getID()
}

// mayBeOutsideWindow reports whether a batch that starts at startTime, with the entry sequence, may see no record of the journal's batch.
func (f *duplicateFinder) mayBeOutsideWindow(startTime protocol.Timestamp, sequence uint64) bool {
	own := f.journal.commitment
	if own == nil {
		return false
	}
	recordTime := own.time
	for _, record := range f.batches.commitments {
		if record.isOfSameBatch(own) && record.sequence < sequence {
			recordTime = max(recordTime, record.time)
		}
	}
	return startTime >= recordTime.Add(minPayoutInterval)
}

// needsResumptionRecord reports whether the run must repeat the commitment before it sends rows.
func (r *runner) needsResumptionRecord() bool {
	own, finder := r.journal.commitment, r.finder
	if own == nil || own.getID() == "" || finder == nil || len(finder.indexes) == 0 {
		return false
	}
	var overtakingSequence, ignoredSequence uint64
	for _, record := range finder.batches.commitments {
		if isOwn := record.isOfSameBatch(own); isOwn && record.isOvertaking() {
			overtakingSequence = max(overtakingSequence, record.sequence)
		} else if !isOwn && slices.Contains(r.IgnoredBatchIDs, record.getDisplayedID()) {
			ignoredSequence = max(ignoredSequence, record.sequence)
		}
	}
	return ignoredSequence > overtakingSequence || finder.mayBeOutsideWindow(r.blockTime, r.searchedCount+1)
}

// recordResumption repeats the commitment, and extends the search for duplicates to the new record.
func (r *runner) recordResumption(ctx context.Context) error {
	r.watchdog.reset()
	result, err := r.payer.Pay(ctx, client.Payment{
		Key: fmt.Sprintf("%s-%d", deriveCommitmentKey(r.journal.batchName), r.searchedCount), Recipient: r.payer.GetAddress(), Amount: 1,
		Reference: []byte(r.rowsText + " " + r.journal.commitment.getID() + overtakingSuffix), MaxFee: &r.feeLimit,
	})
	if result.Receipt == nil {
		return fmt.Errorf("record the resumption of batch %q on the ledger: %w", r.journal.batchName, err)
	}
	r.areKeysSynced = false
	return r.extendSearch(ctx, result.Receipt.Sequence)
}
