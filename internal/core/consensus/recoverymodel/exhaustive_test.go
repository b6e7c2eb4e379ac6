package recoverymodel

import (
	"flag"
	"hash/maphash"
	"testing"

	"github.com/stretchr/testify/assert"
)

var stateLimit = flag.Int("states", 200_000, "exhaustive searches that need more states than this are skipped")

// searchExhaustively checks safety in every reachable state, until it finds a fork or a low fence, or has visited stateLimit states.
// It identifies a state by a 64-bit hash.
func (m *model) searchExhaustively(stateLimit int) (fork string, stateCount int) {
	initial := m.createState()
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
		hash := m.hashState(seed, &s)
		if visited[hash] || fork != "" || len(visited) == stateLimit {
			return
		}
		visited[hash] = true
		if m.findViolationOrLowFence(&s) != "" {
			fork = m.describeFailure(trace, m.findViolationOrLowFence)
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
	visitState(initial)
	return fork, len(visited)
}

// hashState skips the views above viewLimit, which are most of s and never change.
func (m *model) hashState(seed maphash.Seed, s *state) uint64 {
	var hash maphash.Hash
	hash.SetSeed(seed)
	maphash.WriteComparable(&hash, s.validators)
	maphash.WriteComparable(&hash, s.history)
	for epoch := range m.stakes {
		for _, votes := range s.views[epoch][1 : m.viewLimit+1] {
			maphash.WriteComparable(&hash, votes)
		}
	}
	return hash.Sum64()
}

var threeStakes = [][]int{{35, 32, 33}}

func TestNoReachableStateOfASmallCommitteeForks(t *testing.T) {
	emptyA, fourStakes := diskFaults{emptyDisk: setA}, [][]int{{25, 25, 25, 25}}
	for name, test := range map[string]struct {
		model
		stateLimit int // Above the number of reachable states.
	}{
		"a Byzantine leader of three, two views":   {model{stakes: threeStakes, byzantine: setB, termLength: 2, termLimit: 1}, 60_000},
		"a Byzantine leader of three, three views": {model{stakes: threeStakes, byzantine: setB, termLength: 3, termLimit: 1}, 5_000_000},
		"a Byzantine leader of four, two views":    {model{stakes: fourStakes, byzantine: setB, termLength: 2, termLimit: 1}, 6_000_000},
		"three honest validators, three views":     {model{stakes: threeStakes, termLength: 3, termLimit: 1}, 10_000_000},
		"one of two loses its log, two terms": {
			model{stakes: [][]int{{60, 40}}, termLength: 2, termLimit: 2, restartable: emptyA, restartLimit: 1}, 7_000_000,
		},
		"one of three loses its log, two views": {
			model{stakes: threeStakes, termLength: 2, termLimit: 1, restartable: emptyA, restartLimit: 1}, 22_000_000,
		},
	} {
		t.Run(name, func(t *testing.T) {
			if test.stateLimit > *stateLimit {
				t.Skipf("this search needs -states %d", test.stateLimit)
			}
			t.Parallel()
			failure, stateCount := test.searchExhaustively(test.stateLimit)
			t.Logf("%d states", stateCount)
			assert.Empty(t, failure)
			assert.Less(t, stateCount, test.stateLimit, "the search is incomplete")
		})
	}
}

func TestExhaustiveSearchFindsTheForkWithoutTheLock(t *testing.T) {
	mutated := model{mutation: withoutLock, stakes: threeStakes, byzantine: setB, termLength: 2, termLimit: 1}
	failure, _ := mutated.searchExhaustively(200_000)
	assert.Contains(t, failure, "finalization and nullification")
}
