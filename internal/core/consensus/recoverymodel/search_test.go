package recoverymodel

import (
	"fmt"
	"hash/maphash"
	"math/rand/v2"
	"slices"
)

// replayTrace returns the state after trace, and the actions that were enabled.
func (m *model) replayTrace(trace []action) (s state, enabled []action) {
	s = m.createState()
	for _, a := range trace {
		if m.applyAction(&s, a) {
			enabled = append(enabled, a)
		}
	}
	return s, enabled
}

// describeFailure deletes actions from trace for as long as describe finds a failure, and formats the remainder.
func (m *model) describeFailure(trace []action, describe func(*state) string) string {
	for previousLength := 0; previousLength != len(trace); {
		previousLength = len(trace)
		for index := len(trace) - 1; index >= 0; index-- {
			if s, shorter := m.replayTrace(slices.Delete(slices.Clone(trace), index, index+1)); describe(&s) != "" {
				trace, index = shorter, min(index, len(shorter))
			}
		}
	}
	s, _ := m.replayTrace(trace)
	text := fmt.Sprintf("%s with stakes %v and Byzantine set %06b after", describe(&s), m.stakes, m.byzantine)
	for _, a := range trace {
		text += fmt.Sprintf(" %c.%s(%d)", 'A'+a.actor, actionNames[a.kind], a.argument)
	}
	return text
}

// searchExhaustively checks safety in every reachable state, until it finds a fork or has visited stateLimit states.
// It identifies a state by a 64-bit hash.
func (m *model) searchExhaustively(stateLimit int) (fork string, stateCount int) {
	var actions, trace []action
	for kind := range actionKindCount {
		first, count := m.getArgumentRange(kind)
		for index := range m.countValidators() * count {
			actions = append(actions, action{kind, index / count, first + index%count})
		}
	}
	seed, visited := maphash.MakeSeed(), map[uint64]bool{}
	var visitState func(s state)
	visitState = func(s state) {
		hash := maphash.Comparable(seed, s)
		if visited[hash] || fork != "" || len(visited) == stateLimit {
			return
		}
		visited[hash] = true
		if m.findViolation(&s) != "" {
			fork = m.describeFailure(trace, m.findViolation)
		}
		next := new(s)
		for _, a := range actions {
			if m.applyAction(next, a) {
				trace = append(trace, a)
				visitState(*next)
				trace, *next = trace[:len(trace)-1], s
			}
		}
	}
	visitState(m.createState())
	return fork, len(visited)
}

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

