package payout

import (
	"context"
	"fmt"
	"time"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/protocol"
)

// A batch that ignores this one waits until client.DefaultValidity after its own record. So each row expires that long after a block
// time before which the ledger has no such record, and the ledger itself stops a run that was suspended or has missed the record.

// deadlineRenewalInterval leaves each row at least half of client.DefaultValidity.
const deadlineRenewalInterval = client.DefaultValidity / 2

// signingDeadline is the expiry of the rows of a run that searches for duplicates.
type signingDeadline struct {
	validUntil protocol.Timestamp
	limit      protocol.Timestamp // From then on, other batches may not wait for this one.
	sequence   uint64             // The run's checks cover the records up to this entry.
	renewedAt  time.Time
}

// newSigningDeadline requires that the entries up to r.searchedCount are all those before startTime.
func (r *runner) newSigningDeadline(startTime protocol.Timestamp, limit time.Duration) *signingDeadline {
	return &signingDeadline{
		validUntil: startTime.Add(client.DefaultValidity), limit: startTime.Add(limit), sequence: r.searchedCount,
		renewedAt: r.balanceReadAt,
	}
}

// renewDeadline extends a deadline that is half over. It fails if another batch may pay rows beside this one.
func (r *runner) renewDeadline(ctx context.Context) error {
	deadline := r.deadline
	// The monotonic clock stops while the machine is suspended, and the wall clock can be set back.
	for deadline != nil && max(time.Since(deadline.renewedAt), time.Since(deadline.renewedAt.Round(0))) >= deadlineRenewalInterval {
		r.watchdog.reset()
		balance, err := r.outlastStall(ctx)
		if deadline.renewedAt = time.Now(); err == nil {
			err = r.readNewRecords(ctx, balance.Account.EntryCount)
		}
		if err != nil {
			return fmt.Errorf("check for other batches; run the same command again: %w", err)
		}
		for _, other := range r.finder.batches.commitments {
			if other.sequence > deadline.sequence && other.isOvertaking() && !other.isOfSameBatch(r.journal.commitment) {
				return fmt.Errorf("the batch %s has started at %s and may not wait for this one, so this run has stopped; "+
					"run the same command again when that batch has finished",
					other.getDisplayedID(), other.time.Time().Format(time.RFC3339))
			}
		}
		if balance.Header.Time >= deadline.limit {
			return fmt.Errorf("other batches wait for this run only until %s, so it has stopped; run the same command again",
				deadline.limit.Time().Format(time.RFC3339))
		}
		deadline.validUntil = min(balance.Header.Time.Add(client.DefaultValidity), deadline.limit)
	}
	return nil
}

// readNewRecords adds the records of batches up to the entry lastSequence to r.finder.
func (r *runner) readNewRecords(ctx context.Context, lastSequence uint64) error {
	err := r.payer.ReadStoredEntries(ctx, r.searchedCount, lastSequence, func(entry *protocol.Receipt) {
		if r.watchdog.reset(); entry.Counterparty == entry.Account {
			r.finder.batches.addEntry(entry)
		}
	})
	r.searchedCount = max(r.searchedCount, lastSequence)
	return err
}

// listExpiredRows returns the rows at indexes that need a new signing because their deadline has passed, as in a long stall.
func (r *runner) listExpiredRows(indexes []int) (expired []int) {
	if r.deadline == nil {
		return nil
	}
	for _, index := range indexes {
		if r.isExpired[index] {
			expired = append(expired, index)
		}
	}
	if len(expired) > 0 {
		r.deadline.renewedAt = time.Time{}
		if r.journal.states[r.closingIndex].Status == StatusPending {
			expired = append(expired, r.closingIndex)
		}
	}
	return expired
}
