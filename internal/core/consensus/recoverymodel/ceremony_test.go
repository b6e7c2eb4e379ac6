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
	hasProbed := v.fence != noFence || (m.isQuorum(0, v.replies.counted|1<<a.actor) && v.replies.notarizedView <= v.notarizedView)
	if !hasProbed || v.highestView >= m.restartView || (a.argument != v.notarizedView && m.mutation != withoutHighestBlock) {
		return false
	}
	for member := range m.countValidators() {
		if m.awaitsAllMembers && s.validators[member].notarizedView > v.notarizedView {
			return false
		}
	}
	if v.fence != noFence {
		v.probedView, v.quorumView, v.fence = m.restartView, m.restartView, m.getFence(v, m.restartView)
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
	blockView := r.validators[r.random.IntN(int(r.countValidators()))].notarizedView
	if blockView >= r.restartView {
		return
	}
	r.applyToSet(actors, fetch, blockView)
	r.applyToSet(actors, signRestart, blockView)
	if r.random.IntN(2) == 0 || !r.applyToSet(actors, deliver, r.restartView) {
		return
	}
	r.runProbes(actors)
	for range fenceDistance {
		r.applyToSet(actors, nullify, 0)
		r.applyToSet(actors, deliver, r.findCurrentView()-1)
	}
}

func searchCeremonies(t *testing.T, m model) searchResult {
	m.stakes, m.restartTerm, m.termLimit = stallStakes, 4, 9
	return scenario{model: m}.search(t, max(findingRunCount, *runCount))
}

func TestCeremonyWithCurrentLogsNeverForks(t *testing.T) {
	assert.Empty(t, searchCeremonies(t, model{restartable: anyRestart}).fork)
}

func TestCeremonyWithAFaultyMinorityNeverForks(t *testing.T) {
	for _, byzantine := range []validatorSet{setD, setE} {
		assert.Empty(t, searchCeremonies(t, model{byzantine: byzantine, restartable: anyDisks, limitsFaultyStake: true}).fork)
	}
}

func TestCeremonyMustExtendTheHighestNotarizedBlock(t *testing.T) {
	assert.NotEmpty(t, searchCeremonies(t, model{mutation: withoutHighestBlock, restartable: anyRestart}).fork)
}

// The model has no witnesses, so this is the risk that the union accepts: a final block that no participant knows.
func TestCeremonyAfterLostLogsCanRevertAnUnwitnessedBlock(t *testing.T) {
	assert.NotEmpty(t, searchCeremonies(t, model{restartable: anyEmpty}).fork)
}

// C, D and E hold 65%, so one holder of each final block keeps its disk.
func TestCeremonyThatAwaitsEveryMemberRevertsNothingThatOneHolds(t *testing.T) {
	restartable := diskFaults{currentDisk: allValidators, emptyDisk: 0b11100}
	assert.Empty(t, searchCeremonies(t, model{restartable: restartable, awaitsAllMembers: true, reportsOnlyBlocks: true}).fork)
	// The random search does not reach this trace, in which the absent B alone holds a final block.
	trace := parseTrace(t, `C.propose BCD.notarize BCD.finalize(1) A.restart CD.restart(2)
		ACD.reply(ACD) ACD.reprobe ACD.reply(ACD) ACD.signRestart`)
	for _, awaitsAllMembers := range []bool{false, true} {
		m := model{
			stakes: stallStakes, restartable: restartable, restartLimit: 3, awaitsAllMembers: awaitsAllMembers,
			termLength: 1, restartTerm: 4, termLimit: 9, leaderOffset: 1,
		}
		s, _ := m.replayTrace(trace)
		assert.Equal(t, awaitsAllMembers, m.findNotarized(&s, 0, m.restartView) == noProposal)
	}
}
