package recoverymodel

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// This second model has no views. It searches every order of the steps of a ceremony that can revert one final block of a source
// shard, whose debit a destination shard may credit. Both have four equal validators, so three are a quorum.

const (
	shardSize   = 4
	shardQuorum = 3
)

// holderKind is the node of the source that still has the block.
type holderKind uint8

const (
	noHolder holderKind = iota
	firstTierHolder
	secondTierHolder
	holderKindCount
)

// ceremonyRule is a rule that the search can remove.
type ceremonyRule string

const (
	ruleSurvey         ceremonyRule = "every absent node is named"
	ruleTiers          ceremonyRule = "the survey includes the second tier"
	ruleConsent        ceremonyRule = "a quorum consents before anyone signs"
	ruleSignerRefuses  ceremonyRule = "a signer refuses the reverted block"
	ruleRecordedOrder  ceremonyRule = "a validator with the order votes for no earlier slice"
	ruleOrderSync      ceremonyRule = "a validator fetches its lost orders before it votes"
	ruleLaterEpoch     ceremonyRule = "a header from after a key step counts as a witness"
	ruleInboxProof     ceremonyRule = "a stalled destination proves its inbox before it continues"
	ruleLaterEpochView ceremonyRule = "a later epoch below the order's view is refused whatever its time"
	ruleThirdShard     ceremonyRule = "a third shard confirms only what the stalled shard has shown"
	ruleWithdrawal     ceremonyRule = "a signer withdraws only once a quorum has bypassed the order"
	noRule             ceremonyRule = ""
)

type ceremonyState struct {
	// The first group is constant.
	holder                               holderKind
	isHolderNamed                        bool
	isAfterKeyStep                       bool // The source cannot verify the block's certificate.
	hasLostCredit                        bool // The destination is stalled too, and the order names its only node with the credit as lost.
	isAheadOfOrder                       bool // The block is of a later epoch, and has a time after the order's.
	hasHolderReturned, hasCreditReturned bool

	// The next sets hold validators of the source.
	started, consented, signed, hasBlock validatorSet
	withdrawn                            validatorSet // Their signatures still count.
	isCertified, hasContinued            bool
	// The next sets hold validators of the destination.
	buffered, recorded, confirmed, forgotten validatorSet
	isCredited, hasDestinationContinued      bool
	isWitnessed                              bool // A confirmation has shown the block's header.
	// A third shard can credit a transfer that spends the returned credit until it has confirmed the order.
	hasThirdConfirmed, isSpendCredited bool
}

func countMembers(set validatorSet) (count int) {
	for index := range int8(shardSize) {
		if hasBit(set, index) {
			count++
		}
	}
	return count
}

// mayConsent reports whether the validator of the source in member passes the checks of the order.
func (s *ceremonyState) mayConsent(member validatorSet, removed ceremonyRule) bool {
	isSurveyed := s.holder == firstTierHolder || (s.holder == secondTierHolder && removed != ruleTiers)
	awaitsHolder := isSurveyed && (s.hasHolderReturned || (!s.isHolderNamed && removed != ruleSurvey))
	isWitnessed := s.isWitnessed && (!s.isAfterKeyStep || removed != ruleLaterEpoch)
	return s.started&member != 0 && s.hasBlock&member == 0 && !awaitsHolder && !isWitnessed && countMembers(s.confirmed) >= shardQuorum &&
		(s.hasThirdConfirmed || !s.hasLostCredit)
}

