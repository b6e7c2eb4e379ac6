package recoverymodel

import (
	"flag"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	runCount   = flag.Int("runs", 10_000, "the number of random runs per tolerated mix of faults")
	stateLimit = flag.Int("states", 100_000, "the number of states after which an exhaustive search of a tolerated mix ends")
)

// findingRunCount and findingStateLimit suffice to find every expected fork and stall.
const (
	findingRunCount   = 40_000
	findingStateLimit = 400_000
)

const setA, setB, setD, setE validatorSet = 1, 2, 8, 16

var (
	stallStakes    = [][]int{{18, 17, 32, 31, 2}} // A and B hold 35%.
	stableEpochs   = [][]int{{35, 32, 31, 2}, {35, 32, 31, 2}}
	replacedEpochs = [][]int{{35, 33, 32, 0, 0, 0}, {20, 0, 0, 40, 40, 0}, {35, 0, 0, 20, 12, 33}}
)

type diskFaults = [diskKindCount]validatorSet

// scenario is a mix of faults for the random search.
type scenario struct {
	model
	drawFaults func(*model, *rand.Rand)
}

func (s scenario) search(t *testing.T, runCount int) searchResult {
	s.viewLimit, s.restartLimit = 6, 30
	result := s.searchRandomly(runCount, s.drawFaults)
	t.Logf("%+v", result)
	return result
}

func drawStakes(m *model, random *rand.Rand) {
	stakes, remainder := make([]int, 4+random.IntN(3)), totalStake
	last := len(stakes) - 1
	for index := range last {
		stakes[index] = 1 + random.IntN(min(45, remainder-(last-index)))
		remainder -= stakes[index]
	}
	stakes[last] = remainder
	random.Shuffle(len(stakes), func(first, second int) { stakes[first], stakes[second] = stakes[second], stakes[first] })
	m.stakes = [][]int{stakes}
}

// drawFaultyMinority draws Byzantine validators and disk losses that together hold less than a third.
func drawFaultyMinority(m *model, random *rand.Rand) {
	drawStakes(m, random)
	m.byzantine, m.restartable = 0, diskFaults{currentDisk: allValidators}
	faultyStake := 0
	for index, stake := range m.stakes[0] {
		if 3*(faultyStake+stake) >= totalStake {
			continue
		}
		faultyStake += stake
		if random.IntN(2) == 0 {
			m.byzantine |= 1 << index
		} else {
			m.restartable[oldDisk] |= 1 << index
			m.restartable[emptyDisk] |= 1 << index
		}
	}
}

func TestToleratedFaultsNeitherForkNorStall(t *testing.T) {
	anyEmpty, thirdOld := diskFaults{allValidators, 0, allValidators}, diskFaults{0, setA | setB, setA | setB}
	for name, tolerated := range map[string]scenario{
		"Byzantine, empty and old below a third": {drawFaults: drawFaultyMinority},
		"restarts with current disks":            {model{restartable: diskFaults{currentDisk: allValidators}}, drawStakes},
		"any empty disks":                        {model{restartable: anyEmpty}, drawStakes},
		"35% empty":                              {model: model{stakes: stallStakes, restartable: diskFaults{emptyDisk: setA | setB}}},
		"any empty disks from the genesis on":    {model: model{stakes: stallStakes, restartable: anyEmpty, startsProbing: true}},
		"any empty disks across an epoch":        {model: model{stakes: stableEpochs, restartable: anyEmpty}},
		"any empty disks with new members":       {model: model{stakes: replacedEpochs, restartable: anyEmpty}},
		"35% old with timely replies":            {model: model{stakes: stallStakes, restartable: thirdOld, hasTimelyReplies: true}},
		"35% epochs old with timely replies": {
			model: model{stakes: replacedEpochs, restartable: diskFaults{0, setA, setA}, hasTimelyReplies: true},
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result := tolerated.search(t, *runCount)
			assert.Empty(t, result.fork)
			assert.Empty(t, result.stall)
			assert.Positive(t, result.continuationCount)
			assert.Zero(t, result.maxViewTimeouts, "recovery needs no view timeout")
		})
	}
}

