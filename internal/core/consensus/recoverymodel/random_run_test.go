package recoverymodel

import (
	"math/rand/v2"
	"slices"
)

// randomRun is a sequence of steps, each of which applies some actions to a set of validators. It favors few sets per
// run, views near the highest, and replies of lagging validators, because forks need those.
type randomRun struct {
	*model
	state
	random            *rand.Rand
	trace             []action
	quorum, restarted validatorSet
}

func (r *randomRun) applyToSet(actors validatorSet, kind actionKind, argument int8) (hasChanged bool) {
	for actor := range r.countValidators() {
		if a := (action{kind, actor, argument}); hasBit(actors, actor) && r.applyAction(&r.state, a) {
			r.trace, hasChanged = append(r.trace, a), true
		}
	}
	return hasChanged
}

func (r *randomRun) drawSet() validatorSet {
	return validatorSet(r.random.IntN(1 << r.countValidators()))
}

func (r *randomRun) drawValidator() validatorSet { return 1 << r.random.IntN(int(r.countValidators())) }

func (r *randomRun) drawQuorum(epoch int8) (set validatorSet) {
	for !r.isCertified(epoch, set) {
		set |= r.drawValidator()
	}
	return set
}

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

// findCurrentView returns the highest view that the adversary can open in the highest epoch.
func (r *randomRun) findCurrentView() int8 {
	epoch, _ := r.findFrontier(&r.state, allValidators)
	return r.findOpenView(&r.state, epoch, r.viewLimit+1)
}

// drawRecentView returns the current view, or one of the two open views before it.
func (r *randomRun) drawRecentView() int8 {
	epoch, _ := r.findFrontier(&r.state, allValidators)
	view := r.findOpenView(&r.state, epoch, r.viewLimit)
	for range drawElement(r.random, 0, 0, 0, 1, 1, 2) {
		view = r.findOpenView(&r.state, epoch, view-1)
	}
	return view
}

// runNotarization lets actors enter view and vote for a proposal there.
func (r *randomRun) runNotarization(actors validatorSet, view, flags, proposalIndex int8) {
	leader := validatorSet(1) << r.getLeader(view)
	r.applyToSet(actors|leader, deliver, view-1)
	r.applyToSet(leader, propose, flags)
	r.applyToSet(actors, notarize, proposalIndex)
}

func (r *randomRun) runProbe(prober validatorSet) {
	responders := r.random.Perm(int(r.countValidators()))
	if r.random.IntN(3) > 0 {
		getProgress := func(index int) int {
			return int(r.validators[index].epoch)*maxViews + int(r.validators[index].highestView)
		}
		slices.SortStableFunc(responders, func(first, second int) int { return getProgress(first) - getProgress(second) })
	}
	if r.random.IntN(4) == 0 {
		responders = responders[:r.random.IntN(len(responders))]
	}
	for round := range 2 {
		if round > 0 || r.random.IntN(2) == 0 {
			r.applyToSet(prober, reprobe, 0)
		}
		for _, responder := range responders {
			if r.random.IntN(12) > 0 && r.applyToSet(prober, reply, int8(responder)) && r.applyToSet(prober, decide, 0) {
				return
			}
		}
		if r.random.IntN(4) == 0 {
			return
		}
	}
}

func (r *randomRun) runProbes(actors validatorSet) {
	for actor := range r.countValidators() {
		if hasBit(actors, actor) && r.isProbing(&r.validators[actor]) {
			r.runProbe(1 << actor)
		}
	}
}

func (r *randomRun) restartValidators(actors validatorSet) {
	actors = drawElement(r.random, actors, r.drawSet(), r.drawValidator(), allValidators)
	for _, diskKind := range r.random.Perm(diskKindCount)[:1+r.random.IntN(diskKindCount)] {
		r.applyToSet(actors, restart, int8(diskKind))
		r.restarted |= actors & r.restartable[diskKind]
		actors &^= r.restartable[diskKind]
	}
}

// applyUnbiasedActions also reaches backups and partial probe rounds.
func (r *randomRun) applyUnbiasedActions() {
	for range 12 {
		kind := actionKind(r.random.IntN(int(restart)))
		first, count := r.getArgumentRange(kind)
		r.applyToSet(r.drawValidator(), kind, first+int8(r.random.IntN(int(count))))
	}
}

// runViews lets actors certify up to four views in a row. Some of them also vote nullify.
func (r *randomRun) runViews(actors validatorSet) {
	drawNullifiers := func() validatorSet { return actors & drawElement(r.random, 0, 0, 0, 0, 0, r.drawSet(), allValidators) }
	for range 1 + r.random.IntN(4) {
		view := r.findCurrentView()
		if view > r.viewLimit {
			return
		}
		r.runNotarization(actors, view, drawElement[int8](r.random, 0, lowestParentFlag), 0)
		r.applyToSet(drawNullifiers(), nullify, 0)
		r.applyToSet(actors, finalize, view)
		r.applyToSet(actors&drawElement(r.random, 0, r.drawSet(), allValidators), commit, view)
	}
}

