package client

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/nalora/nalora/internal/sdk/failover"
	"github.com/nalora/nalora/protocol"
)

const (
	// periodEndTimeout bounds the wait of a statement for a block at the end of its period.
	periodEndTimeout   = 30 * time.Second
	periodPollInterval = 200 * time.Millisecond
)

// ErrPeriodNotEnded means that no verified block has reached the end of a period, which can therefore still gain entries.
var ErrPeriodNotEnded = errors.New("the period has not ended on the ledger")

// Period is the block times from Start up to but not including End. A zero time is no bound.
type Period struct {
	Start, End time.Time
}

// Statement summarizes entries that are proved to be all the entries of a period.
type Statement struct {
	EntryCount uint64
	// LastSequence is that of the newest entry before CompleteUntil, or 0. FollowEntries continues from it.
	LastSequence uint64
	// CompleteUntil is the end of the period, or for a period without one, the time just after Current's header.
	CompleteUntil time.Time
	BalanceChange int64    // The sum of the entries' ComputeBalanceChange.
	Current       *Balance // The account when the statement was started.
	// UnknownEntryCount counts the entries of a kind that a later protocol version has added. BalanceChange lacks their effect.
	UnknownEntryCount uint64
}

// ReadStatement calls visitEntry for each entry of period, in order. Each entry is verified before that
// call, and memory does not grow with their number. Only a nil error proves that none is missing.
// If period has an End, it waits up to 30 s for the shard to certify that time, and otherwise fails with ErrPeriodNotEnded.
func (a *Account) ReadStatement(ctx context.Context, period Period, visitEntry func(*protocol.Receipt) error) (*Statement, error) {
	start, end := protocol.Timestamp(0), protocol.Timestamp(math.MaxInt64)
	if !period.Start.IsZero() {
		start = max(0, protocol.NewTimestamp(period.Start))
	}
	if !period.End.IsZero() {
		end = protocol.NewTimestamp(period.End)
	}
	if end <= start {
		return nil, fmt.Errorf("period ends at %s, expected a time after its start %s",
			end.Time().Format(time.RFC3339), start.Time().Format(time.RFC3339))
	}
	current, err := a.getClosingState(ctx, period.End)
	if err != nil {
		return nil, err
	}
	end = min(end, current.Header.Time+1)
	statement := &Statement{CompleteUntil: end.Time(), Current: current}
	if current.Account.EntryCount == 0 {
		return statement, nil
	}
	reader := &entryReader{
		account: a,
		start:   min(start, end),
		end:     end,
		handleEntry: func(entry *protocol.Receipt) (isDone bool, err error) {
			if entry.Time >= end {
				return true, nil
			}
			statement.LastSequence = entry.Sequence
			if entry.Time >= start {
				if statement.EntryCount++; !entry.Kind.IsKnown() {
					statement.UnknownEntryCount++
				}
				statement.BalanceChange += entry.ComputeBalanceChange()
				err = visitEntry(entry)
			}
			return entry.Sequence == current.Account.EntryCount, err
		},
	}
	if err := reader.readEntries(ctx); err != nil {
		return nil, err
	}
	return statement, nil
}

// getClosingState returns a state of the account that includes every entry before end, or the current one if end is zero.
func (a *Account) getClosingState(ctx context.Context, end time.Time) (*Balance, error) {
	if end.IsZero() {
		return a.GetBalance(ctx)
	}
	for deadline := time.Now().Add(periodEndTimeout); ; {
		balance, err := acceptStale(a.GetBalance(ctx))
		if err != nil {
			return nil, err
		}
		if balance.Header.Time+1 >= protocol.NewTimestamp(end) { // Block times increase strictly.
			return balance, nil
		}
		if end.After(deadline) || time.Now().After(deadline) || !failover.Sleep(ctx, periodPollInterval) {
			return nil, errors.Join(context.Cause(ctx), fmt.Errorf("%w: it ends at %s, and the newest block is of %s", ErrPeriodNotEnded,
				end.UTC().Format(time.RFC3339Nano), balance.Header.Time.Time().Format(time.RFC3339Nano)))
		}
	}
}

// CheckSequence fails with ErrUnknownSequence if the account has fewer than sequence entries. The caller may have
// seen the last of them at a gateway that is ahead, so only a header from after the call proves that. Without a current header,
// the error is a *lightclient.StaleError.
func (a *Account) CheckSequence(ctx context.Context, sequence uint64) error {
	balance, readErr := a.GetBalance(ctx)
	if known, _ := acceptStale(balance, readErr); known != nil && sequence <= known.Account.EntryCount {
		return nil
	} else if readErr != nil {
		return readErr
	}
	balance, err := a.AwaitBalance(ctx)
	if err == nil && sequence > balance.Account.EntryCount {
		err = fmt.Errorf("%w %d: the account has %d entries", ErrUnknownSequence, sequence, balance.Account.EntryCount)
	}
	return err
}
