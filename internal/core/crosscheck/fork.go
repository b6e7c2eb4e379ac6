package crosscheck

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/health"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/ceremony"
	"github.com/nalora/nalora/protocol/codec"
)

// EvidenceFileName is the store.Log in the signer directory that holds the Evidence of a halted node.
const EvidenceFileName = "fork.log"

// IsHalted reports whether the node has seen a fork. It must then neither sign nor commit anything.
func (c *Checker) IsHalted() bool { return c.evidence != nil }

// ListConditions returns the condition of a halted node.
func (c *Checker) ListConditions() []health.Condition {
	if c.evidence == nil {
		return nil
	}
	return []health.Condition{health.CodeFork.NewCondition("%s; the evidence is in %s", c.evidence, c.getEvidencePath())}
}

func (c *Checker) getEvidencePath() string {
	return c.config.FS.PathJoin(c.config.SignerDirectory, EvidenceFileName)
}

func (c *Checker) loadEvidence() (err error) {
	c.evidence, err = ReadEvidence(c.config.FS, c.config.SignerDirectory)
	c.isEvidenceSaved = c.evidence != nil
	return err
}

// ReadEvidence returns the content of EvidenceFileName in signerDirectory, and writes nothing. It returns nil unless the node is halted:
// one that has resumed leaves an empty log.
func ReadEvidence(fileSystem vfs.FS, signerDirectory string) (evidence *Evidence, _ error) {
	path := fileSystem.PathJoin(signerDirectory, EvidenceFileName)
	log, records, err := store.OpenLog(fileSystem, path)
	if err == nil {
		err = log.Abandon()
	}
	if err == nil && len(records) > 0 {
		evidence = new(Evidence)
		err = codec.Decode(records[0], evidence)
	}
	if err != nil {
		return nil, fmt.Errorf("read the evidence of a fork in %s: %w", path, err)
	}
	return evidence, nil
}

// rewriteLog runs off the loop.
func (c *Checker) rewriteLog(path string, records [][]byte) error {
	log, _, err := store.OpenLog(c.config.FS, path)
	if err != nil {
		return err
	}
	return errors.Join(log.Rewrite(records), log.Abandon())
}

// compareHeader checks an unverified header, which may be nil, against the local chain. Signatures are verified only if
// they conflict. A higher header of a later view proves nothing here, so its holder makes the comparison.
func (c *Checker) compareHeader(source peer.ID, shown *protocol.CertifiedHeader) {
	tip, document := c.config.Chain.Tip(), c.getDocument()
	if shown == nil || tip == nil || shown.Header.Epoch != document.Epoch || tip.Header.Epoch != document.Epoch ||
		shown.Header == tip.Header {
		return
	}
	evidence, isFork := &Evidence{Second: protocol.HeaderProof{Certified: *shown}}, false
	c.runForPeer(source, func() {
		isFork = c.proveOwnBlock(evidence, tip) == nil && evidence.verifyFork(c.network, document) == nil
	}, func() {
		if !isFork {
			return
		}
		c.haltNode(source, evidence)
		if !c.IsHalted() && source != c.config.Self { // The peer is on an abandoned branch, and cannot build the evidence itself.
			c.sendMessage(source, &message{evidence: evidence})
		}
	})
}

// proveOwnBlock completes evidence with the local block at the height of evidence.Second, or with tip if that is lower.
// It runs off the loop.
func (c *Checker) proveOwnBlock(evidence *Evidence, tip *protocol.CertifiedHeader) (err error) {
	height := min(evidence.Second.Certified.Header.Height, tip.Header.Height)
	if evidence.First, err = c.config.Chain.ProveHeader(height, tip); !errors.Is(err, chain.ErrUnavailable) {
		return err
	}
	evidence.First = protocol.HeaderProof{Certified: *tip}
	evidence.deletedAncestor, err = c.proveHash(height, tip)
	return err
}

// proveHash runs off the loop. It returns nil with an error.
func (c *Checker) proveHash(height uint64, under *protocol.CertifiedHeader) (*hashProof, error) {
	hash, hashErr := c.config.Chain.ReadHeaderHash(height)
	proof, proofErr := c.config.Chain.ProveHistory(height, under.Header.Height)
	if err := errors.Join(hashErr, proofErr); err != nil {
		return nil, err
	}
	return &hashProof{hash, proof}, nil
}