// listSuccessors returns the states after each enabled step.
func (s ceremonyState) listSuccessors(removed ceremonyRule) (successors []ceremonyState) {
	addStep := func(isEnabled bool, apply func(*ceremonyState)) {
		if next := s; isEnabled {
			apply(&next)
			successors = append(successors, next)
		}
	}
	for index := range shardSize {
		member := validatorSet(1) << index
		addStep(s.started == member-1, func(next *ceremonyState) { next.started |= member }) // By symmetry, in order.
		addStep(s.mayConsent(member, removed), func(next *ceremonyState) { next.consented |= member })
		hasConsent := countMembers(s.consented|member) >= shardQuorum || removed == ruleConsent
		addStep(s.mayConsent(member, removed) && hasConsent, func(next *ceremonyState) { next.signed |= member })
		addStep(s.hasHolderReturned && (s.signed&^s.withdrawn&member == 0 || removed == ruleSignerRefuses),
			func(next *ceremonyState) { next.hasBlock |= member })
		isBypassed := countMembers(s.hasBlock&^s.signed) >= shardQuorum || (removed == ruleWithdrawal && s.hasBlock != 0)
		addStep(s.signed&member != 0 && isBypassed, func(next *ceremonyState) { next.withdrawn |= member })
		addStep(s.started != 0, func(next *ceremonyState) {
			next.isWitnessed = s.isWitnessed || s.isCredited || s.buffered&member != 0
			next.recorded, next.confirmed, next.buffered = s.recorded|member, s.confirmed|member, s.buffered&^member
		})
		addStep(s.recorded&member != 0 && index < 2, func(next *ceremonyState) {
			if next.forgotten |= member; removed == ruleOrderSync {
				next.recorded &^= member
			}
		})
	}
	addStep(s.holder != noHolder, func(next *ceremonyState) { next.hasHolderReturned = true })
	addStep(countMembers(s.signed) >= shardQuorum, func(next *ceremonyState) { next.isCertified = true })
	addStep(s.isCertified && countMembers(^s.hasBlock) >= shardQuorum, func(next *ceremonyState) { next.hasContinued = true })
	hasVoters := countMembers(^s.recorded) >= shardQuorum || removed == ruleRecordedOrder
	addStep(s.buffered != 0 && hasVoters && !s.isAheadOfOrder, func(next *ceremonyState) { next.isCredited = true })
	addStep(s.isAheadOfOrder && s.hasHolderReturned && s.hasContinued && removed == ruleLaterEpochView,
		func(next *ceremonyState) { next.isCredited = true })
	addStep(s.hasCreditReturned && !s.hasThirdConfirmed, func(next *ceremonyState) { next.isSpendCredited = true })
	addStep(s.hasLostCredit && (!s.isSpendCredited || removed == ruleThirdShard),
		func(next *ceremonyState) { next.hasThirdConfirmed = true })
	addStep(s.hasLostCredit && !s.hasDestinationContinued, func(next *ceremonyState) { next.hasCreditReturned = true })
	addStep(s.hasLostCredit && s.hasContinued && (!s.hasCreditReturned || removed == ruleInboxProof), func(next *ceremonyState) {
		next.hasDestinationContinued, next.isCredited = true, s.hasCreditReturned
	})
	return successors
}

func (s *ceremonyState) findViolation() string {
	switch {
	case s.isCertified && (s.isCredited || s.isSpendCredited):
		return "a reverted debit is credited"
	case s.isCertified && s.holder != noHolder && !s.isHolderNamed:
		return "the block of an unnamed node is reverted"
	case s.isCertified && countMembers(^s.hasBlock) < shardQuorum:
		return "no quorum can extend the order's block"
	case countMembers(s.started) < shardQuorum && s.signed != 0:
		return "an order without a quorum fences a validator"
	}
	return ""
}

// searchReversions returns the distinct violations, and whether both shards can continue.
func searchReversions(removed ceremonyRule) (violations []string, canContinue bool) {
	var queue []ceremonyState
	for holder := range holderKindCount {
		for flags := range 8 {
			initial := ceremonyState{holder: holder, isHolderNamed: flags&1 != 0, isAfterKeyStep: flags&2 != 0}
			if initial.hasLostCredit = flags&4 != 0; !initial.hasLostCredit {
				initial.buffered = setD
			}
			queue = append(queue, initial)
		}
	}
	queue = append(queue, ceremonyState{holder: firstTierHolder, isHolderNamed: true, isAheadOfOrder: true})
	for isVisited := map[ceremonyState]bool{}; len(queue) > 0; {
		s := queue[len(queue)-1]
		queue = queue[:len(queue)-1]
		if violation := s.findViolation(); violation != "" && !slices.Contains(violations, violation) {
			violations = append(violations, violation)
		}
		canContinue = canContinue || s.hasDestinationContinued
		for _, next := range s.listSuccessors(removed) {
			if !isVisited[next] {
				isVisited[next], queue = true, append(queue, next)
			}
		}
	}
	return violations, canContinue
}

func TestCeremonyThatRevertsABlockNeedsEveryRule(t *testing.T) {
	violations, canContinue := searchReversions(noRule)
	require.Empty(t, violations)
	require.True(t, canContinue)
	for removed, expected := range map[ceremonyRule]string{
		ruleSurvey:         "the block of an unnamed node is reverted",
		ruleTiers:          "the block of an unnamed node is reverted",
		ruleConsent:        "an order without a quorum fences a validator",
		ruleSignerRefuses:  "no quorum can extend the order's block",
		ruleRecordedOrder:  "a reverted debit is credited",
		ruleOrderSync:      "a reverted debit is credited",
		ruleLaterEpoch:     "a reverted debit is credited",
		ruleInboxProof:     "a reverted debit is credited",
		ruleLaterEpochView: "a reverted debit is credited",
		ruleThirdShard:     "a reverted debit is credited",
		ruleWithdrawal:     "no quorum can extend the order's block",
	} {
		t.Run(string(removed), func(t *testing.T) {
			t.Parallel()
			violations, _ := searchReversions(removed)
			assert.Contains(t, violations, expected)
		})
	}
}
