package payout

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/sdk/failover"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
)

const (
	// legacyEntryCount is the number of newest entries that are searched for a batch without a commitment.
	legacyEntryCount = 100_000
	// firstRangeEntries and maxRangeEntries bound the entries that one read covers.
	firstRangeEntries = 1024
	maxRangeEntries   = 1 << 16
	// maxBatchDuration is the time after its commitment for which a run waits for another batch to finish.
	maxBatchDuration  = 2 * time.Minute
	entryPollInterval = 250 * time.Millisecond
)

// checkEarlierPayments searches for other rows under the name of a batch without a commitment, and for duplicates in other batches.
// Both share one pass over those of the account's entryCount entries that the gateways still store.
func (r *runner) checkEarlierPayments(ctx context.Context, openIndexes []int, entryCount uint64) (err error) {
	var legacy *legacyCheck
	if r.journal.commitment == nil {
		legacy, err = r.startLegacyCheck(ctx)
	}
	if r.watchdog.pause(); err == nil && !r.AllowDuplicates && !r.Withdraw {
		r.finder = newDuplicateFinder(r.journal, openIndexes, r.computeWindowStart(), r.rowsText)
		r.finder.hasOpenRecords = r.finder.isResumed && r.hasUnusedClosingKey()
		err = r.finder.searchJournals()
	}
	if err != nil || (legacy == nil && r.finder == nil) {
		return err
	}
	isLegacyBatch := legacy != nil && r.journal.hasSentRows() // The batch exists, so its other rows can be of any age.
	r.searchedCount = entryCount
	readErr := r.readEntriesBackward(ctx, entryCount, func(entry *protocol.Receipt) {
		if legacy != nil {
			legacy.addEntry(entry)
		}
		if r.finder != nil {
			r.finder.addEntry(entry)
		}
	}, func(oldest *protocol.Receipt) (needsOlder bool) {
		return isLegacyBatch || (legacy != nil && entryCount-oldest.Sequence < legacyEntryCount) ||
			(r.finder != nil && oldest.Time >= r.finder.start)
	})
	if r.watchdog.pause(); legacy != nil {
		err = legacy.describeConflict()
	}
	if err == nil && r.finder != nil {
		err = r.finder.describeDuplicates(r.Tariff.Currency)
	}
	// With AllowDuplicates, the user accepts whatever other batches have paid.
	if err == nil && readErr != nil && (r.finder != nil || isLegacyBatch || ctx.Err() != nil) {
		return describeSearchFailure(readErr)
	}
	if err == nil && r.finder != nil { // Before the commitment, so that a refused batch does not itself stay unfinished.
		return r.awaitEarlierBatches(ctx, 0)
	}
	return err
}

func describeSearchFailure(err error) error {
	return fmt.Errorf("the account's earlier payments cannot be read now, and this run paid nothing. Run it again later, "+
		"or pass --allow-duplicates to pay without a search for duplicates: %w", err)
}

// computeWindowStart returns the time from which a payment has duplicates. The window of a batch does not move once it has
// started, so a refused batch is not paid by a later repeat.
func (r *runner) computeWindowStart() protocol.Timestamp {
	end := min(r.blockTime, protocol.NewTimestamp(time.Now()))
	if r.journal.commitment != nil {
		end = min(end, r.journal.commitment.time)
	}
	if r.DuplicateWindow > 0 {
		return protocol.NewTimestamp(end.Time().Add(-r.DuplicateWindow))
	}
	return protocol.NewTimestamp(end.Time().Add(-DefaultDuplicateWindow))
}

// readEntriesBackward visits ranges of entries from lastSequence down, while needsOlder accepts the oldest entry of the last range,
// and until the entries that a retention has deleted.
func (r *runner) readEntriesBackward(
	ctx context.Context, lastSequence uint64, visitEntry func(*protocol.Receipt), needsOlder func(oldest *protocol.Receipt) bool,
) error {
	for count, continues := uint64(firstRangeEntries), true; continues && lastSequence > 0; count = min(2*count, maxRangeEntries) {
		afterSequence := lastSequence - min(lastSequence, count)
		continues = false
		r.watchdog.reset()
		if err := r.payer.ReadStoredEntries(ctx, afterSequence, lastSequence, func(entry *protocol.Receipt) {
			r.watchdog.reset()
			if visitEntry(entry); entry.Sequence == afterSequence+1 {
				continues = needsOlder(entry)
			}
		}); err != nil {
			return err
		}
		lastSequence = afterSequence
	}
	return nil
}