// handleEvidence ignores evidence of another epoch, since the keys of a past one may have leaked. A halted peer repeats its
// evidence, so that of a resolved fork is verified only once.
func (c *Checker) handleEvidence(source peer.ID, evidence *Evidence) error {
	if record := c.findResolvingOrder(evidence); record != nil {
		c.sendMessage(source, &message{epoch: math.MaxUint64, order: record.Order}) // It responds to no request.
	}
	document := c.getDocument()
	if evidence.First.Certified.Header.Epoch != document.Epoch || (c.abandonedPeers[source] && c.isResolved(evidence)) {
		return nil
	}
	err := evidence.verifyFork(c.network, document)
	if err == nil {
		c.haltNode(source, evidence)
	}
	return err
}

// findResolvingOrder returns the newest order of this shard whose view is above a certificate of evidence, or nil.
func (c *Checker) findResolvingOrder(evidence *Evidence) *orderRecord {
	lowerView, _ := evidence.getViews()
	return c.findNewestOwnOrder(func(record *orderRecord) bool {
		return record.Epoch <= evidence.First.Certified.Header.Epoch && lowerView < record.view
	})
}

// isResolved reports whether the union has decided the fork of evidence by a restart order, and not against this node's tip. A node
// without the order recognizes the ceremony by the views.
func (c *Checker) isResolved(evidence *Evidence) bool {
	tip, first, second := c.config.Chain.Tip(), &evidence.First.Certified.Header, &evidence.Second.Certified.Header
	lowerView, higherView := evidence.getViews()
	if c.isDeclaredLost(lowerView) {
		return false
	}
	if record := c.findResolvingOrder(evidence); record != nil {
		isTipCompared := tip != nil && (tip.Header == *first || tip.Header == *second)
		return !isTipCompared || tip.Certificate.Vote.View >= record.view || higherView < record.view
	}
	return tip != nil && tip.Header.Epoch == first.Epoch && ceremony.IsRestartBetween(lowerView, tip.Certificate.Vote.View)
}

// haltNode takes verified evidence from source, and halts unless the fork is resolved.
func (c *Checker) haltNode(source peer.ID, evidence *Evidence) {
	epoch := evidence.First.Certified.Header.Epoch
	switch {
	case c.evidence != nil, epoch < c.firstOpenEpoch:
	case c.config.Chain.Tip() == nil && epoch < c.config.Directory.GetCommittee(c.shard).Document.Epoch:
	case c.isResolved(evidence), c.isForeignNode(source):
		if !c.abandonedPeers[source] {
			c.abandonedPeers[source] = true
			c.config.Logger.Warn("a peer holds a history that a restart ceremony has abandoned",
				"peer", source, "evidence", evidence.String())
		}
	default:
		c.storeEvidence(evidence)
	}
}

// storeEvidence halts the node. The next Tick publishes evidence.
func (c *Checker) storeEvidence(evidence *Evidence) {
	c.evidence, c.exchangeAt = evidence, time.Time{}
	c.config.Logger.Error("halting: the shard has two certified histories", "evidence", evidence.String())
}

// publishEvidence sends the evidence to the shard's nodes, and stores it until that succeeds.
func (c *Checker) publishEvidence() {
	report := &message{evidence: c.evidence}
	if record := c.findResolvingOrder(c.evidence); record != nil { // Only a running node can tell whether it has taken effect.
		report.order = record.Order
	}
	for _, id := range c.listLocalPeers() {
		c.sendMessage(id, report)
	}
	if c.isEvidenceSaved || c.isSaving {
		return
	}
	c.isSaving = true
	var err error
	c.config.Executor.Go(func() { err = c.rewriteLog(c.getEvidencePath(), [][]byte{codec.Encode(c.evidence)}) }, func(time.Time) {
		c.isSaving, c.isEvidenceSaved = false, err == nil
		if err != nil {
			c.config.Logger.Error("cannot store the evidence of a fork", "error", err)
		}
	})
}
