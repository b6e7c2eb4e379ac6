package recoverymodel

import (
	"fmt"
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
	text := fmt.Sprintf("%s with stakes %v, Byzantine set %06b, term length %d and leader offset %d after",
		describe(&s), m.stakes, m.byzantine, m.termLength, m.leaderOffset)
	actors := ""
	for index, a := range trace {
		actors += string('A' + rune(a.actor))
		if index+1 == len(trace) || trace[index+1].kind != a.kind || trace[index+1].argument != a.argument {
			text += fmt.Sprintf(" %s.%s(%d)", actors, actionNames[a.kind], a.argument)
			actors = ""
		}
	}
	return text
}

// searchResult describes the first fork and the first stall of a random search.
type searchResult struct {
	fork, stall, lowFence                   string
	runCount, stallCount, continuationCount int
	maxViewTimeouts                         int // The most that one continuation needed.
	maxUnlockedViewTimeouts                 int // The same among the continuations that began without a locked validator.
}

// searchRandomly executes runCount runs, or stops at the first fork. It continues every fourth run without faults, unless
// they may hold a ceremony. Each run draws its own termLength if that is zero. drawFaults may be nil.
func (m *model) searchRandomly(runCount int, drawFaults func(*model, *rand.Rand)) (result searchResult) {
	random := rand.New(rand.NewPCG(1, 0))
	drawsTermLength := m.termLength == 0
	for runNumber := 1; runNumber <= runCount && result.fork == ""; runNumber++ {
		if drawFaults != nil {
			drawFaults(m, random)
		}
		result.runCount = runNumber
		if drawsTermLength {
			m.termLength = int8(1 + random.IntN(maxTermLength))
		}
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
	hasLock := continued.hasLockedValidator()
	isStalled, viewTimeoutCount := continued.runToFinalization()
	if !isStalled {
		r.maxViewTimeouts = max(r.maxViewTimeouts, viewTimeoutCount)
		if !hasLock {
			r.maxUnlockedViewTimeouts = max(r.maxUnlockedViewTimeouts, viewTimeoutCount)
		}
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
