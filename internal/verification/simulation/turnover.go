package simulation

import (
	"slices"
	"time"

	"github.com/nalora/nalora/protocol"
)

// turnoverState is one replacement of members, by the transactions that the union and operators send.
type turnoverState struct {
	resolutionNonce uint64
	leaving         []*host
	joining         []*host // In the order of leaving.
	isRegistering   bool
	isRemoving      bool
}

func (h *host) retire() {
	h.killProcess()
	h.isRetired = true
}

func (s *shard) isMember(h *host) bool {
	return slices.Contains(s.getCommittee().Directory.NodeKeys, h.id)
}

func (s *shard) signOperation(operation protocol.Operation) *protocol.Transaction {
	owner := s.getOwner()
	owner.lastNonce++
	transaction := operation.NewContent(s.networkID, owner.address, owner.lastNonce, s.getExpiry()).Sign(owner.key)
	s.ledger.recordSubmission(s.Now(), transaction)
	return transaction
}

// advanceTurnover takes the next step once the previous one is final.
func (s *shard) advanceTurnover() {
	if !s.replacesMembers() || len(s.history) == 0 {
		return
	}
	state, version := &s.turnover, s.getFinalizedVersion()
	switch {
	case len(state.joining) == 0:
		if s.isFaultPeriod() {
			s.admitCandidates()
		}
	case !state.isRegistering:
		if version.Registry.FindValidator(state.joining[0].id) != nil {
			state.isRegistering = true
			s.registerCandidates(version.Registry)
		}
	case !state.isRemoving:
		if version.Registry.FindValidator(state.joining[0].id).Bond > 0 {
			state.isRemoving = true
			s.removeMembers()
		}
	case !version.Header.IsClosing() && !slices.ContainsFunc(state.leaving, s.isMember):
		s.retireLeavers()
	}
}

func (s *shard) admitCandidates() {
	state, members := &s.turnover, s.getCommittee().Directory.NodeKeys
	count := (2*len(members) + 4) / 5
	if s.profile == profileDisjoint {
		count = len(members)
	}
	state.resolutionNonce++
	resolution := &protocol.Resolution{ResolutionContent: protocol.ResolutionContent{
		Network: s.networkID, Shard: s.id, Nonce: state.resolutionNonce, ValidUntil: s.getExpiry(),
	}}
	for _, index := range s.random.Perm(len(members))[:count] {
		candidate := s.createHost(s.generateKey(), s.generateKey())
		candidate.installSigner(s.random.IntN(2) == 0)
		s.validators = append(s.validators, candidate)
		state.leaving = append(state.leaving, s.hostsByID[members[index]][0])
		state.joining = append(state.joining, candidate)
		resolution.Admissions = append(resolution.Admissions, protocol.Admission{Owner: s.getOwner().address, NodeKey: candidate.id})
	}
	s.logEvent("shard %d replaces %v by %v", s.id, state.leaving, state.joining)
	resolution.Approve(s.unionKey)
	s.submitBatch(s.signOperation(protocol.NewResolutionOperation(resolution)))
}

func (s *shard) registerCandidates(registry *protocol.Registry) {
	var transactions []*protocol.Transaction
	for index, candidate := range s.turnover.joining {
		proof := protocol.NewKeyProof(s.networkID, s.getOwner().address, candidate.nodeKey, candidate.consensusKey)
		transactions = append(transactions,
			s.signOperation(protocol.NewRegisterOperation(proof, registry.FindValidator(s.turnover.leaving[index].id).Bond)))
		candidate.startProcess()
		if s.random.IntN(8) == 0 && s.isFaultPeriod() {
			// It dies either before it is ready, or just as it is about to join.
			untilBoundary := s.getCommittee().Document.EndsAt.Time().Sub(startTime) - s.Now()
			s.RunAfter(s.limitDuration(drawElement(s.random, 0, untilBoundary)), func() {
				s.countEvent("candidate killed")
				candidate.restartProcess(drawDuration(s.random, 100*time.Millisecond, 5*time.Second))
			})
		}
	}
	s.submitBatch(transactions...)
}

func (s *shard) removeMembers() {
	var transactions []*protocol.Transaction
	for _, member := range s.turnover.leaving {
		transactions = append(transactions, s.signOperation(protocol.NewLeaveOperation(member.id)))
	}
	s.submitBatch(transactions...)
}

// retireLeavers stops the validators that have left, and ends the replacement once all candidates have joined.
func (s *shard) retireLeavers() {
	state := &s.turnover
	for _, leaver := range state.leaving {
		leaver.retire()
	}
	if !slices.ContainsFunc(state.joining, func(h *host) bool { return !s.isMember(h) }) {
		s.countEvent("completed replacement")
		*state = turnoverState{resolutionNonce: state.resolutionNonce}
	}
}
