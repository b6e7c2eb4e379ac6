package consensus

import (
	"slices"

	"github.com/nalora/nalora/protocol"
)

// A restart and the queries of other shards trust every stored block. So a member stores the block of a Result without a majority only
// once a certificate names that block or a descendant.

// retainCertificates keeps the certificates that the member at memberIndex has sent for its own queued proposals. A member that trails
// the leader's messages skips those as obsolete, and may have no other proof of their results.
func (s *epochState) retainCertificates(memberIndex int, certificates []*protocol.Certificate) {
	for _, certificate := range certificates {
		vote := &certificate.Vote
		proposal := s.findProposal(vote.View)
		if proposal != nil && vote.Kind != protocol.VoteNullify && s.getLeaderIndex(vote.View) == memberIndex {
			proposal.unverifiedCertificate = certificate
		}
	}
}

// certifyResults sets isResultCertified. It starts with the newest result, so that one certificate proves a whole run.
func (e *Engine) certifyResults() {
	var certifiedParentHash protocol.Hash
	for _, proposal := range slices.Backward(e.epoch.proposals) {
		if proposal.result == nil {
			continue
		}
		if !proposal.isResultCertified && proposal.view < e.epoch.view {
			hash := protocol.HashValue(&proposal.result.Header)
			proposal.isResultCertified = hash == certifiedParentHash || e.isBlockCertified(proposal, hash)
		}
		if proposal.isResultCertified {
			certifiedParentHash = proposal.result.Header.ParentHash
		}
	}
}

// isBlockCertified reports whether a certificate of the view of proposal names hash. It verifies a retained one at most once.
func (e *Engine) isBlockCertified(proposal *pendingProposal, hash protocol.Hash) bool {
	if known := e.epoch.getBlockCertificate(proposal.view); known != nil {
		return known.Vote.HeaderHash == hash
	}
	retained := proposal.unverifiedCertificate
	proposal.unverifiedCertificate = nil
	return retained != nil && retained.Vote.HeaderHash == hash && e.verifyCertificate(retained) == nil
}
