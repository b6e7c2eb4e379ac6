package repair

import (
	"cmp"
	"errors"

	"github.com/nalora/nalora/internal/core/chain/blockstore"
	"github.com/nalora/nalora/internal/core/chain/damage"
	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// maxCommitDistance bounds the search for a commit record from the block of the previous height.
const maxCommitDistance = 16 << 20

var errScanFinished = errors.New("the scan has found its record")

// RecomputeRecord writes the record id from other stored data, or returns damage.ErrUnavailable.
func (r *Repairer) RecomputeRecord(id damage.RecordID) error {
	switch id.GetKind() {
	case damage.KindHistoryNode, damage.KindDocumentNode:
		node, err := r.recomputeNode(id)
		if err == nil {
			r.store.GetTable(id).Put(id.GetIndex(), node)
		}
		return err
	case damage.KindEpoch:
		return r.recoverEpochRecord(id.GetIndex())
	case damage.KindBlock:
		return r.recoverBlock(id.GetIndex())
	default:
		return damage.ErrUnavailable
	}
}

func (r *Repairer) recomputeNode(id damage.RecordID) (protocol.Hash, error) {
	level, index := blockstore.LocateNode(id.GetIndex())
	switch {
	case level > 0:
		children, err := r.store.GetAccumulator(id.GetKind()).ReadNodes(level-1, 2*index, 2*index+2)
		if err != nil {
			return protocol.Hash{}, err
		}
		return protocol.HashChildren(children[0], children[1]), nil
	case id.GetKind() == damage.KindHistoryNode:
		header, err := r.store.ReadHeader(index)
		if err != nil {
			return protocol.Hash{}, err
		}
		return protocol.HashValue(header), nil
	default:
		committee, err := r.store.ReadCommittee(index)
		if err != nil {
			return protocol.Hash{}, err
		}
		return protocol.HashValue(&committee.Document), nil
	}
}

// recoverEpochRecord rebuilds the record from the state while its closing block is the tip. Otherwise, once no peer has
// a copy, it searches the whole log, because only the record's row may be damaged.
func (r *Repairer) recoverEpochRecord(epoch uint64) error {
	if current := r.store.GetView(); current.Tip != nil && current.Tip.Header.IsClosing() && current.Tip.Header.Epoch == epoch {
		return r.store.AppendEpochRecord(current.BuildEpochRecord())
	}
	if !r.store.Damage.GetState().Missing.Contains(uint64(damage.KindEpoch) + epoch) {
		return damage.ErrUnavailable
	}
	var copies [][]byte
	_, err := r.store.EpochLog.Scan(0, r.store.EpochLog.GetEnd(), store.Visitor{VisitRecord: func(_ store.Position, encoded []byte) error {
		var record blockstore.EpochRecord
		if codec.Decode(encoded, &record) == nil && record.Change.Closing.Header.Epoch == epoch {
			copies = append(copies, encoded)
		}
		return nil
	}})
	for _, encoded := range copies {
		if r.storeEpochCopy(epoch, encoded) == nil { // An aborted snapshot can have left a record of a fork.
			return nil
		}
	}
	return cmp.Or(err, damage.ErrUnavailable)
}

// recoverBlock searches the log from the block of the previous height on. If the block at height and its commit record
// are intact, it restores their row. If only the block is, and no peer has a copy, it commits that without a certificate.
func (r *Repairer) recoverBlock(height uint64) error {
	var found blockstore.Location
	if height > 1 {
		previous, log, err := r.store.ReadCommitRecord(height - 1)
		if err != nil {
			return err
		}
		found = blockstore.Location{Position: previous.BlockPosition, IsBackfilled: log == r.store.BackfillLog}
	}
	var block *protocol.Block
	var record blockstore.CommitRecord
	log := r.store.GetBlockLog(found)
	_, err := log.Scan(found.Position, found.Position+maxCommitDistance, store.Visitor{
		VisitRecord: func(position store.Position, encoded []byte) error {
			if blockstore.IsCommitRecord(encoded) && codec.Decode(encoded, &record) == nil && record.Header.Height >= height {
				found.Position = position
				return errScanFinished
			}
			if candidate := new(protocol.Block); block == nil && codec.Decode(encoded, candidate) == nil &&
				candidate.Header.Height == height && r.store.CheckHeaderHash(&candidate.Header) == nil &&
				blockstore.CheckBodyHash(candidate) == nil {
				block = candidate
			}
			return nil
		},
	})
	if err != nil && !errors.Is(err, errScanFinished) {
		return err
	}
	if record.Header.Height == height && !errors.Is(r.store.CheckHeaderHash(&record.Header), blockstore.ErrConflict) {
		if _, err := blockstore.ReadBlockOf(&record, log); err == nil {
			r.store.HeightIndex.Put(height, found.EncodeRow())
			return nil
		}
	}
	if block == nil || !r.store.Damage.GetState().Missing.Contains(uint64(damage.KindBlock)+height) {
		return damage.ErrUnavailable
	}
	return r.StoreRecoveredBlock(block)
}

// StoreRecoveredBlock commits a verified block without its certificate, unless it closes an epoch.
func (r *Repairer) StoreRecoveredBlock(block *protocol.Block) error {
	record := blockstore.CommitRecord{Header: block.Header}
	if block.Header.IsClosing() { // A run ends with the certificate of its epoch.
		change, err := r.store.ReadEpochChange(block.Header.Epoch)
		if err != nil {
			return err
		}
		record.Certificate = &change.Closing.Certificate
	}
	return r.store.AppendBackfill(block, &record)
}

// IsBlockIntact reports whether the height index leads to the finalized block, also if the inventory lacks height.
func (r *Repairer) IsBlockIntact(height uint64) bool {
	record, log, err := r.store.DecodeCommitRecord(height)
	if err == nil {
		_, err = blockstore.ReadBlockOf(record, log)
	}
	return err == nil && r.store.CheckHeaderHash(&record.Header) == nil
}

// Repairer works on one store.
type Repairer struct {
	store *blockstore.Store
}

// New returns the Repairer of target.
func New(target *blockstore.Store) *Repairer { return &Repairer{target} }
