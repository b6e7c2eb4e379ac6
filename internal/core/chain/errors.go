package chain

import (
	"errors"
	"fmt"

	"github.com/nalora/nalora/protocol"
)

var (
	// ErrUnavailable reports data that is not finalized yet, not backfilled yet, deleted, or damaged and not repaired yet.
	ErrUnavailable = errors.New("not available on this node")
	// ErrConflict reports a block that does not descend from the newest finalized block.
	ErrConflict = errors.New("block conflicts with the finalized chain")
	// ErrCheckpointBehind refuses a block until a checkpoint has freed memory. The caller can try again.
	ErrCheckpointBehind = errors.New("the checkpoint is behind")
	// ErrMemoryLimit refuses a state that cannot leave accounts on disk, and does not fit in memory.
	ErrMemoryLimit = errors.New("the memory limit is too low")
	// ErrClosed is returned to background work that outlives Close.
	ErrClosed = errors.New("chain is closed")
)

// MissingBlockError names an unfinalized block that must be imported first.
type MissingBlockError struct {
	Hash protocol.Hash
}

func (e *MissingBlockError) Error() string { return fmt.Sprintf("block %s is missing", e.Hash) }
