package damage

import (
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/nalora/nalora/internal/storage/store"
)

// State holds sets of RecordIDs. It is immutable once published.
type State struct {
	Damaged store.RangeSet
	// The next group are subsets of damaged.
	Unexamined store.RangeSet // They wait for an attempt to recompute them.
	Unfetched  store.RangeSet // They wait for their first request to the peers.
	Missing    store.RangeSet // Every peer has been asked for them.

	MaxHeight     uint64 // The highest block that has been damaged.
	RepairedCount uint64
}

// Registry is safe for concurrent use. It is not stored: after a restart, reads and the scrubber find the damage again.
type Registry struct {
	mutex  sync.Mutex
	logger *slog.Logger
	state  atomic.Pointer[State]
}

// NewRegistry returns a Registry without damaged records.
func NewRegistry(logger *slog.Logger) *Registry {
	r := &Registry{logger: logger}
	r.state.Store(new(State))
	return r
}

// GetState returns the current sets.
func (r *Registry) GetState() *State { return r.state.Load() }

// UpdateState publishes a copy of the State with the effects of modify.
func (r *Registry) UpdateState(modify func(*State)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	next := *r.state.Load()
	modify(&next)
	r.state.Store(&next)
}

// IsDamaged reports whether id is registered and not repaired yet.
func (r *Registry) IsDamaged(id RecordID) bool {
	return r.state.Load().Damaged.Contains(uint64(id))
}

// MarkRepaired removes the IDs in repaired from all sets, and counts them.
func (r *Registry) MarkRepaired(repaired store.RangeSet) {
	r.UpdateState(func(next *State) {
		previousCount := next.Damaged.CountMembers()
		for _, set := range [...]*store.RangeSet{&next.Damaged, &next.Unexamined, &next.Unfetched, &next.Missing} {
			*set = set.RemoveSet(repaired)
		}
		next.RepairedCount += previousCount - next.Damaged.CountMembers()
	})
}

// AddDamaged returns set with the members of candidates that are still damaged.
func (s *State) AddDamaged(set store.RangeSet, candidates store.Range) store.RangeSet {
	for next := s.Damaged.FindNextRange(candidates.Begin); next.Begin < min(next.End, candidates.End); {
		set, next = set.AddRange(next.Begin, min(next.End, candidates.End)), s.Damaged.FindNextRange(next.End)
	}
	return set
}

// CheckRead takes the result of reading a record that must exist. If it is lost, CheckRead schedules its repair, and
// returns an error that wraps ErrUnavailable and store.ErrDamaged. It is safe off the loop.
func (r *Registry) CheckRead(id RecordID, err error) error {
	if !errors.Is(err, store.ErrDamaged) && !errors.Is(err, store.ErrNotFound) {
		return err
	}
	if !r.IsDamaged(id) {
		if !r.IsDamaged(id - 1) { // A lost file takes one line.
			r.logger.Error("stored data is damaged; repairing it", "record", id.String(), "error", err)
		}
		r.UpdateState(func(next *State) {
			next.Damaged = next.Damaged.AddRange(uint64(id), uint64(id)+1)
			next.Unexamined = next.Unexamined.AddRange(uint64(id), uint64(id)+1)
			if id.GetKind() == KindBlock {
				next.MaxHeight = max(next.MaxHeight, id.GetIndex())
			}
		})
	}
	return NewError(id)
}

// NewError returns the error of a read of the damaged record id.
func NewError(id RecordID) error {
	return fmt.Errorf("%s is %w: %w", id, ErrUnavailable, store.ErrDamaged)
}

// ErrUnavailable reports data that is not finalized yet, not backfilled yet, deleted, or damaged and not repaired yet.
var ErrUnavailable = errors.New("not available on this node")

// IgnoreUnavailable returns nil for data that the node need not have.
func IgnoreUnavailable(err error) error {
	if errors.Is(err, ErrUnavailable) && !errors.Is(err, store.ErrDamaged) {
		return nil
	}
	return err
}
