package crosscheck

import (
	"time"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// Evidence of a closed epoch halts nobody, because its keys may have leaked. A node that is catching up cannot tell that its epoch
// has closed. So it halts, and resumes once a peer proves that the closing block descends from its tip.

// closedBranch proves a header hash in the History of a closing header.
type closedBranch struct {
	closing protocol.CertifiedHeader
	proof   protocol.Proof
}

func (b *closedBranch) code(c *codec.Codec) {
	b.closing.Code(c)
	b.proof.Code(c)
}

// requestClosedBranch asks a random peer.
func (c *Checker) requestClosedBranch() {
	if peers := c.listLocalPeers(); len(peers) > 0 {
		c.sendMessage(peers[c.config.Random.IntN(len(peers))], &message{
			isRequest: true, epoch: c.getDocument().Epoch, haltedHeight: new(c.config.Chain.GetCommitted().Header.Height),
		})
	}
}

func (c *Checker) serveClosedBranch(requester peer.ID, epoch, height uint64) {
	c.runForPeer(requester, func() {
		change, err := c.config.Chain.ReadEpochChange(epoch)
		if err != nil {
			return
		}
		if proof, err := c.config.Chain.ProveHistory(height, change.Closing.Header.Height); err == nil {
			c.sendMessage(requester, &message{closedBranch: &closedBranch{closing: change.Closing, proof: proof}})
		}
	}, func() {})
}

// handleClosedBranch discards the evidence of a halted node if branch verifies for its tip.
func (c *Checker) handleClosedBranch(branch *closedBranch) error {
	committed, closing := c.config.Chain.GetCommitted(), &branch.closing
	if c.evidence == nil || c.isSaving || !closing.Header.IsClosing() || closing.Header.Epoch != c.getDocument().Epoch ||
		closing.Header.History.VerifyLeaf(committed.Header.Height, committed.Hash, branch.proof) != nil {
		return nil
	}
	err := closing.Verify(c.network, c.getDocument())
	if err != nil {
		return err
	}
	c.isSaving = true
	var removalErr error
	c.config.Executor.Go(func() { removalErr = c.rewriteLog(c.getEvidencePath(), nil) }, func(time.Time) {
		if c.isSaving = false; removalErr == nil { // Otherwise the next response repeats it.
			c.config.Logger.Warn("resuming: the epoch of the evidence has closed on this node's branch", "evidence", c.evidence.String())
			c.evidence, c.isEvidenceSaved, c.firstOpenEpoch = nil, false, closing.Header.Epoch+1
		}
	})
	return nil
}
