package simulation

import (
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
	"github.com/nalora/nalora/protocol/signature"
)

// hasQuorum does not use the production arithmetic, which it checks. Simulated stakes are small.
func hasQuorum(document *protocol.StakeDocument, isIncluded func(memberIndex int) bool) bool {
	var includedStake, excludedStake uint64
	for index, member := range document.Members {
		if isIncluded(index) {
			includedStake += member.Stake
		} else {
			excludedStake += member.Stake
		}
	}
	return includedStake > 2*excludedStake
}

// checkThreshold checks a certificate that a replica has accepted against the finalized committee of its epoch.
func (s *shard) checkThreshold(holder *host, certificate *protocol.Certificate) {
	vote := &certificate.Vote
	if vote.Epoch >= uint64(len(s.committees)) {
		s.reportViolation(TagThreshold, "%s holds a certificate of epoch %d, which has not begun", holder, vote.Epoch)
		return
	}
	document, message := &s.committees[vote.Epoch].Document, codec.Encode(vote)
	var items []signature.Item
	for index, signed := range certificate.ListSignatures() {
		items = append(items, document.Members[index].ConsensusKey.NewBatchItem(message, signed))
	}
	s.checkFact(TagThreshold, hasQuorum(document, certificate.HasSigner) && len(signature.FindInvalid(items)) == 0,
		"%s holds a certificate for view %d of epoch %d without a quorum of valid signatures", holder, vote.View, vote.Epoch)
}