// completeSearch extends the search for duplicates to the batch's commitment, which the ledger orders after every finished
// payout, and before or after the commitment of every concurrent one. The commitment of a resumed batch is older than the
// run, so its search extends to a block that certainly follows the run's start.
func (r *runner) completeSearch(ctx context.Context, isResumed bool) error {
	if r.finder == nil {
		return nil
	}
	if err := r.extendSearch(ctx, r.journal.commitment.sequence); err != nil {
		return err
	}
	runLimit := minPayoutInterval
	if r.needsResumptionRecord() {
		if !r.hasUnusedClosingKey() {
			runLimit = temporaryRecordLifetime
		}
		if err := r.recordResumption(ctx); err != nil {
			return err
		}
	}
	// From its record on, a new run of an ignored batch waits for this one.
	startTime := max(r.blockTime, r.finder.batches.lastPaymentTime)
	r.signingsExpireAt, r.deadline = startTime.Add(r.SigningLifetime), r.newSigningDeadline(startTime, runLimit)
	if isResumed {
		return r.awaitEarlierBatches(ctx, r.blockTime.Add(r.MaxClockError))
	}
	return r.awaitEarlierBatches(ctx, 0)
}

// awaitEarlierBatches extends the search until no earlier batch can pay a row of the file, and at least to minBlockTime.
// Only receipts let it pass a batch, or for an ignored one the expiry of its signings. The timeouts decide when it fails.
func (r *runner) awaitEarlierBatches(ctx context.Context, minBlockTime protocol.Timestamp) error {
	for blockTime := r.blockTime; ; {
		open := r.findOpenBatch(r.IgnoredBatchIDs)
		if blockTime >= minBlockTime && open == nil {
			if !r.canIgnoredBatchExecute() {
				return nil
			}
			if r.OnWait != nil {
				r.OnWait()
				r.OnWait = nil
			}
		}
		if blockTime >= minBlockTime && open != nil && (open.isFinished || blockTime >= open.time.Add(maxBatchDuration) ||
			blockTime >= r.finder.batches.lastPaymentTime.Add(r.BatchIdleTimeout)) {
			return open.describeRefusal(r.journal.File.Path)
		}
		if r.watchdog.reset(); !failover.Sleep(ctx, entryPollInterval) {
			return context.Cause(ctx)
		}
		// After a quorum's clocks were ahead, block time stands almost still, so the elapsed local time counts too.
		blockTime = r.blockTime.Add(time.Since(r.balanceReadAt))
		balance, err := r.outlastStall(ctx)
		if err != nil {
			return describeSearchFailure(err)
		}
		if blockTime, err = max(blockTime, balance.Header.Time), r.extendSearch(ctx, balance.Account.EntryCount); err != nil {
			return err
		}
		r.searchedTime = balance.Header.Time
	}
}

func (r *runner) findOpenBatch(ignoredIDs []string) *openBatch {
	return r.finder.findOpenBatch(ignoredIDs, max(r.blockTime, r.searchedTime))
}

// outlastStall is Payer.AwaitBalance, repeated during a stall or an outage until the watchdog ends ctx.
func (r *runner) outlastStall(ctx context.Context) (*client.Balance, error) {
	for {
		balance, err := r.payer.AwaitBalance(ctx)
		_, isStale := errors.AsType[*lightclient.StaleError](err)
		if (!isStale && !client.IsOutage(err)) || !failover.Sleep(ctx, time.Second) {
			return balance, err
		}
	}
}

// canIgnoredBatchExecute reports whether a row that an ignored batch signed before this run's record can execute after the searched
// entries. A frozen gateway can hold such a signing although no host is running the batch.
func (r *runner) canIgnoredBatchExecute() bool {
	return len(r.IgnoredBatchIDs) > 0 && r.SigningLifetime > 0 && r.searchedTime < r.signingsExpireAt && r.findOpenBatch(nil) != nil
}

// extendSearch searches the entries up to lastSequence that the run has not read yet.
func (r *runner) extendSearch(ctx context.Context, lastSequence uint64) error {
	r.watchdog.reset()
	readErr := r.payer.ReadStoredEntries(ctx, r.searchedCount, lastSequence, func(entry *protocol.Receipt) {
		r.watchdog.reset()
		r.finder.addEntry(entry)
	})
	r.searchedCount = max(r.searchedCount, lastSequence)
	r.watchdog.pause()
	if err := r.finder.describeDuplicates(r.Tariff.Currency); err != nil || readErr == nil {
		return err
	}
	return describeSearchFailure(readErr)
}
