package chain

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol"
)

// RecordID names one unit of repair: its kind in the highest bits, and an index. Except for checkpoints and
// manifests, an ID names the same data on every node of a shard.
type RecordID uint64

// Kinds of records, in the order in which the scrubber reads them. Each is the ID of its record at index 0.
const (
	kindManifest     RecordID = iota << indexBits // The index is currentManifest or fallbackManifest.
	kindCheckpoint                                // The index is the checkpoint's ID.
	kindHistoryNode                               // The index is a row of the table of header hashes.
	kindDocumentNode                              // The index is a row of the table of stake documents.
	kindEpoch                                     // An epoch record with its row of the epoch index.
	kindOutboxPage                                // The index is the destination, followed by pageNumberBits.
	kindBlock                                     // A block with its commit record and its row of the height index.
)

const (
	indexBits      = 60
	pageNumberBits = 48
)

func (id RecordID) getKind() RecordID { return id >> indexBits << indexBits }
func (id RecordID) getIndex() uint64  { return uint64(id - id.getKind()) }

func newPageID(destination protocol.ShardID, pageNumber uint64) RecordID {
	return kindOutboxPage + RecordID(destination)<<pageNumberBits + RecordID(pageNumber)
}

func (id RecordID) splitPageID() (destination protocol.ShardID, pageNumber uint64) {
	return protocol.ShardID(id.getIndex() >> pageNumberBits), id.getIndex() % (1 << pageNumberBits)
}

func (id RecordID) String() string {
	switch index := id.getIndex(); id.getKind() {
	case kindManifest:
		return "the record in " + manifestNames[index%manifestCount] + "/"
	case kindCheckpoint:
		return fmt.Sprintf("checkpoint %d", index)
	case kindHistoryNode:
		return fmt.Sprintf("row %d of the table of header hashes", index)
	case kindDocumentNode:
		return fmt.Sprintf("row %d of the table of stake documents", index)
	case kindEpoch:
		return fmt.Sprintf("the record of epoch %d", index)
	case kindOutboxPage:
		destination, pageNumber := id.splitPageID()
		return fmt.Sprintf("page %d of the outbox for shard %d", pageNumber, destination)
	default:
		return fmt.Sprintf("the block at height %d", index)
	}
}

// damageState holds sets of RecordIDs. It is immutable once published.
type damageState struct {
	damaged store.RangeSet
	// The next group are subsets of damaged.
	unexamined store.RangeSet // They wait for an attempt to recompute them.
	unfetched  store.RangeSet // They wait for their first request to the peers.
	missing    store.RangeSet // Every peer has been asked for them.

	maxHeight     uint64 // The highest block that has been damaged.
	repairedCount uint64
}

// damageRegistry is safe for concurrent use. It is not stored: after a restart, reads and the scrubber find the damage again.
type damageRegistry struct {
	mutex sync.Mutex
	state atomic.Pointer[damageState]
}

func (r *damageRegistry) updateState(modify func(*damageState)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	next := *r.state.Load()
	modify(&next)
	r.state.Store(&next)
}

func (r *damageRegistry) isDamaged(id RecordID) bool {
	return r.state.Load().damaged.Contains(uint64(id))
}

func (r *damageRegistry) markRepaired(repaired store.RangeSet) {
	r.updateState(func(next *damageState) {
		previousCount := next.damaged.CountMembers()
		for _, set := range [...]*store.RangeSet{&next.damaged, &next.unexamined, &next.unfetched, &next.missing} {
			*set = set.RemoveSet(repaired)
		}
		next.repairedCount += previousCount - next.damaged.CountMembers()
	})
}

// addDamaged returns set with the members of candidates that are still damaged.
func (s *damageState) addDamaged(set store.RangeSet, candidates store.Range) store.RangeSet {
	for next := s.damaged.FindNextRange(candidates.Begin); next.Begin < min(next.End, candidates.End); {
		set, next = set.AddRange(next.Begin, min(next.End, candidates.End)), s.damaged.FindNextRange(next.End)
	}
	return set
}

// checkRead takes the result of reading a record that must exist. If it is lost, checkRead schedules its repair, and
// returns an error that wraps ErrUnavailable and store.ErrDamaged. It is safe off the loop.
func (c *Chain) checkRead(id RecordID, err error) error {
	if !errors.Is(err, store.ErrDamaged) && !errors.Is(err, store.ErrNotFound) {
		return err
	}
	if !c.damage.isDamaged(id) {
		if !c.damage.isDamaged(id - 1) { // A lost file takes one line.
			c.config.Logger.Error("stored data is damaged; repairing it", "record", id.String(), "error", err)
		}
		c.damage.updateState(func(next *damageState) {
			next.damaged = next.damaged.AddRange(uint64(id), uint64(id)+1)
			next.unexamined = next.unexamined.AddRange(uint64(id), uint64(id)+1)
			if id.getKind() == kindBlock {
				next.maxHeight = max(next.maxHeight, id.getIndex())
			}
		})
	}
	return newDamageError(id)
}

func newDamageError(id RecordID) error {
	return fmt.Errorf("%s is %w: %w", id, ErrUnavailable, store.ErrDamaged)
}

// GetHealth returns the counts of storage faults. It is safe off the loop.
func (c *Chain) GetHealth() store.Health {
	state := c.damage.state.Load()
	health := store.Health{
		DamagedRecords: state.damaged.CountMembers(), MissingRecords: state.missing.CountMembers(),
		RepairedRecords: state.repairedCount, FailedWrites: c.failedWriteCount.Load(),
	}
	if c.unlinked.lostHeight.Load() != 0 {
		health.DamagedRecords++
		if c.unlinked.isMissing.Load() {
			health.MissingRecords++
		}
	}
	return health
}
