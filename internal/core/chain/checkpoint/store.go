package checkpoint

import (
	"errors"
	"fmt"
	"log/slog"
	"strconv"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol"
)

// DirectoryName is the entry of Config.Directory that holds one directory for each checkpoint.
const DirectoryName = "checkpoints"

var (
	// ErrMemoryLimit refuses a state that cannot leave accounts on disk, and does not fit in memory.
	ErrMemoryLimit = errors.New("the memory limit is too low")
	// ErrClosed is returned to background work once Config.IsClosed holds.
	ErrClosed = errors.New("chain is closed")
)

// Config holds the arguments of NewStore. Fields without a comment are those of chain.Config and chain.Limits.
type Config struct {
	FS               vfs.FS
	Directory        string // The parent of DirectoryName.
	Genesis          *protocol.Genesis
	Shard            protocol.ShardID
	LoadAllocations  func() (protocol.AllocationReader, error)
	CountAllocations func() uint64
	Logger           *slog.Logger
	CoreCount        int
	ScratchDirectory string
	IsReadOnly       bool        // Only ScratchDirectory is written to.
	IsClosed         func() bool // Ends long writes.

	GetMemoryLimit   func() uint64
	ReservedBytes    uint64
	ResidentAccounts int
	PinnedRecords    int
	CountAccounts    func() uint64 // Of the chain's committed state.
}

// Store is the checkpoints of one chain, and the memory that their states share. It is safe for concurrent use.
type Store struct {
	config           Config
	secondStateCount atomic.Int64  // Of the open SecondState values.
	recentKeyBytes   atomic.Uint64 // Of the chain's state.
	scratchCount     atomic.Uint64 // Of all checkpoints that they have started.
}

// NewStore performs no I/O.
func NewStore(config Config) *Store { return &Store{config: config} }

func (s *Store) getPath(name string) string { return s.config.FS.PathJoin(s.config.Directory, name) }

// GetPath returns the directory of the checkpoint id.
func (s *Store) GetPath(id uint64) string {
	return s.config.FS.PathJoin(s.config.Directory, DirectoryName, strconv.FormatUint(id, 10))
}

// ListIDs returns the IDs of all checkpoint directories, complete or not.
func (s *Store) ListIDs() (ids []uint64, err error) {
	names, err := store.ListDirectory(s.config.FS, s.getPath(DirectoryName))
	for _, name := range names {
		id, err := strconv.ParseUint(name, 10, 64)
		if err != nil {
			return nil, fmt.Errorf("%s holds %q, which is not a checkpoint", s.getPath(DirectoryName), name)
		}
		ids = append(ids, id)
	}
	return ids, err
}
