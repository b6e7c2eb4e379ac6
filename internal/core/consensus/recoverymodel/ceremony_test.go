package recoverymodel

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// isViewOpen reports whether v may cast an ordinary vote in view: never in the restart's, and none below it once it has signed there.
func (m *model) isViewOpen(v *validator, view int8) bool {
	return m.restartView == 0 || view > m.restartView || (view < m.restartView && !hasBit(v.notarized, m.restartView))
}

// applySignRestart votes for the order that names the notarized block of the view in argument. The first vote fixes the order.
func (m *model) applySignRestart(s *state, a action) bool {
	v, order := &s.validators[a.actor], &s.views[0][m.restartView].proposals[0]
	index := m.findNotarized(s, 0, a.argument)
	if m.restartView == 0 || v.isActive() || hasBit(v.notarized, m.restartView) || a.argument > v.highestView ||
		(a.argument > 0 && index == noProposal) || (order.exists && order.parentView != a.argument) {
		return false
	}
	if v.fence == noFence && (!m.isQuorum(0, v.replies.all|1<<a.actor) || v.replies.highestView > v.highestView) {
		return false
	}
	for view := a.argument + 1; view <= v.highestView && m.mutation != withoutHighestBlock; view++ {
		if m.findNotarized(s, 0, view) != noProposal {
			return false
		}
	}
	order.exists, order.parentView, order.parentIndex = true, a.argument, max(index, 0)
	order.notarize |= 1 << a.actor
	v.notarized |= 1 << m.restartView
	return true
}

// runCeremony lets actors sign an order, and takes them past their fences if a quorum has. The others may not hear of it.
func (r *randomRun) runCeremony(actors validatorSet) {
	r.applyToSet(actors, restart, currentDisk)
	r.runProbes(actors)
	r.applyToSet(actors, signRestart, int8(max(0, r.random.IntN(2*int(r.restartView))-int(r.restartView))))
	if r.random.IntN(2) == 0 || !r.applyToSet(actors, deliver, r.restartView) {
		return
	}
	r.runProbes(actors)
	for view := r.restartView + 1; view <= r.restartView+fenceDistance; view++ {
		r.applyToSet(actors, nullify, 0)
		r.applyToSet(actors, deliver, view)
	}
}

func searchCeremonies(t *testing.T, removed mutation, restartable diskFaults) searchResult {
	m := model{mutation: removed, stakes: stallStakes, restartable: restartable, restartView: 4, viewLimit: 8, restartLimit: 60}
	result := m.searchRandomly(findingRunCount, nil)
	t.Log(result.runCount, result.fork)
	return result
}

func TestCeremonyWithCurrentLogsNeverForks(t *testing.T) {
	assert.Empty(t, searchCeremonies(t, noMutation, diskFaults{currentDisk: allValidators}).fork)
}

func TestCeremonyMustExtendTheHighestNotarizedBlock(t *testing.T) {
	assert.NotEmpty(t, searchCeremonies(t, withoutHighestBlock, diskFaults{currentDisk: allValidators}).fork)
}

// The model has no witnesses, so this is the risk that the union accepts: a final block that no participant knows.
func TestCeremonyAfterLostLogsCanRevertAnUnwitnessedBlock(t *testing.T) {
	assert.NotEmpty(t, searchCeremonies(t, noMutation, diskFaults{allValidators, 0, allValidators}).fork)
}
