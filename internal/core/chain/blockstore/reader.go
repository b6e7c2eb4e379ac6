package blockstore

import (
	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/protocol"
)

// Reader is the methods of Store that read finalized data.
type Reader interface {
	Tip() *protocol.CertifiedHeader
	GetCommitted() *ledger.Version
	GetView() *View

	ReadBlock(height uint64) (*protocol.Block, error)
	ReadRun(firstHeight uint64, targetBytes int) (*Run, error)
	EstimateBytesFrom(height uint64) uint64

	ReadHeader(height uint64) (*protocol.Header, error)
	ReadHeaderHash(height uint64) (protocol.Hash, error)
	ReadHashRun(firstHeight, treeSize uint64) (*HashRun, error)
	CheckHeaderHash(header *protocol.Header) error
	ProveHeader(height uint64, under *protocol.CertifiedHeader) (protocol.HeaderProof, error)
	ProveHistory(height, treeSize uint64) (protocol.Proof, error)
	ProveRange(first, last *protocol.Header) ([]protocol.HeaderProof, error)

	ReadEpochChange(epoch uint64) (*protocol.EpochChange, error)
	ReadCommittee(epoch uint64) (*protocol.Committee, error)
	ProveDocuments(epochs []uint64, treeSize uint64) (protocol.Proof, error)

	BuildSlice(destination protocol.ShardID, peerEpoch, firstIndex uint64, maxEntries int) (*protocol.Slice, error)
	BuildSliceAt(current *View, destination protocol.ShardID, peerEpoch, firstIndex uint64, maxEntries int) (*protocol.Slice, error)
	ProveOutboxPrefix(destination protocol.ShardID, peerEpoch, index uint64) (*protocol.Slice, protocol.Frontier, error)

	GetInventory() *Inventory
	GetFirstHeight() uint64
	ListGaps() []Gap
	FindStoredHeight(minHeight uint64) uint64
	FindIntactHeight(minHeight uint64) uint64
	HasHeaderHash(height uint64) bool
	CountHeaderHashes() uint64
	CanFillGap(other *Inventory) bool
}
