package recoverymodel

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// This model has whole shards, and searches sequences of rollbacks and restart orders. An order has any counter, as after a wrong
// clock or a forgotten order. Each branch of the source has one final debit, under the counter of its views. A rollback leaves it with
// an absent holder, and an order reverts it. A slice can arrive at any time.

const (
	maxCounterOrders    = 3
	maxCounterRollbacks = 3
)

// counterRule is a rule that the search can remove.
type counterRule string

const (
	ruleSliceRefusal          counterRule = "the destination refuses a slice below the counter of a recorded order"
	ruleExecution             counterRule = "the destination confirms an order only once it has executed it"
	ruleHighestOrder          counterRule = "the destination confirms only the order with the highest counter"
	ruleCleanCursor           counterRule = "the cursor shows no credit of the debit"
	ruleRevocation            counterRule = "a source that continues below a counter revokes that order"
	ruleSingleUse             counterRule = "no validator starts with an order from before its rollback"
	ruleLiveRevokers          counterRule = "only a running source revokes an order"
	noRuleOfCounters          counterRule = ""
	violationRevertedCredit               = "a reverted debit is credited"
	violationPermanentRefusal             = "the destination permanently refuses a running source"
)

type counterOrder struct {
	counter                     int8 // Zero if the order is not written.
	rollbackCount               int8 // When it was written.
	isRecorded, isExecuted      bool // By the destination.
	isConfirmed                 bool // The running processes of the source hold its confirmation.
	isRevocationSent, isRevoked bool
}

type counterState struct {
	orders           [maxCounterOrders]counterOrder
	branchCounter    int8 // Of the running branch, or else of the holder's.
	rollbackCount    int8
	revertedCounters uint8 // Bit c means that a header with the counter c proves a reverted debit.
	isRunning        bool
	isCredited       bool // The debit of branchCounter.
	// isCreditHidden means that the destination was rolled back too. It executes nothing until the holder of its newest block returns.
	isCreditHidden bool
	hasViolation   bool
}

func (s *counterState) isRefused(counter int8) bool {
	return slices.ContainsFunc(s.orders[:], func(order counterOrder) bool {
		return order.isRecorded && !order.isRevoked && counter < order.counter
	})
}

func (s *counterState) mayConfirm(index int, removed counterRule) bool {
	order := s.orders[index]
	for otherIndex, other := range s.orders {
		if otherIndex != index && other.isRecorded && other.counter >= order.counter && removed != ruleHighestOrder {
			return false
		}
	}
	return order.isRecorded && !order.isRevoked && (order.isExecuted || removed == ruleExecution) &&
		(!s.isCredited || s.isCreditHidden || removed == ruleCleanCursor)
}

func (s counterState) listSuccessors(removed counterRule) (successors []counterState) {
	addStep := func(isEnabled bool, apply func(*counterState)) {
		if next := s; isEnabled {
			apply(&next)
			successors = append(successors, next)
		}
	}
	resumeSource := func(next *counterState) {
		next.isRunning = true
		for index := range next.orders {
			next.orders[index].isConfirmed = false
		}
	}
	for index, order := range s.orders {
		for counter := range int8(maxCounterOrders) {
			addStep(!s.isRunning && order.counter == 0 && (index == 0 || s.orders[index-1].counter != 0),
				func(next *counterState) {
					next.orders[index] = counterOrder{counter: counter + 1, rollbackCount: s.rollbackCount}
				})
		}
		addStep(order.counter != 0, func(next *counterState) { next.orders[index].isRecorded = true })
		addStep(order.isRecorded && !s.isCreditHidden, func(next *counterState) { next.orders[index].isExecuted = true })
		addStep(!s.isRunning && (order.rollbackCount == s.rollbackCount || removed == ruleSingleUse) && s.mayConfirm(index, removed),
			func(next *counterState) { next.orders[index].isConfirmed = true })
		addStep(order.isConfirmed, func(next *counterState) {
			resumeSource(next)
			next.revertedCounters |= 1 << s.branchCounter
			next.branchCounter, next.isCredited, next.hasViolation = order.counter, false, s.isCredited
		})
		addStep((s.isRunning || removed == ruleLiveRevokers) && s.branchCounter < order.counter && removed != ruleRevocation,
			func(next *counterState) { next.orders[index].isRevocationSent = true })
		addStep(order.isRevocationSent, func(next *counterState) { next.orders[index].isRevoked = true })
	}
	addStep(!s.isRunning, resumeSource) // The holder returns, and with it a third of complete logs.
	for _, hidesCredit := range []bool{false, s.isCredited} {
		addStep(s.isRunning && s.rollbackCount < maxCounterRollbacks, func(next *counterState) {
			next.isRunning, next.rollbackCount, next.isCreditHidden = false, s.rollbackCount+1, s.isCreditHidden || hidesCredit
		})
	}
	addStep(s.isCreditHidden, func(next *counterState) { next.isCreditHidden = false })
	for counter := range int8(maxCounterOrders + 1) {
		if !s.isCreditHidden && (!s.isRefused(counter) || removed == ruleSliceRefusal) {
			addStep(counter == s.branchCounter, func(next *counterState) { next.isCredited = true })
			addStep(s.revertedCounters&(1<<counter) != 0, func(next *counterState) { next.hasViolation = true })
		}
	}
	return successors
}

// isPermanentlyRefused reports whether an order refuses the running source, and no step leads to its revocation.
func (s *counterState) isPermanentlyRefused(successors []counterState) bool {
	for index, order := range s.orders {
		if s.isRunning && order.isRecorded && s.branchCounter < order.counter &&
			!slices.ContainsFunc(successors, func(next counterState) bool { return next.orders[index].isRevocationSent }) {
			return true
		}
	}
	return false
}

// searchCounters returns the first violation, and the number of states.
func searchCounters(removed counterRule) (violation string, stateCount int) {
	initial := counterState{isRunning: true}
	isVisited := map[counterState]bool{initial: true}
	for queue := []counterState{initial}; len(queue) > 0; queue = queue[1:] {
		successors := queue[0].listSuccessors(removed)
		if queue[0].hasViolation {
			return violationRevertedCredit, len(isVisited)
		} else if queue[0].isPermanentlyRefused(successors) {
			return violationPermanentRefusal, len(isVisited)
		}
		for _, next := range successors {
			if !isVisited[next] {
				isVisited[next], queue = true, append(queue, next)
			}
		}
	}
	return "", len(isVisited)
}

func TestRestartCounterNeedsEveryRule(t *testing.T) {
	t.Parallel()
	violation, stateCount := searchCounters(noRuleOfCounters)
	require.Empty(t, violation)
	t.Logf("%d states", stateCount)
	for removed, expected := range map[counterRule]string{
		ruleSliceRefusal: violationRevertedCredit, ruleExecution: violationRevertedCredit, ruleHighestOrder: violationRevertedCredit,
		ruleCleanCursor: violationRevertedCredit, ruleSingleUse: violationRevertedCredit, ruleLiveRevokers: violationRevertedCredit,
		ruleRevocation: violationPermanentRefusal,
	} {
		violation, _ := searchCounters(removed)
		assert.Equal(t, expected, violation, removed)
	}
}
