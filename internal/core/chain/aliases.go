package chain

import (
	"github.com/nalora/nalora/internal/core/chain/blockstore"
	"github.com/nalora/nalora/internal/core/chain/checkpoint"
	"github.com/nalora/nalora/internal/core/chain/damage"
)

// The errors that the methods of Chain pass on from the packages below it.
var (
	ErrUnavailable = damage.ErrUnavailable
	ErrConflict    = blockstore.ErrConflict
	ErrMemoryLimit = checkpoint.ErrMemoryLimit
	ErrClosed      = checkpoint.ErrClosed
)
