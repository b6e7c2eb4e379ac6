package crosscheck

import (
	"errors"
	"fmt"
	"time"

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
func (w *Witness) IsHalted() bool { return w.evidence != nil }

// ListConditions returns the condition of a halted node.
func (w *Witness) ListConditions() []health.Condition {
	if w.evidence == nil {
		return nil
	}
	return []health.Condition{health.CodeFork.NewCondition("%s; the evidence is in %s", w.evidence, w.getEvidencePath())}
}

func (w *Witness) getEvidencePath() string {
	return w.config.FS.PathJoin(w.config.SignerDirectory, EvidenceFileName)
}

func (w *Witness) loadEvidence() error {
	log, records, err := store.OpenLog(w.config.FS, w.getEvidencePath())
	if err == nil {
		err = log.Abandon()
	}
	if err == nil && len(records) > 0 {
		w.evidence, w.isEvidenceSaved = new(Evidence), true
		err = codec.Decode(records[0], w.evidence)
	}
	if err != nil {
		return fmt.Errorf("read the evidence of a fork in %s: %w", w.getEvidencePath(), err)
	}
	return nil
}

// saveEvidence runs off the loop.
func (w *Witness) saveEvidence() error {
	log, _, err := store.OpenLog(w.config.FS, w.getEvidencePath())
	if err != nil {
		return err
	}
	return errors.Join(log.Rewrite([][]byte{codec.Encode(w.evidence)}), log.Abandon())
}

// compareHeader checks an unverified header, which may be nil, against the local chain. Signatures are verified only if
// they conflict. A higher header of a later view proves nothing here, so its holder makes the comparison.
func (w *Witness) compareHeader(source peer.ID, shown *protocol.CertifiedHeader) {
	tip, document := w.config.Chain.Tip(), w.getDocument()
	if shown == nil || tip == nil || shown.Header.Epoch != document.Epoch || tip.Header.Epoch != document.Epoch ||
		shown.Header == tip.Header {
		return
	}
	evidence, isFork := &Evidence{Second: protocol.HeaderProof{Certified: *shown}}, false
	w.runForPeer(source, func() {
		var err error
		evidence.First, err = w.config.Chain.ProveHeader(min(shown.Header.Height, tip.Header.Height), tip)
		isFork = err == nil && evidence.verifyFork(w.network, document) == nil
	}, func() {
		if !isFork {
			return
		}
		w.haltNode(source, evidence)
		if !w.IsHalted() && source != w.config.Self { // The peer is on an abandoned branch, and cannot build the evidence itself.
			w.sendMessage(source, &message{evidence: evidence})
		}
	})
}

// handleEvidence ignores evidence of another epoch, since the keys of a past one may have leaked. A halted peer repeats its
// evidence, so that of a resolved fork is verified only once.
func (w *Witness) handleEvidence(source peer.ID, evidence *Evidence) error {
	document := w.getDocument()
	if evidence.First.Certified.Header.Epoch != document.Epoch || (w.abandonedPeers[source] && w.isResolved(evidence)) {
		return nil
	}
	err := evidence.verifyFork(w.network, document)
	if err == nil {
		w.haltNode(source, evidence)
	}
	return err
}

// isResolved reports whether a restart ceremony lies between a certificate of evidence and the tip. The union has then chosen
// this node's branch, and only the nodes of the other one halt.
func (w *Witness) isResolved(evidence *Evidence) bool {
	tip, first, second := w.config.Chain.Tip(), &evidence.First.Certified, &evidence.Second.Certified
	return tip != nil && tip.Header.Epoch == first.Header.Epoch &&
		ceremony.IsRestartBetween(min(first.Certificate.Vote.View, second.Certificate.Vote.View), tip.Certificate.Vote.View)
}

// haltNode takes verified evidence from source, and halts unless the fork is resolved.
func (w *Witness) haltNode(source peer.ID, evidence *Evidence) {
	switch {
	case w.evidence != nil:
	case w.isResolved(evidence):
		if !w.abandonedPeers[source] {
			w.abandonedPeers[source] = true
			w.config.Logger.Warn("a peer holds a history that a restart ceremony has abandoned",
				"peer", source, "evidence", evidence.String())
		}
	default:
		w.evidence, w.exchangeAt = evidence, time.Time{}
		w.config.Logger.Error("halting: the shard has two certified histories", "evidence", evidence.String())
	}
}

// publishEvidence sends the evidence to the shard's nodes, and stores it until that succeeds.
func (w *Witness) publishEvidence() {
	for _, id := range w.listLocalPeers() {
		w.sendMessage(id, &message{evidence: w.evidence})
	}
	if w.isEvidenceSaved || w.isSaving {
		return
	}
	w.isSaving = true
	var err error
	w.config.Executor.Go(func() { err = w.saveEvidence() }, func(time.Time) {
		w.isSaving, w.isEvidenceSaved = false, err == nil
		if err != nil {
			w.config.Logger.Error("cannot store the evidence of a fork", "error", err)
		}
	})
}