func TestOtherMixesOfFaultsCanFork(t *testing.T) {
	for name, mix := range map[string]model{
		"35% old":                     {restartable: diskFaults{0, setA | setB, setA | setB}},
		"2% Byzantine and 35% empty":  {byzantine: setE, restartable: diskFaults{emptyDisk: setA | setB}},
		"31% Byzantine and 17% empty": {byzantine: setD, restartable: diskFaults{emptyDisk: setB}},
		"2% old and 35% empty":        {restartable: diskFaults{0, setE, setA | setB}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mix.stakes = stallStakes
			assert.NotEmpty(t, scenario{model: mix}.search(t, findingRunCount).fork)
		})
	}
}

func TestFenceIsNeededAtItsFullDistance(t *testing.T) {
	for _, removed := range []mutation{withoutFence, withLowFence} {
		mutated := model{mutation: removed, stakes: stallStakes, restartable: diskFaults{emptyDisk: setA | setB}}
		assert.NotEmpty(t, scenario{model: mutated}.search(t, findingRunCount).fork)
	}
}

func TestProbesMustRepeat(t *testing.T) {
	mutated := model{mutation: withoutRepeatedProbe, restartable: diskFaults{currentDisk: allValidators}}
	assert.NotEmpty(t, scenario{mutated, drawStakes}.search(t, findingRunCount).stall)
}

// newSmallModel permits two restarts with an empty disk, and a proposal only in view 3, which A leads.
func newSmallModel(stakes []int, emptied validatorSet) *model {
	return &model{
		stakes: [][]int{stakes}, restartable: diskFaults{emptyDisk: emptied},
		restartLimit: 2, viewLimit: 3, firstProposalView: 3, leaderOffset: len(stakes) - 3,
	}
}

func TestNoReachableStateOfASmallCommitteeForks(t *testing.T) {
	fork, stateCount := newSmallModel([]int{35, 32, 33}, setA).searchExhaustively(*stateLimit)
	t.Logf("%d states", stateCount)
	assert.Empty(t, fork)
}

func TestFencedValidatorMustAwaitAThirdOfNullifyVotes(t *testing.T) {
	mutated := newSmallModel([]int{18, 17, 32, 33}, setA|setB)
	mutated.mutation = withoutEchoThreshold
	fork, _ := mutated.searchExhaustively(findingStateLimit)
	t.Log(fork)
	assert.NotEmpty(t, fork)
}

// The random search does not reach this trace, in which a log that began empty lowers another validator's fence.
func TestLogThatBeganEmptyMustNotCountAsComplete(t *testing.T) {
	const a, b, c, d = 0, 1, 2, 3
	trace := []action{
		{nullify, a, 0}, {nullify, b, 0}, {deliver, b, 1}, {nullify, b, 0},
		{restart, b, emptyDisk}, {reply, b, a}, {decide, b, 0}, {restart, b, currentDisk},
		{deliver, a, 1}, {nullify, a, 0}, {deliver, a, 2}, {nullify, a, 0},
		{restart, a, emptyDisk}, {reply, a, b}, {reply, a, d}, {decide, a, 0},
		{reply, b, a}, {reply, b, c}, {reply, b, d}, {decide, b, 0},
		{deliver, a, 2}, {deliver, b, 2}, {deliver, c, 2}, {deliver, d, 2}, {nullify, b, 0},
		{propose, a, 0}, {notarize, a, 0}, {notarize, c, 0}, {notarize, d, 0},
		{finalize, a, 3}, {finalize, c, 3}, {finalize, d, 3},
	}
	for removed, expected := range map[mutation]string{noMutation: "", withoutLogCompleteness: "finalization and nullification"} {
		m := &model{
			mutation: removed, stakes: stableEpochs[:1], leaderOffset: 1,
			restartable: diskFaults{allValidators, 0, allValidators}, restartLimit: 10, viewLimit: 6,
		}
		s, _ := m.replayTrace(trace)
		require.Equal(t, expected, m.findViolation(&s))
	}
}
