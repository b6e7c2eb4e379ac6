package damage

import (
	"fmt"

	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol"
)

// RecordID names one unit of repair: its kind in the highest bits, and an index. Except for checkpoints and
// manifests, an ID names the same data on every node of a shard.
type RecordID uint64

// Kinds of records, in the order in which the scrubber reads them. Each is the ID of its record at index 0.
const (
	KindManifest     RecordID = iota << IndexBits // The index is 0 for the current manifest, and 1 for the fallback.
	KindCheckpoint                                // The index is the checkpoint's ID.
	KindHistoryNode                               // The index is a row of the table of header hashes.
	KindDocumentNode                              // The index is a row of the table of stake documents.
	KindEpoch                                     // An epoch record with its row of the epoch index.
	KindOutboxPage                                // The index is the destination, followed by pageNumberBits.
	KindBlock                                     // A block with its commit record and its row of the height index.
)

const (
	// IndexBits is the width of the index in a RecordID.
	IndexBits      = 60
	pageNumberBits = 48
)

// GetKind returns one of the Kind constants.
func (id RecordID) GetKind() RecordID { return id >> IndexBits << IndexBits }

// GetIndex returns the index of the record within its kind.
func (id RecordID) GetIndex() uint64 { return uint64(id - id.GetKind()) }

// GetKindRange returns all IDs of the kind of id.
func (id RecordID) GetKindRange() store.Range {
	return store.Range{Begin: uint64(id.GetKind()), End: uint64(id.GetKind()) + 1<<IndexBits}
}

// NewPageID returns the ID of a page of the outbox for destination.
func NewPageID(destination protocol.ShardID, pageNumber uint64) RecordID {
	return KindOutboxPage + RecordID(destination)<<pageNumberBits + RecordID(pageNumber)
}

// SplitPageID is the inverse of NewPageID.
func (id RecordID) SplitPageID() (destination protocol.ShardID, pageNumber uint64) {
	return protocol.ShardID(id.GetIndex() >> pageNumberBits), id.GetIndex() % (1 << pageNumberBits)
}

func (id RecordID) String() string {
	switch index := id.GetIndex(); id.GetKind() {
	case KindManifest:
		return "the record in " + [...]string{"manifest/", "fallback-manifest/"}[index%2]
	case KindCheckpoint:
		return fmt.Sprintf("checkpoint %d", index)
	case KindHistoryNode:
		return fmt.Sprintf("row %d of the table of header hashes", index)
	case KindDocumentNode:
		return fmt.Sprintf("row %d of the table of stake documents", index)
	case KindEpoch:
		return fmt.Sprintf("the record of epoch %d", index)
	case KindOutboxPage:
		destination, pageNumber := id.SplitPageID()
		return fmt.Sprintf("page %d of the outbox for shard %d", pageNumber, destination)
	default:
		return fmt.Sprintf("the block at height %d", index)
	}
}
