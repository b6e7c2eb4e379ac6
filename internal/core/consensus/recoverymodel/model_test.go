package recoverymodel

import (
	"flag"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
)

var runCount = flag.Int("runs", 10_000, "the number of random runs per tolerated mix of faults")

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
	anyRestart = diskFaults{currentDisk: allValidators}
	anyEmpty   = diskFaults{allValidators, 0, allValidators}
	anyDisks   = diskFaults{allValidators, allValidators, allValidators}
)

// scenario is a mix of faults for the random search.
type scenario struct {
	model
	drawFaults func(*model, *rand.Rand)
}

func (s scenario) search(t *testing.T, runCount int) searchResult {
	s.termLimit, s.restartLimit = max(s.termLimit, 6), 60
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
		"restarts with current disks":            {model{restartable: anyRestart}, drawStakes},
		"any empty disks":                        {model{restartable: anyEmpty}, drawStakes},
		"35% empty":                              {model: model{stakes: stallStakes, restartable: diskFaults{emptyDisk: setA | setB}}},
		"any empty disks from the genesis on":    {model: model{stakes: stallStakes, restartable: anyEmpty, startsProbing: true}},
		"any empty disks across an epoch":        {model: model{stakes: stableEpochs, restartable: anyEmpty}},
		"any empty disks with new members":       {model: model{stakes: replacedEpochs, restartable: anyEmpty}},
		"35% old with timely replies":            {model: model{stakes: stallStakes, restartable: thirdOld, hasTimelyReplies: true}},
		"any empty disks during an upgrade":      {model: model{stakes: stableEpochs, restartable: anyEmpty, startsLegacy: true}},
		"a faulty minority during an upgrade":    {model{startsLegacy: true}, drawFaultyMinority},
		"31% Byzantine across an epoch": {
			model: model{stakes: stableEpochs, byzantine: setC, restartable: anyDisks, limitsFaultyStake: true},
		},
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
			assert.Zero(t, result.maxUnlockedViewTimeouts, "recovery needs no view timeout")
			assert.LessOrEqual(t, result.maxViewTimeouts, 1, "a lock costs at most the timeout of its term")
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
	for _, removed := range []mutation{withoutFence, withLowFence, withViewFence, withFenceLiftedAtProbedView} {
		mutated := model{mutation: removed, stakes: stallStakes, restartable: diskFaults{emptyDisk: setA | setB}}
		assert.NotEmpty(t, scenario{model: mutated}.search(t, findingRunCount).fork)
	}
}

func TestProbesMustRepeat(t *testing.T) {
	mutated := model{mutation: withoutRepeatedProbe, restartable: anyRestart}
	assert.NotEmpty(t, scenario{mutated, drawStakes}.search(t, findingRunCount).stall)
}

func TestFencedValidatorMustAwaitAThirdOfNullifyVotes(t *testing.T) {
	mutated := model{mutation: withoutEchoThreshold, stakes: stallStakes, restartable: diskFaults{emptyDisk: setA | setB}}
	assert.NotEmpty(t, scenario{model: mutated}.search(t, findingRunCount).fork)
}
