package blockstore

import (
	"errors"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nalora/nalora/internal/core/chain/damage"
	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol"
)

// Config holds the arguments of New.
type Config struct {
	FS        vfs.FS
	Directory string
	Genesis   *protocol.Genesis
	Shard     protocol.ShardID
	Budget    store.Budget // Receives the size of each write to the backfill log.
}

// Store is the files of one shard's finalized blocks, and the View that says what they must hold.
type Store struct {
	Network protocol.NetworkID
	Damage  *damage.Registry
	// GenesisHeader must be set before the first Publish.
	GenesisHeader protocol.Header

	BlockLog    *store.Segments // Blocks and commit records, in order of arrival.
	BackfillLog *store.Segments // The same, for blocks that a snapshot skipped and for repaired ones.
	EpochLog    *store.Segments // Epoch records; never pruned.
	OutboxLog   *store.Segments // Pages of unacknowledged outbox entries.
	HeightIndex *store.Table

	config             Config
	epochIndex         *store.Table
	history, documents *store.Table // The nodes of the accumulators.
	historyCache       nodeCache
	view               atomic.Pointer[View]
	inventory          atomic.Pointer[Inventory]
}

// LogEnds are positions up to which the derived logs are durable.
type LogEnds struct {
	Backfill, Epochs, Outbox store.Position
}

// New performs no I/O. Reads need OpenLogs, SetInventory and Publish first.
func New(config Config, registry *damage.Registry) *Store {
	s := &Store{Network: config.Genesis.ComputeNetworkID(), Damage: registry, config: config}
	s.HeightIndex = store.NewTable(config.FS, s.GetPath("heights.table"))
	s.epochIndex = store.NewTable(config.FS, s.GetPath("epochs.table"))
	s.history = store.NewTable(config.FS, s.GetPath("history.table"))
	s.documents = store.NewTable(config.FS, s.GetPath("documents.table"))
	return s
}

// GetPath returns the path of name in Config.Directory.
func (s *Store) GetPath(name string) string { return s.config.FS.PathJoin(s.config.Directory, name) }

// GetLogEnds returns the ends that the next SyncAll makes durable.
func (s *Store) GetLogEnds() LogEnds {
	return LogEnds{Backfill: s.BackfillLog.GetEnd(), Epochs: s.EpochLog.GetEnd(), Outbox: s.OutboxLog.GetEnd()}
}

// OpenLogs recovers the logs whose records only the indexes and the caller make reachable. Reads find their damage. It only lists the
// block log, whose Recover the caller must call next.
func (s *Store) OpenLogs(segmentBytes uint64, ends LogEnds) error {
	var errs [4]error
	openLog := func(name string, durableEnd store.Position) (*store.Segments, error) {
		log, err := store.ListSegments(s.config.FS, s.GetPath(name), segmentBytes)
		if err != nil {
			return nil, err
		}
		return log, log.Recover(durableEnd, store.Visitor{})
	}
	s.BackfillLog, errs[0] = openLog("backfill", ends.Backfill)
	s.EpochLog, errs[1] = openLog("epochs", ends.Epochs)
	s.OutboxLog, errs[2] = openLog("outbox", ends.Outbox)
	if s.BlockLog, errs[3] = store.ListSegments(s.config.FS, s.GetPath("blocks"), segmentBytes); errs[3] == nil {
		s.BlockLog.BypassesCache = true
	}
	return errors.Join(errs[:]...)
}

// GetBlockLog returns the log that holds the commit record at found, and its block.
func (s *Store) GetBlockLog(found Location) *store.Segments {
	if found.IsBackfilled {
		return s.BackfillLog
	}
	return s.BlockLog
}

func (s *Store) listLogs() []*store.Segments {
	return []*store.Segments{s.BlockLog, s.BackfillLog, s.EpochLog, s.OutboxLog}
}

func (s *Store) listTables() []*store.Table {
	return []*store.Table{s.HeightIndex, s.epochIndex, s.history, s.documents}
}

// SyncAll makes everything written so far durable.
func (s *Store) SyncAll() (err error) {
	for _, log := range s.listLogs() {
		err = errors.Join(err, log.Sync())
	}
	for _, table := range s.listTables() {
		err = errors.Join(err, table.Sync())
	}
	return err
}

// Close releases whatever is open.
func (s *Store) Close() (err error) {
	for _, log := range s.listLogs() {
		if log != nil {
			err = errors.Join(err, log.Close())
		}
	}
	for _, table := range s.listTables() {
		err = errors.Join(err, table.Close())
	}
	return err
}
