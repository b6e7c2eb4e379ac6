package recoverymodel

import (
	"flag"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
)

var (
	runCount   = flag.Int("runs", 10_000, "the number of random runs per tolerated mix of faults")
	stateLimit = flag.Int("states", 100_000, "the number of states after which an exhaustive search of a tolerated mix ends")
)

// findingRunCount suffices to find every expected fork and stall.
const findingRunCount = 40_000

const setA, setB, setC, setD, setE validatorSet = 1, 2, 4, 8, 16

var (
	stallStakes    = [][]int{{18, 17, 32, 31, 2}} // A and B hold 35%.
	stableEpochs   = [][]int{{35, 32, 31, 2}, {35, 32, 31, 2}}
	replacedEpochs = [][]int{{35, 33, 32, 0, 0, 0}, {20, 0, 0, 40, 40, 0}, {35, 0, 0, 20, 12, 33}}
)

type diskFaults = [diskKindCount]validatorSet

var (
	anyEmpty = diskFaults{allValidators, 0, allValidators}
	anyDisks = diskFaults{allValidators, allValidators, allValidators}
)

// scenario is a mix of faults for the random search.
type scenario struct {
	model
	drawFaults func(*model, *rand.Rand)
}

func (s scenario) search(t *testing.T, runCount int) searchResult {
	s.viewLimit, s.restartLimit = max(s.viewLimit, 6), 30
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

// drawFaultyMinority draws Byzantine validators with less than a third. Every other validator may lose its log while the
// faulty stake stays below a third.
func drawFaultyMinority(m *model, random *rand.Rand) {
	drawStakes(m, random)
	m.byzantine, m.restartable, m.limitsFaultyStake = 0, anyDisks, true
	byzantineStake := 0
	for index, stake := range m.stakes[0] {
		if 3*(byzantineStake+stake) < totalStake && random.IntN(2) == 0 {
			byzantineStake += stake
			m.byzantine |= 1 << index
		}
	}
}

func TestToleratedFaultsNeitherForkNorStall(t *testing.T) {
	thirdOld := diskFaults{0, setA | setB, setA | setB}
	for name, tolerated := range map[string]scenario{
		"Byzantine, empty and old below a third": {drawFaults: drawFaultyMinority},
		"sequential losses beside 31% Byzantine": {model: newSequentialModel(noMutation)},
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
			assert.Empty(t, result.lowFence)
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
	mutated := model{mutation: withoutEchoThreshold, stakes: stallStakes, restartable: diskFaults{emptyDisk: setA | setB}}
	assert.NotEmpty(t, scenario{model: mutated}.search(t, findingRunCount).fork)
}
