package consensus

import (
	"time"

	"github.com/nalora/nalora/protocol"
)

// areConflicting reports whether two votes of one view are notarize votes for different blocks.
func areConflicting(first, second *protocol.Vote) bool {
	return first.Kind == protocol.VoteNotarize && second.Kind == protocol.VoteNotarize && first.HeaderHash != second.HeaderHash
}

func wrapVote(memberIndex int, signed *SignedVote) *protocol.Certificate {
	certificate := &protocol.Certificate{Vote: signed.Vote}
	certificate.AddSignature(memberIndex, signed.Signature)
	return certificate
}

// detectDoubleVote compares a member's second vote with its first.
func (e *Engine) detectDoubleVote(now time.Time, memberIndex int, first *tallyEntry, second *SignedVote) {
	if first.isAccused || !areConflicting(&first.vote.Vote, &second.Vote) {
		return
	}
	first.isAccused = true
	if e.verifyVote(memberIndex, first.vote) && e.verifyVote(memberIndex, second) {
		e.reportEvidence(now, wrapVote(memberIndex, first.vote), wrapVote(memberIndex, second))
	}
}

// detectVoteConflict compares a member's vote with a valid certificate of the same view.
func (e *Engine) detectVoteConflict(now time.Time, memberIndex int, entry *tallyEntry, certificate *protocol.Certificate) {
	if entry.vote == nil || entry.isAccused || !certificate.HasSigner(memberIndex) || !areConflicting(&entry.vote.Vote, &certificate.Vote) {
		return
	}
	entry.isAccused = true
	if e.verifyVote(memberIndex, entry.vote) {
		e.reportEvidence(now, certificate, wrapVote(memberIndex, entry.vote))
	}
}

// detectCertificateConflict compares a valid certificate with what state already holds. A finalize and a
// nullify vote are evidence only as whole certificates, because a fenced validator may sign both.
func (e *Engine) detectCertificateConflict(now time.Time, state *viewState, certificate *protocol.Certificate) {
	kind := certificate.Vote.Kind
	finalization := state.certificates[protocol.VoteFinalize]
	nullification := state.certificates[protocol.VoteNullify]
	switch known := state.certificates[kind]; {
	case known != nil:
		if areConflicting(&known.Vote, &certificate.Vote) {
			e.reportEvidence(now, known, certificate)
		}
	case kind == protocol.VoteFinalize && nullification != nil:
		e.reportEvidence(now, certificate, nullification)
	case kind == protocol.VoteNullify && finalization != nil:
		e.reportEvidence(now, finalization, certificate)
	case kind == protocol.VoteNotarize && state.tallies[kind] != nil:
		for index := range state.tallies[kind].entries {
			e.detectVoteConflict(now, index, &state.tallies[kind].entries[index], certificate)
		}
	}
}

func (e *Engine) reportEvidence(now time.Time, first, second *protocol.Certificate) {
	e.config.Logger.Warn("a validator signed conflicting votes", "epoch", first.Vote.Epoch, "view", first.Vote.View)
	e.config.Application.ReportEvidence(now, &protocol.Evidence{First: *first, Second: *second})
}