// findHighestView returns the highest epoch and view for which the adversary can build a certificate.
func (r *randomRun) findHighestView() (epoch, view int8) {
	epoch, _ = r.findFrontier(&r.state, allValidators)
	for view = r.viewLimit; view > 0 && !r.hasEnded(&r.state, epoch, view); {
		view--
	}
	return epoch, view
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

// runViews lets actors certify up to four views in a row.
func (r *randomRun) runViews(actors validatorSet) {
	for range 1 + r.random.IntN(4) {
		_, view := r.findHighestView()
		if view++; view > r.viewLimit {
			return
		}
		r.applyToSet(actors, deliver, view-1)
		r.applyToSet(actors|r.byzantine|1<<r.getLeader(view), propose, 0)
		r.applyToSet(actors, notarize, 0)
		r.applyToSet(actors, finalize, view)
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
	_, view := r.findHighestView()
	if view = max(1, view-int8(r.random.IntN(2))); r.random.IntN(2) == 0 {
		r.applyToSet(actor, deliver, view-1)
		r.applyToSet(actor, nullify, 0)
	}
	if r.random.IntN(2) == 0 {
		r.runProbes(actor)
		r.runViews(r.quorum)
		_, view = r.findHighestView()
	}
	r.applyToSet(actor, commit, view)
}

// runLossDuringView restarts validators after their votes in a view, and lets them vote against those before the view is finalized.
func (r *randomRun) runLossDuringView() {
	_, view := r.findHighestView()
	if view++; view > r.viewLimit {
		return
	}
	losers := (r.restartable[oldDisk] | r.restartable[emptyDisk]) & drawElement(r.random, allValidators, r.drawSet())
	r.applyToSet(r.quorum, deliver, view-1)
	r.applyToSet(r.quorum|r.byzantine|1<<r.getLeader(view), propose, 0)
	r.applyToSet(r.quorum, notarize, 0)
	r.applyToSet(losers, finalize, view)
	r.applyToSet(losers&r.restartable[emptyDisk], restart, emptyDisk)
	r.applyToSet(losers&^r.restartable[emptyDisk], restart, oldDisk)
	r.restarted |= losers
	r.runProbes(losers)
	r.applyToSet(losers|^r.quorum, deliver, view-1)
	r.applyToSet(losers|^r.quorum, nullify, 0)
	r.applyToSet(losers, nullify, 0)
	r.applyToSet(r.quorum, finalize, view)
}

func (r *randomRun) runStep() {
	epoch, highestView := r.findHighestView()
	if r.random.IntN(4) == 0 {
		r.quorum = r.drawQuorum(epoch)
	}
	others := ^r.quorum | r.restarted
	actors := drawElement(r.random, r.quorum, r.quorum, others, others, r.restarted, r.drawSet(), allValidators)
	view := max(1, min(r.viewLimit, highestView+drawElement[int8](r.random, 1, 1, 1, 0, 0, -1)))
	if r.restartView != 0 && r.random.IntN(6) == 0 {
		r.runCeremony(actors)
		return
	}
	switch step := r.random.IntN(18); step {
	case 0, 1:
		r.applyToSet(actors, deliver, view-1)
		r.applyToSet(actors, nullify, 0)
		r.applyToSet(actors, nullify, 0) // The first pass enables echoes.
	case 2, 3, 4:
		r.applyToSet(actors, deliver, view-1)
		r.applyToSet(actors|r.byzantine|1<<r.getLeader(view), propose, int8(r.random.IntN(4)))
		r.applyToSet(actors, notarize, drawElement[int8](r.random, 0, 0, 1))
		if step > 2 {
			r.applyToSet(actors, finalize, view)
		}
	case 5:
		r.applyToSet(actors, finalize, view)
	case 6:
		for view := range r.viewLimit {
			r.applyToSet(actors, commit, view+1)
		}
	case 7:
		r.restartValidators(actors)
	case 8:
		r.restartValidators(actors)
		r.runProbes(r.restarted)
	case 9, 10:
		r.runProbes(actors)
	case 11:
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

// searchResult describes the first fork and the first stall of a random search.
type searchResult struct {
	fork, stall, lowFence                   string
	runCount, stallCount, continuationCount int
	maxViewTimeouts                         int // The most that one continuation needed.
}

// searchRandomly executes runCount runs, or stops at the first fork. It continues every fourth run without faults, unless
// they may hold a ceremony. drawFaults may be nil.
func (m *model) searchRandomly(runCount int, drawFaults func(*model, *rand.Rand)) (result searchResult) {
	random := rand.New(rand.NewPCG(1, 0))
	for runNumber := 1; runNumber <= runCount && result.fork == ""; runNumber++ {
		if drawFaults != nil {
			drawFaults(m, random)
		}
		result.runCount = runNumber
		m.leaderOffset = random.IntN(maxValidators)
		run := &randomRun{model: m, state: m.createState(), random: random}
		run.quorum = run.drawQuorum(0)
		for range 2 + random.IntN(30) {
			if run.runStep(); run.hasLowFence && m.restartView == 0 {
				run.branchUntilFork()
				break
			}
		}
		if run.hasLowFence && result.lowFence == "" {
			result.lowFence = m.describeFailure(run.trace, describeLowFence)
		}
		// Signatures only accumulate, so the last state shows every fork of the run.
		if m.findViolation(&run.state) != "" {
			result.fork = m.describeFailure(run.trace, m.findViolation)
		} else if runNumber%4 == 0 && m.restartView == 0 {
			first, second := run.drawSet(), run.drawSet()
			result.addContinuation(run, first|second)
		}
	}
	return result
}

func (r *searchResult) addContinuation(run *randomRun, online validatorSet) {
	continued := startContinuation(run.model, &run.state, online)
	if continued == nil {
		return
	}
	r.continuationCount++
	isStalled, viewTimeoutCount := continued.runToFinalization()
	if !isStalled {
		r.maxViewTimeouts = max(r.maxViewTimeouts, viewTimeoutCount)
	} else if r.stallCount++; r.stall == "" {
		r.stall = run.describeFailure(run.trace, func(s *state) string {
			if shorter := startContinuation(run.model, s, online); shorter != nil {
				if isStalled, _ := shorter.runToFinalization(); isStalled {
					return fmt.Sprintf("a stall of the online set %06b", online)
				}
			}
			return ""
		})
	}
}