// runRecovery restarts one validator, and leads it through the views of an adversary's choice until it may have recovered.
func (r *randomRun) runRecovery() {
	actor := r.drawValidator()
	if !r.applyToSet(actor, restart, drawElement[int8](r.random, emptyDisk, emptyDisk, oldDisk)) {
		return
	}
	r.restarted |= actor
	r.runProbes(actor)
	view := r.drawRecentView()
	if r.random.IntN(2) == 0 {
		r.applyToSet(actor, deliver, view-1)
		r.applyToSet(actor, nullify, 0)
	}
	if r.random.IntN(2) == 0 {
		r.runProbes(actor)
		r.runViews(r.quorum)
		view = max(1, r.findCurrentView()-1)
	}
	r.applyToSet(actor, commit, view)
}

// runLossDuringView restarts validators after their votes in a view, and lets them vote against those before the view is finalized.
func (r *randomRun) runLossDuringView() {
	view := r.findCurrentView()
	if view > r.viewLimit {
		return
	}
	losers := (r.restartable[oldDisk] | r.restartable[emptyDisk]) & drawElement(r.random, allValidators, r.drawSet())
	r.runNotarization(r.quorum, view, 0, 0)
	r.applyToSet(losers, drawElement(r.random, finalize, finalize, fetch), view)
	if r.random.IntN(2) == 0 && view < r.viewLimit {
		r.runNotarization(losers, view+1, 0, 0)
		r.applyToSet(losers, nullify, 0)
	}
	r.applyToSet(losers&r.restartable[emptyDisk], restart, emptyDisk)
	r.applyToSet(losers&^r.restartable[emptyDisk], restart, oldDisk)
	r.restarted |= losers
	r.runProbes(losers)
	r.applyToSet(losers|^r.quorum, deliver, view-1)
	r.applyToSet(losers|^r.quorum, nullify, 0)
	r.applyToSet(losers, nullify, 0)
	r.applyToSet(r.quorum, finalize, view)
	r.applyToSet(losers&r.drawSet(), commit, view)
}

func (r *randomRun) runStep() {
	epoch, _ := r.findFrontier(&r.state, allValidators)
	if r.random.IntN(4) == 0 {
		r.quorum = r.drawQuorum(epoch)
	}
	others := ^r.quorum | r.restarted
	actors := drawElement(r.random, r.quorum, r.quorum, others, others, r.restarted, r.drawSet(), allValidators)
	view := r.drawRecentView()
	if r.restartView != 0 && r.random.IntN(6) == 0 {
		r.runCeremony(actors)
		return
	}
	if r.startsLegacy && r.random.IntN(8) == 0 {
		r.applyToSet(drawElement(r.random, actors, allValidators), upgrade, 0)
		r.runProbes(allValidators)
	}
	switch step := r.random.IntN(20); step {
	case 0, 1:
		r.applyToSet(actors, deliver, view-1)
		r.applyToSet(actors, nullify, drawElement[int8](r.random, 0, 0, 0, 1, 2))
		r.applyToSet(actors, nullify, 0) // The first pass enables echoes.
	case 2, 3, 4:
		r.runNotarization(actors, view, int8(r.random.IntN(proposalFlagLimit)), drawElement[int8](r.random, 0, 0, 1))
		if step > 2 {
			r.applyToSet(actors, finalize, view)
		}
	case 5:
		r.applyToSet(actors, finalize, view)
	case 6:
		kind := drawElement(r.random, commit, commit, receiveFinalization)
		for earlier := range view {
			r.applyToSet(actors, kind, earlier+1)
		}
	case 7:
		r.restartValidators(actors)
	case 8:
		r.restartValidators(actors)
		r.runProbes(r.restarted)
	case 9, 10:
		r.runProbes(actors)
	case 11, 17, 18:
		r.runViews(r.quorum)
	case 12, 13, 14:
		r.runRecovery()
	case 15, 16:
		r.runLossDuringView()
	default:
		r.applyUnbiasedActions()
	}
}

// branchUntilFork continues the run in many ways from its current state, and keeps the first continuation that forks.
func (r *randomRun) branchUntilFork() {
	const branchCount, stepCount = 40, 12
	for range branchCount {
		branch := *r
		for range stepCount {
			branch.runStep()
		}
		if r.findViolation(&branch.state) != "" {
			*r = branch
			return
		}
	}
}
