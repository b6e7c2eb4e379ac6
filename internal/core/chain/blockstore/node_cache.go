package blockstore

import (
	"sync/atomic"

	"github.com/nalora/nalora/internal/core/chain/damage"
	"github.com/nalora/nalora/protocol"
)

// cachedNodeCount covers the nodes of the last few hundred blocks, which most proofs for clients consist of.
const cachedNodeCount = 1024

// nodeCache holds nodes of the history accumulator by row. It spares a gateway one system call for each hash of a
// proof. It is safe for concurrent use.
type nodeCache [cachedNodeCount]atomic.Pointer[cachedNode]

type cachedNode struct {
	row  uint64
	hash protocol.Hash
}

// readHistoryNode is ReadNode for a proof, which need not find damage.
func (s *Store) readHistoryNode(row uint64) (protocol.Hash, error) {
	if cached := s.historyCache[row%cachedNodeCount].Load(); cached != nil && cached.row == row {
		return cached.hash, nil
	}
	hash, err := s.ReadNode(damage.KindHistoryNode + damage.RecordID(row))
	if err == nil {
		s.historyCache[row%cachedNodeCount].Store(&cachedNode{row, hash})
	}
	return hash, err
}
