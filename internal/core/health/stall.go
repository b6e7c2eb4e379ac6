package health

import (
	"cmp"
	"slices"
	"time"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// signatureStatus caches the verification of a report's stall signature.
type signatureStatus uint8

const (
	signatureUnchecked signatureStatus = iota
	signatureValid
	signatureInvalid
)

// hasStallEvidence requires a lost quorum, and that members with a third of the stake report no later block than this node has.
// A node that alone is cut off or behind lacks those reports.
func (m *Monitor) hasStallEvidence(now time.Time, summary *Summary) bool {
	if !slices.ContainsFunc(summary.Conditions, func(condition Condition) bool { return condition.Code == CodeQuorumLost }) {
		return false
	}
	var stake uint64
	for _, member := range m.listReporters(now) {
		if member.tip.Height <= m.tip.Height {
			stake += member.stake
		}
	}
	return protocol.IntersectsQuorums(stake, summary.TotalStake)
}

func (m *Monitor) encodeStallStatement(source *report) []byte {
	signedAt := protocol.Timestamp(source.CreatedAt)
	return codec.Encode(protocol.NewStallStatement(m.config.NetworkID, &m.committee.Document, source.Tip.Height, signedAt))
}

// signStallStatement returns the StallSignature for this member's report, or nil if its consensus key is missing.
func (m *Monitor) signStallStatement(own *report) *protocol.Signature {
	key := m.config.GetConsensusKey(&m.committee.Document)
	if key == nil {
		return nil
	}
	return new(key.Sign(m.encodeStallStatement(own)))
}

// hasStallStatement reports whether the newest report of a member has a recent, valid statement for this node's height.
// One unchecked statement of a faulty member would make clients reject the whole proof.
func (m *Monitor) hasStallStatement(now time.Time, memberIndex int) bool {
	record := m.records[m.committee.Directory.NodeKeys[memberIndex]]
	newest := &record.report
	if newest.StallSignature == nil || newest.Tip.Height != m.tip.Height ||
		now.Sub(time.UnixMicro(newest.CreatedAt)).Abs() > reportTimeout {
		return false
	}
	if record.stallStatus == signatureUnchecked {
		record.stallStatus = signatureInvalid
		if m.committee.Document.Members[memberIndex].ConsensusKey.Verify(m.encodeStallStatement(newest), newest.StallSignature) {
			record.stallStatus = signatureValid
		}
	}
	return record.stallStatus == signatureValid
}

// buildStallProof returns the proof with the fewest statements, or nil if they do not reach a third of the stake.
func (m *Monitor) buildStallProof(now time.Time) *protocol.StallProof {
	document := &m.committee.Document
	var signatures []protocol.StallSignature
	for index, id := range m.committee.Directory.NodeKeys {
		if newest := &m.records[id].report; m.hasStallStatement(now, index) {
			signatures = append(signatures, protocol.StallSignature{
				MemberIndex: uint64(index), Time: protocol.Timestamp(newest.CreatedAt), Signature: *newest.StallSignature,
			})
		}
	}
	getStake := func(signed protocol.StallSignature) uint64 { return document.Members[signed.MemberIndex].Stake }
	slices.SortStableFunc(signatures, func(first, second protocol.StallSignature) int {
		return cmp.Compare(getStake(second), getStake(first))
	})
	var stake uint64
	for index, signed := range signatures {
		if stake += getStake(signed); protocol.IntersectsQuorums(stake, document.SumStake()) {
			selected := signatures[:index+1]
			slices.SortFunc(selected, func(first, second protocol.StallSignature) int {
				return cmp.Compare(first.MemberIndex, second.MemberIndex)
			})
			return &protocol.StallProof{Epoch: document.Epoch, Height: m.tip.Height, Signatures: selected}
		}
	}
	return nil
}
