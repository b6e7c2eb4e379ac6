package staking

import (
	"slices"

	"github.com/nalora/nalora/protocol"
)

// firstProtocolVersion is the lowest version that a Ready notice can announce, so every ready validator has it.
const firstProtocolVersion = 1

// selection computes the stake of every validator in the next epoch.
type selection struct {
	validators []protocol.Validator
	isDeferred []bool // The validator's join or increase would give it 1/3 of the stake or more.
	stakes     []uint64
	// awaitsSuccessors makes exits respect computeMinimumTotal.
	awaitsSuccessors bool
}

// selectStakes returns the next stake of each validator, after the deferral rules.
func selectStakes(validators []protocol.Validator, awaitsSuccessors bool) []uint64 {
	s := selection{
		validators: validators, isDeferred: make([]bool, len(validators)), stakes: make([]uint64, len(validators)),
		awaitsSuccessors: awaitsSuccessors,
	}
	// Each repetition defers one more validator, so there are at most len(validators).
	for {
		s.applyIncreases()
		s.applyDecreases()
		index := s.findExcessiveIncrease()
		if index < 0 {
			break
		}
		s.isDeferred[index] = true
	}
	if sumStakes(s.stakes) == 0 {
		// Evidence against every member is beyond the fault model, but a committee cannot be empty.
		for index := range validators {
			s.stakes[index] = validators[index].Stake
		}
	}
	return s.stakes
}

func sumStakes(stakes []uint64) (totalStake uint64) {
	for _, stake := range stakes {
		totalStake += stake
	}
	return totalStake
}

// applyIncreases starts from the current stakes without the ejected, and adds the joins and increases
// of ready validators. Joins that could exceed protocol.MaxCommitteeSize are deferred.
func (s *selection) applyIncreases() {
	memberCount := 0
	for index := range s.validators {
		s.stakes[index] = 0
		if s.validators[index].Stake > 0 && !s.validators[index].IsEjected {
			s.stakes[index] = s.validators[index].Stake
			memberCount++
		}
	}
	for index := range s.validators {
		validator := &s.validators[index]
		if validator.ComputeTargetStake() <= validator.Stake || validator.ReadyVersion == 0 || s.isDeferred[index] {
			continue
		}
		if validator.Stake == 0 {
			memberCount++
			if memberCount > protocol.MaxCommitteeSize {
				continue
			}
		}
		s.stakes[index] = validator.ComputeTargetStake()
	}
}

// computeMinimumTotal returns the smaller of the current total stake and the total after all exits, decreases and joins.
// A faulty member's share of it is no higher than in the current committee or in the intended one. It counts no unready
// increase, with which any member could hold back every exit, and no join that waits for an exit from a full committee.
func (s *selection) computeMinimumTotal() uint64 {
	if !s.awaitsSuccessors {
		return 0
	}
	var currentTotal, intendedTotal uint64
	hasUnregistered := false
	for index := range s.validators {
		validator := &s.validators[index]
		if validator.IsEjected {
			continue
		}
		currentTotal += validator.Stake
		if target := validator.ComputeTargetStake(); validator.Stake == 0 && (validator.ReadyVersion == 0 || s.isDeferred[index]) {
			intendedTotal += target
			hasUnregistered = hasUnregistered || (validator.IsAdmitted && target == 0)
		} else {
			intendedTotal += min(s.stakes[index], target)
		}
	}
	if hasUnregistered {
		return currentTotal // The stake of an admitted validator is unknown until it registers.
	}
	return min(currentTotal, intendedTotal)
}

// applyDecreases applies exits and decreases while ready members keep a quorum, and exits only down to the minimum total. Those
// of unready members only raise the ready share, so they go first. While the shard has a candidate, a ready member
// also stays if its exit would let one member stall the shard: it waits for its replacement.
func (s *selection) applyDecreases() {
	previousStakes, minimumTotal := slices.Clone(s.stakes), s.computeMinimumTotal()
	canDecrease := func(index int) bool {
		stake, target := s.stakes[index], s.validators[index].ComputeTargetStake()
		return target < stake && (target > 0 || sumStakes(s.stakes)-stake >= minimumTotal)
	}
	for index := range s.validators {
		if s.validators[index].ReadyVersion == 0 && canDecrease(index) {
			s.stakes[index] = s.validators[index].ComputeTargetStake()
		}
	}
	if !hasReadyQuorum(s.validators, s.stakes, firstProtocolVersion) {
		s.stakes = previousStakes
		return
	}
	hasCandidate := slices.ContainsFunc(s.validators, func(validator protocol.Validator) bool { return validator.IsCandidate() })
	for index := range s.validators {
		if stake := s.stakes[index]; canDecrease(index) {
			s.stakes[index] = s.validators[index].ComputeTargetStake()
			if !hasReadyQuorum(s.validators, s.stakes, firstProtocolVersion) || (hasCandidate && s.isConcentrated()) {
				s.stakes[index] = stake
			}
		}
	}
}

// isConcentrated reports whether the stake that some member intends to keep is 1/3 of the total or more.
func (s *selection) isConcentrated() bool {
	var heaviestStake uint64
	for index, stake := range s.stakes {
		heaviestStake = max(heaviestStake, min(stake, s.validators[index].ComputeTargetStake()))
	}
	return protocol.IntersectsQuorums(heaviestStake, sumStakes(s.stakes))
}

// hasReadyQuorum reports whether validators that announced at least version hold a quorum of stakes.
func hasReadyQuorum(validators []protocol.Validator, stakes []uint64, version uint64) bool {
	return protocol.IsQuorum(sumReadyStake(validators, stakes, version), sumStakes(stakes))
}

func sumReadyStake(validators []protocol.Validator, stakes []uint64, version uint64) (readyStake uint64) {
	for index := range validators {
		if validators[index].ReadyVersion >= version {
			readyStake += stakes[index]
		}
	}
	return readyStake
}

// findExcessiveIncrease returns the heaviest validator that a join or increase takes to 1/3 or more, or -1.
func (s *selection) findExcessiveIncrease() int {
	heaviestIndex, totalStake := -1, sumStakes(s.stakes)
	for index, stake := range s.stakes {
		if stake > s.validators[index].Stake && protocol.IntersectsQuorums(stake, totalStake) &&
			(heaviestIndex < 0 || stake > s.stakes[heaviestIndex]) {
			heaviestIndex = index
		}
	}
	return heaviestIndex
}
