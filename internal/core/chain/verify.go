package chain

import (
	"context"
	"errors"
	"fmt"

	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol"
)

// VerifyAncestry checks, by hashes instead of checksums, that every stored header, epoch record and accumulator node
// belongs to the tip. Below a gap of header hashes, it can only check them against each other.
func (c *Chain) VerifyAncestry(ctx context.Context) error {
	committed := c.GetCommitted()
	for _, trusted := range [...]struct {
		kind RecordID
		tree protocol.Tree
	}{{kindHistoryNode, c.history.ComputeTree()}, {kindDocumentNode, committed.Header.Documents}} {
		frontier, err := c.getAccumulator(trusted.kind).readFrontier(trusted.tree.Size)
		if err != nil {
			return err
		}
		if frontier.ComputeTree() != trusted.tree {
			return fmt.Errorf("%w: the root above %s", ErrConflict, trusted.kind)
		}
		for row := range computeNodeRow(0, trusted.tree.Size) {
			if err := errors.Join(ctx.Err(), c.verifyNode(trusted.kind+RecordID(row))); err != nil {
				return err
			}
		}
	}
	for epoch := range committed.Committee.Document.Epoch {
		record, err := c.readEpochRecord(epoch)
		if err == nil {
			err = errors.Join(record.verifyChannels(len(c.config.Genesis.Shards)),
				ignoreUnavailable(c.CheckHeaderHash(&record.change.Closing.Header)))
		}
		if err != nil {
			return fmt.Errorf("end of epoch %d: %w", epoch, err)
		}
	}
	return nil
}

// verifyNode compares a stored node with its children, or a leaf with the header or document that it hashes.
func (c *Chain) verifyNode(id RecordID) error {
	stored, err := c.readNode(id)
	if err != nil {
		return ignoreUnavailable(err)
	}
	recomputed, err := c.recomputeNode(id)
	if errors.Is(err, store.ErrDamaged) && c.ApplyOwnerDeletions() == nil {
		recomputed, err = c.recomputeNode(id)
	}
	if err != nil || recomputed == stored {
		return ignoreUnavailable(err)
	}
	if level, height := locateNode(id.getIndex()); level == 0 && id.getKind() == kindHistoryNode {
		id = kindBlock + RecordID(height)
	}
	return fmt.Errorf("%w: %s", ErrConflict, id)
}

// ignoreUnavailable returns nil for data that the node need not have.
func ignoreUnavailable(err error) error {
	if errors.Is(err, ErrUnavailable) && !errors.Is(err, store.ErrDamaged) {
		return nil
	}
	return err
}
