package client

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/nalora/nalora/internal/sdk/failover"
	"github.com/nalora/nalora/protocol"
)

func isHistoryIncomplete(err error) bool {
	refusal, isRefusal := errors.AsType[*RefusalError](err)
	return isRefusal && refusal.Code == historyIncomplete
}

// isHistoryExpired distinguishes entries that a retention has deleted from those that a gateway cannot read now.
func isHistoryExpired(err error) bool {
	refusal, isRefusal := errors.AsType[*RefusalError](err)
	return isRefusal && refusal.Code == historyIncomplete && refusal.RetryAfter == 0
}

// ReadStoredEntries calls visitEntry for the verified entries after the sequence number afterSequence, up to and including
// lastSequence, in no particular order and possibly more than once. It omits the newest entry that every gateway's retention has
// deleted, and may omit any before it. It fails if an entry is unreadable for another reason, such as an outage of the archive or of a
// gateway that may store it. It proves nothing about an entry's absence: ReadStatement does that.
func (a *Account) ReadStoredEntries(ctx context.Context, afterSequence, lastSequence uint64, visitEntry func(*protocol.Receipt)) error {
	// Only a refusal shows where the stored entries begin, so each one halves the range that is read next.
	for count := lastSequence - min(afterSequence, lastSequence); count > 0; count = min(count, lastSequence-afterSequence) {
		reader := &entryReader{
			account: a, sequence: lastSequence - count, endsAtGap: true,
			handleEntry: func(entry *protocol.Receipt) (isDone bool, _ error) {
				visitEntry(entry)
				return entry.Sequence >= lastSequence, nil
			},
		}
		switch err := reader.readEntries(ctx); {
		case err == nil:
			lastSequence -= count
		case errors.Is(err, errEntryGap):
			count /= 2
		default:
			return err
		}
	}
	return nil
}

// AwaitBalance is GetBalance for a state from after the start of the call. It therefore has every payment that any host had
// finished by then, even if a gateway lags. If the local clock is behind, the state can be up to 4 s older.
func (a *Account) AwaitBalance(ctx context.Context) (*Balance, error) {
	startedAt := time.Now()
	for firstHeight := uint64(0); ; {
		balance, err := a.GetBalance(ctx)
		if err != nil {
			return nil, err
		}
		// The offset is negative if the local clock is behind.
		// A block time that is ahead of all clocks shows no age, so the height must rise.
		blockTime := balance.Header.Time.Time().Add(min(0, a.client.estimateClockOffset()))
		firstHeight = cmp.Or(firstHeight, balance.Header.Height)
		if !blockTime.Before(startedAt) && (time.Until(blockTime) < minReportedClockOffset || balance.Header.Height > firstHeight) {
			return balance, nil
		}
		if !failover.Sleep(ctx, periodPollInterval) {
			return nil, context.Cause(ctx)
		}
	}
}
