package repair

import (
	"context"
	"errors"
	"fmt"

	"github.com/nalora/nalora/internal/core/chain/blockstore"
	"github.com/nalora/nalora/internal/core/chain/damage"
	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol"
)

// VerifyAncestry checks, by hashes instead of checksums, that every stored header, epoch record and accumulator node
// belongs to the tip. Below a gap of header hashes, it can only check them against each other.
//
// history is the tree of all header hashes. applyDeletions is called before a block counts as damaged.
func (r *Repairer) VerifyAncestry(ctx context.Context, history protocol.Tree, applyDeletions func() error) error {
	committed := r.store.GetCommitted()
	for _, trusted := range [...]struct {
		kind damage.RecordID
		tree protocol.Tree
	}{{damage.KindHistoryNode, history}, {damage.KindDocumentNode, committed.Header.Documents}} {
		frontier, err := r.store.GetAccumulator(trusted.kind).ReadFrontier(trusted.tree.Size)
		if err != nil {
			return err
		}
		if frontier.ComputeTree() != trusted.tree {
			return fmt.Errorf("%w: the root above %s", blockstore.ErrConflict, trusted.kind)
		}
		for row := range blockstore.ComputeNodeRow(0, trusted.tree.Size) {
			if err := errors.Join(ctx.Err(), r.verifyNode(trusted.kind+damage.RecordID(row), applyDeletions)); err != nil {
				return err
			}
		}
	}
	for epoch := range committed.Committee.Document.Epoch {
		record, err := r.store.ReadEpochRecord(epoch)
		if err == nil {
			err = errors.Join(record.VerifyChannels(len(committed.Channels)),
				damage.IgnoreUnavailable(r.store.CheckHeaderHash(&record.Change.Closing.Header)))
		}
		if err != nil {
			return fmt.Errorf("end of epoch %d: %w", epoch, err)
		}
	}
	return nil
}

// verifyNode compares a stored node with its children, or a leaf with the header or document that it hashes.
func (r *Repairer) verifyNode(id damage.RecordID, applyDeletions func() error) error {
	stored, err := r.store.ReadNode(id)
	if err != nil {
		return damage.IgnoreUnavailable(err)
	}
	recomputed, err := r.recomputeNode(id)
	if errors.Is(err, store.ErrDamaged) && applyDeletions() == nil {
		recomputed, err = r.recomputeNode(id)
	}
	if err != nil || recomputed == stored {
		return damage.IgnoreUnavailable(err)
	}
	if level, height := blockstore.LocateNode(id.GetIndex()); level == 0 && id.GetKind() == damage.KindHistoryNode {
		id = damage.KindBlock + damage.RecordID(height)
	}
	return fmt.Errorf("%w: %s", blockstore.ErrConflict, id)
}
