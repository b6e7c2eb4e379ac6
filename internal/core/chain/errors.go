package chain

import (
	"errors"
	"fmt"

	"github.com/nalora/nalora/protocol"
)

var (
	// ErrCheckpointBehind refuses a block until a checkpoint has freed memory. The caller can try again.
	ErrCheckpointBehind = errors.New("the checkpoint is behind")
	// ErrExecutionBehind refuses a block until stored ones are executed. The caller can try again.
	ErrExecutionBehind = errors.New("stored blocks wait for their execution")
)

// MissingBlockError names an unfinalized block that must be imported first.
type MissingBlockError struct {
	Hash protocol.Hash
}

func (e *MissingBlockError) Error() string { return fmt.Sprintf("block %s is missing", e.Hash) }
