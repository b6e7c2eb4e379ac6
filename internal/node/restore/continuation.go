package restore

import (
	"errors"
	"fmt"
	"slices"

	"github.com/nalora/nalora/internal/storage/coldstore"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/ceremony"
)

// continuation is blocks that follow the imported ones within the current epoch.
type continuation struct {
	blocks    []*protocol.Block
	proofs    []protocol.HeaderProof // Verified. The last is that of the last block.
	copyCount int                    // Of the copies that list its object.
}

func (c *continuation) getLastHeader() *protocol.Header { return &c.blocks[len(c.blocks)-1].Header }

func (c *continuation) getView() uint64 { return getLastView(c.proofs) }

func getLastView(proofs []protocol.HeaderProof) uint64 {
	return proofs[len(proofs)-1].Certified.Certificate.Vote.View
}

// findContinuation returns nil if the archive has no valid block of the shard's branch after parent, which copyCount copies list.
func (r *restorer) findContinuation(parent *protocol.Header, copyCount int) (*continuation, error) {
	document := &r.Chain.GetCommitted().Committee.Document
	r.verifyRestarts(document)
	var children []*continuation
	rejections, err := r.recovery.ReadSegments(parent.Height+1, func(loaded *coldstore.Segment) error {
		blocks := loaded.Blocks[parent.Height+1-loaded.Blocks[0].Header.Height:]
		if blocks[0].Header.ParentHash != protocol.HashValue(parent) {
			return r.checkOtherBranch(parent, getLastView(loaded.Proofs))
		}
		child, err := verifyContinuation(parent, blocks, loaded, document)
		if err == nil {
			children = append(children, child)
		}
		return err
	})
	if first := r.findFirstNewBlock(parent, children); first != nil {
		children = []*continuation{first}
	} else if err != nil {
		return nil, err
	}
	selected, err := r.selectContinuation(children)
	for _, rejection := range rejections {
		if selected != nil {
			r.addWarning("an object was skipped: %v", rejection.Err)
		} else if err == nil {
			rejection.Err = fmt.Errorf("%w of the block at height %d: %w", coldstore.ErrUnavailable, parent.Height+1, rejection.Err)
			err = r.reportEnd(rejection, copyCount)
		}
	}
	return selected, err
}

// reportEnd takes the reason for which nothing follows the last block, which copyCount copies list. It is an error unless fewer
// copies have the rejected objects, which are then stray ones, or whose upload has not ended.
func (r *restorer) reportEnd(rejection coldstore.Rejection, copyCount int) error {
	if rejection.CopyCount >= min(copyCount, coldstore.RequiredCopies) {
		return rejection.Err
	}
	r.addWarning("only one copy lists further objects, which were skipped: %v", rejection.Err)
	return nil
}

// checkOtherBranch fails unless a ceremony lies between view, that of a segment that does not continue parent, and parent.
func (r *restorer) checkOtherBranch(parent *protocol.Header, view uint64) error {
	tip := r.Chain.Tip()
	if r.isBelowRestart(parent.Height, view) || (tip != nil && ceremony.IsRestartBetween(view, tip.Certificate.Vote.View)) {
		return nil
	}
	return errors.New("it continues another branch; restore into an empty data directory")
}

// verifyContinuation returns those of blocks, a suffix of loaded, that the committee of document has certified.
func verifyContinuation(parent *protocol.Header, blocks []*protocol.Block, loaded *coldstore.Segment, document *protocol.StakeDocument,
) (*continuation, error) {
	child := &continuation{copyCount: loaded.CopyCount}
	for _, proof := range loaded.Proofs {
		header, _ := proof.VerifyInclusion() // The Recovery has checked it.
		if header.Height > parent.Height && header.Epoch == document.Epoch {
			if err := proof.Certified.Verify(parent.Network, document); err != nil {
				return nil, err
			}
			child.blocks, child.proofs = blocks[:header.Height-parent.Height], append(child.proofs, proof)
		}
	}
	if child.proofs == nil {
		return nil, fmt.Errorf("%w: none is of epoch %d", protocol.ErrInvalidCertificate, document.Epoch)
	}
	return child, nil
}

// selectContinuation returns the shortest of one branch, since a ceremony may continue from its end. Of two branches it selects the
// one that a ceremony has kept.
func (r *restorer) selectContinuation(children []*continuation) (selected *continuation, _ error) {
	hasAlternative := len(children) > 1
	children = slices.DeleteFunc(children, func(child *continuation) bool {
		last := child.getLastHeader()
		return (hasAlternative || r.isBelowRestart(last.Height, child.getView())) && r.isReverted(last, child.getView())
	})
	for _, child := range children {
		if selected == nil {
			selected = child
			continue
		}
		commonCount := min(len(child.blocks), len(selected.blocks))
		switch {
		case child.blocks[commonCount-1].Header == selected.blocks[commonCount-1].Header:
			if len(child.blocks) < len(selected.blocks) {
				selected = child
			}
		case ceremony.IsRestartBetween(selected.getView(), child.getView()):
			selected = child
		case !ceremony.IsRestartBetween(child.getView(), selected.getView()):
			return nil, fmt.Errorf("the archive holds two certified histories from height %d, so the shard has forked",
				child.blocks[0].Header.Height)
		}
	}
	return selected, nil
}
