package lightclient

import (
	"errors"
	"fmt"
	"time"

	"github.com/nalora/nalora/protocol"
)

var (
	// ErrUnconfirmed means that too few witnesses agreed on an epoch. Nothing from it was accepted.
	ErrUnconfirmed = errors.New("unconfirmed by witnesses")
	// ErrRetired means that a header is certified by a committee whose epoch is known to have closed.
	ErrRetired = errors.New("certified by a retired committee")
	// ErrBehind means that a header is lower than one that the client has accepted.
	ErrBehind = errors.New("header is below the checkpoint")
	// ErrOtherBranch means that a gateway did not prove that its chain extends the checkpoint. That gateway is faulty, or a restart
	// ceremony or the resolution of a fork has reverted the checkpoint's block.
	ErrOtherBranch = errors.New("header does not extend the checkpoint")
	// ErrIncomplete means that a gateway omitted, repeated or altered entries of an account.
	ErrIncomplete = errors.New("entries are not consecutive")
	// ErrEpochOpen is a gateway's explicit statement that an epoch has not closed.
	ErrEpochOpen = errors.New("epoch has not closed")
)

// StaleError carries a balance that is verified but not current, as on a stalled shard.
type StaleError struct {
	Balance *Balance
	Age     time.Duration // Negative if it is unknown, because the header is ahead of the local clock.
	// ClockErr is the result of Config.CheckClock. If it is not nil, the local clock may be the only fault.
	ClockErr error
}

func (e *StaleError) Error() string {
	text := fmt.Sprintf("stale: the newest verified header of shard %d is from %s, %s ago",
		e.Balance.Header.Shard, e.Balance.Header.Time.Time().Format(time.RFC3339), e.Age.Round(time.Second))
	if e.Age < 0 {
		text = fmt.Sprintf("stale: the newest verified header of shard %d is %s ahead of the local clock, and no later one shows its age",
			e.Balance.Header.Shard, -e.Age.Round(time.Second))
	}
	if e.ClockErr != nil {
		text += "; " + e.ClockErr.Error()
	}
	return text
}

// Unwrap returns ClockErr.
func (e *StaleError) Unwrap() error { return e.ClockErr }

// StoreError means that the Store failed to save a checkpoint. No gateway is at fault.
type StoreError struct {
	Shard protocol.ShardID
	Err   error
}

func (e *StoreError) Error() string {
	return fmt.Sprintf("save the checkpoint of shard %d: %s", e.Shard, e.Err)
}

// Unwrap returns Err.
func (e *StoreError) Unwrap() error { return e.Err }

// ConflictError means that a shard's committees signed two histories. The client accepts nothing more
// from that shard, also after a restart, until its checkpoint is replaced.
type ConflictError struct {
	Evidence *Evidence
}

func (e *ConflictError) Error() string {
	return fmt.Sprintf("halted: shard %d has two conflicting certified histories from epoch %d on",
		e.Evidence.Trusted.Shard, e.Evidence.Trusted.Epoch)
}
