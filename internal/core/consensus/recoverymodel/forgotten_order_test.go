package recoverymodel

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// In this model both shards can forget an order, so a later one can have a lower counter or the same. Order i begins branch i of the
// source, and branch 0 is the genesis. The outbox of a branch is the markers of its lineage and then one debit, which the next order
// reverts. Lost nodes keep every branch, and one state of the destination.

const maxBranchOrders = 4

const (
	ruleExecutionByHash  counterRule = "a state follows an order only if it has executed that order's hash"
	ruleProofAtAnyView   counterRule = "a credited view above the order's does not replace the inbox proof"
	ruleConfirmedSlice   counterRule = "a slice needs the source's confirmation of its branch until the order is settled"
	ruleConfirmedProof   counterRule = "so does an outbox proof"
	ruleCompleteSettling counterRule = "only a slice that reaches the end of its outbox settles an order"
)

// orderSet has bit i for order i.
type orderSet uint8

func (s orderSet) contains(order int8) bool { return s&(1<<order) != 0 }

type destinationState struct {
	recorded, executed, settled orderSet
	inboxBranch                 int8 // That of the newest credited marker.
	hasDebit                    bool // That of inboxBranch is credited.
}

type branchState struct {
	counters                           [maxBranchOrders + 1]int8
	lineages                           [maxBranchOrders + 1]orderSet // Each includes its own order.
	namingStalled                      orderSet
	liveBranch, snapshotBranch         int8 // The live one is also the newest.
	destination, snapshot, lost        destinationState
	isDestinationStalled, hasViolation bool
}

func (s *branchState) isPrefixOf(inbox *destinationState, branch int8) bool {
	return inbox.inboxBranch == branch || (!inbox.hasDebit && s.lineages[branch].contains(inbox.inboxBranch))
}

func (s *branchState) getHighestCounter(orders orderSet) (counter int8) {
	for order := range s.liveBranch + 1 {
		if orders.contains(order) {
			counter = max(counter, s.counters[order])
		}
	}
	return counter
}

// acceptsHeader takes the worst case, in which the source has revoked every order outside its lineage.
func (s *branchState) acceptsHeader(branch int8, needsConfirmation bool) bool {
	orders := s.destination.recorded & s.lineages[s.liveBranch]
	return s.counters[branch] >= s.getHighestCounter(orders) &&
		(branch == s.liveBranch || !needsConfirmation || orders&^s.destination.settled == 0)
}

// mayCertify reports whether the destination can extend its state, with an outbox proof of any branch.
func (s *branchState) mayCertify(removed counterRule) bool {
	d, needsProof := &s.destination, false
	for order := range s.liveBranch + 1 {
		isExecuted := d.executed.contains(order) || (removed == ruleExecutionByHash && s.getHighestCounter(d.executed) >= s.counters[order])
		isCredited := removed == ruleProofAtAnyView && s.counters[d.inboxBranch] >= s.counters[order]
		needsProof = needsProof || ((d.recorded & s.namingStalled).contains(order) && !isExecuted && !isCredited)
	}
	for branch := range s.liveBranch + 1 {
		needsProof = needsProof && (!s.acceptsHeader(branch, removed != ruleConfirmedProof) || !s.isPrefixOf(d, branch))
	}
	return !needsProof
}

// addOrder continues the branch of the snapshots.
func (s *branchState) addOrder(counter int8) {
	s.liveBranch++
	s.counters[s.liveBranch], s.lineages[s.liveBranch] = counter, s.lineages[s.snapshotBranch]|1<<s.liveBranch
	s.destination.recorded |= 1 << s.liveBranch
}

func (s branchState) listSuccessors(removed counterRule) (successors []branchState) {
	addStep := func(isEnabled bool, apply func(*branchState)) {
		if next := s; isEnabled {
			apply(&next)
			successors = append(successors, next)
		}
	}
	d := &s.destination
	addStep(!s.isDestinationStalled && !d.hasDebit, func(next *branchState) { next.snapshotBranch, next.snapshot = s.liveBranch, *d })
	for counter := int8(1); counter <= maxBranchOrders && s.liveBranch < maxBranchOrders; counter++ {
		hasCleanCursor := !d.hasDebit && s.isPrefixOf(d, s.snapshotBranch)
		addStep(!s.isDestinationStalled && hasCleanCursor && counter > s.getHighestCounter(d.recorded), func(next *branchState) {
			next.addOrder(counter)
			next.destination.executed |= 1 << next.liveBranch
		})
		addStep(counter > s.getHighestCounter(s.snapshot.recorded), func(next *branchState) { // Both shards are rolled back.
			next.lost, next.destination, next.isDestinationStalled = *d, s.snapshot, true
			next.addOrder(counter)
			next.namingStalled |= 1 << next.liveBranch
		})
	}
	addStep(s.isDestinationStalled, func(next *branchState) {
		next.destination = s.lost
		next.destination.recorded |= d.recorded
	})
	if !s.mayCertify(removed) {
		return successors
	}
	addBlock := func(isEnabled bool, apply func(*destinationState)) {
		addStep(isEnabled, func(next *branchState) {
			apply(&next.destination)
			next.isDestinationStalled, next.hasViolation = false, !s.isPrefixOf(&next.destination, s.liveBranch)
		})
	}
	addBlock(true, func(next *destinationState) { next.executed |= next.recorded })
	for branch := range s.liveBranch + 1 {
		isAccepted := s.isPrefixOf(d, branch) && s.acceptsHeader(branch, removed != ruleConfirmedSlice)
		settleOrders := func(next *destinationState) {
			for order := range s.liveBranch + 1 {
				if s.counters[order] <= s.counters[branch] {
					next.settled |= next.executed & (1 << order)
				}
			}
		}
		addBlock(isAccepted && removed == ruleCompleteSettling, settleOrders) // It ends before the marker.
		for _, hasDebit := range []bool{d.hasDebit, true} {
			addBlock(isAccepted, func(next *destinationState) {
				next.inboxBranch, next.hasDebit = branch, hasDebit
				settleOrders(next)
			})
		}
	}
	return successors
}

func searchBranches(removed counterRule) (hasViolation bool, stateCount int) {
	initial := branchState{lineages: [maxBranchOrders + 1]orderSet{1}}
	isVisited := map[branchState]bool{initial: true}
	for queue := []branchState{initial}; len(queue) > 0; queue = queue[1:] {
		for _, next := range queue[0].listSuccessors(removed) {
			if next.hasViolation {
				return true, len(isVisited)
			} else if !isVisited[next] {
				isVisited[next], queue = true, append(queue, next)
			}
		}
	}
	return false, len(isVisited)
}

func TestForgottenOrderNeedsEveryRule(t *testing.T) {
	t.Parallel()
	hasViolation, stateCount := searchBranches(noRuleOfCounters)
	require.False(t, hasViolation, violationRevertedCredit)
	t.Logf("%d states", stateCount)
	for _, removed := range []counterRule{
		ruleExecutionByHash, ruleProofAtAnyView, ruleConfirmedSlice, ruleConfirmedProof, ruleCompleteSettling,
	} {
		hasViolation, _ := searchBranches(removed)
		assert.True(t, hasViolation, removed)
	}
}
