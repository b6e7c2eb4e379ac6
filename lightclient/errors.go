package lightclient

import (
	"errors"
	"fmt"
	"time"
)

var (
	// ErrUnconfirmed means that too few witnesses agreed on an epoch. Nothing from it was accepted.
	ErrUnconfirmed = errors.New("unconfirmed by witnesses")
	// ErrRetired means that a header is certified by a committee whose epoch is known to have closed.
	ErrRetired = errors.New("certified by a retired committee")
	// ErrBehind means that a header is lower than one that the client has accepted.
	ErrBehind = errors.New("header is below the checkpoint")
	// ErrIncomplete means that a gateway omitted, repeated or altered entries of an account.
	ErrIncomplete = errors.New("entries are not consecutive")
	// ErrEpochOpen is a Provider's statement that an epoch has not closed.
	ErrEpochOpen = errors.New("epoch has not closed")
)

// StaleError carries a balance that is verified but not current, as on a stalled shard.
type StaleError struct {
	Balance *Balance
	Age     time.Duration
}

func (e *StaleError) Error() string {
	return fmt.Sprintf("stale: the newest verified header of shard %d is from %s, %s ago",
		e.Balance.Header.Shard, e.Balance.Header.Time.Time().Format(time.RFC3339), e.Age.Round(time.Second))
}

// ConflictError means that a shard's committees signed two histories. The client accepts nothing more
// from that shard, also after a restart, until its checkpoint is replaced.
type ConflictError struct {
	Evidence *Evidence
}

func (e *ConflictError) Error() string {
	return fmt.Sprintf("halted: shard %d has two conflicting certified histories from epoch %d on",
		e.Evidence.Trusted.Shard, e.Evidence.Trusted.Epoch)
}
