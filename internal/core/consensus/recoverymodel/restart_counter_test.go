package recoverymodel

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// This third model checks a design without clocks. An order has a counter, which becomes the high bits of the source's views. The
// destination executes the order in a block, and its channel then refuses every slice below that counter. A source that resumes
// without the order adopts its counter in an ordinary block, so nothing revokes an order.
//
// The source has one final debit, which each rollback removes from its reachable disks, and which each order would revert.

const (
	maxCounterOrders    = 3
	maxCounterRollbacks = 2
)

// counterRule is a rule that the search can remove.
type counterRule string

const (
	ruleChannelRefuses  counterRule = "the channel refuses a slice below its counter"
	ruleCursorHasOrder  counterRule = "the cursor shows that the destination has executed the order"
	ruleCursorIsClean   counterRule = "the cursor shows no credit of a reverted debit"
	ruleCounterFromPeer counterRule = "a new order's counter exceeds the destination's"
	ruleAdoption        counterRule = "a source that resumes adopts the destination's counter"
	ruleSingleUse       counterRule = "no validator starts with an order from before its rollback"
	ruleDestinationKept counterRule = "the destination is not rolled back past the order"
	noCounterRule       counterRule = ""
)

type counterOrder struct {
	counter       int8 // Zero if the order is not issued.
	rollbackCount int8 // When it was issued.
	isExecuted    bool // By the destination.
	isConfirmed   bool // The running processes of the source hold a cursor for it.
}

type counterState struct {
	orders                       [maxCounterOrders]counterOrder
	sourceCounter, channelFloor  int8
	rollbackCount                int8
	sliceCounters                uint8 // Bit c means that a header with the counter c proves the debit. Such a slice can arrive at any time.
	isRunning, isReverted        bool
	isCredited, hasLostExecution bool
}

func (s counterState) listSuccessors(removed counterRule) (successors []counterState) {
	addStep := func(isEnabled bool, apply func(*counterState)) {
		if next := s; isEnabled {
			apply(&next)
			successors = append(successors, next)
		}
	}
	isStopped := !s.isRunning && !s.isReverted
	for index, order := range s.orders {
		addStep(isStopped && order.counter == 0 && (index == 0 || s.orders[index-1].counter != 0), func(next *counterState) {
			next.orders[index] = counterOrder{counter: s.channelFloor + 1, rollbackCount: s.rollbackCount}
			if removed == ruleCounterFromPeer {
				next.orders[index].counter = s.sourceCounter + 1
			}
		})
		addStep(order.counter > s.channelFloor, func(next *counterState) {
			next.channelFloor, next.orders[index].isExecuted = max(s.channelFloor, order.counter), true
		})
		mayStart := order.counter > 0 && (order.rollbackCount == s.rollbackCount || removed == ruleSingleUse)
		addStep(isStopped && mayStart && (order.isExecuted || removed == ruleCursorHasOrder) && (!s.isCredited || removed == ruleCursorIsClean),
			func(next *counterState) { next.orders[index].isConfirmed = true })
		addStep(isStopped && order.isConfirmed, func(next *counterState) { next.isReverted, next.sourceCounter = true, order.counter })
	}
	addStep(isStopped, func(next *counterState) { // The holder of the debit returns, and with it a third of complete logs.
		next.isRunning = true
		for index := range next.orders {
			next.orders[index].isConfirmed = false
		}
	})
	// An order that is outranked after its confirmation takes effect all the same, so the new branch adopts counters too.
	addStep(!isStopped && s.sourceCounter < s.channelFloor && removed != ruleAdoption, func(next *counterState) {
		if next.sourceCounter = s.channelFloor; s.isRunning {
			next.sliceCounters |= 1 << s.channelFloor
		}
	})
	addStep(s.isRunning && s.rollbackCount < maxCounterRollbacks, func(next *counterState) {
		next.isRunning, next.sourceCounter, next.rollbackCount = false, 0, s.rollbackCount+1
	})
	addStep(s.sliceCounters>>s.channelFloor != 0 || removed == ruleChannelRefuses, func(next *counterState) { next.isCredited = true })
	addStep(removed == ruleDestinationKept && !s.hasLostExecution, func(next *counterState) {
		next.channelFloor, next.hasLostExecution = 0, true
	})
	return successors
}

// searchCounters returns the distinct violations, and the number of states.
func searchCounters(removed counterRule) (violations map[string]bool, stateCount int) {
	initial := counterState{sliceCounters: 1}
	violations = map[string]bool{}
	isVisited := map[counterState]bool{initial: true}
	for queue := []counterState{initial}; len(queue) > 0; queue = queue[1:] {
		s, canAdopt, canExecute := queue[0], false, false
		for _, next := range s.listSuccessors(removed) {
			canAdopt = canAdopt || next.sourceCounter >= s.channelFloor
			for index, order := range next.orders {
				canExecute = canExecute || (s.orders[index].counter == 0 && order.counter > s.channelFloor)
			}
			if !isVisited[next] {
				isVisited[next], queue = true, append(queue, next)
			}
		}
		switch isStopped := !s.isRunning && !s.isReverted; {
		case s.isReverted && s.isCredited:
			violations["a reverted debit is credited"] = true
		case !isStopped && s.sourceCounter < s.channelFloor && !canAdopt:
			violations["the destination refuses a running source"] = true
		case isStopped && s.orders[maxCounterOrders-1].counter == 0 && !canExecute:
			violations["the destination refuses every new order"] = true
		}
	}
	return violations, len(isVisited)
}

func TestRestartCounterNeedsEveryRule(t *testing.T) {
	violations, stateCount := searchCounters(noCounterRule)
	require.Empty(t, violations)
	t.Logf("%d states", stateCount)
	for removed, expected := range map[counterRule]string{
		ruleChannelRefuses:  "a reverted debit is credited",
		ruleCursorHasOrder:  "a reverted debit is credited",
		ruleCursorIsClean:   "a reverted debit is credited",
		ruleCounterFromPeer: "the destination refuses every new order",
		ruleAdoption:        "the destination refuses a running source",
		ruleSingleUse:       "a reverted debit is credited",
		ruleDestinationKept: "a reverted debit is credited",
	} {
		violations, _ := searchCounters(removed)
		assert.Contains(t, violations, expected, removed)
	}
}
