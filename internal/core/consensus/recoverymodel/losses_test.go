package recoverymodel

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// sequentialStakes gives the Byzantine C 33% with one of D and E, and 35% with both.
var sequentialStakes = [][]int{{33, 32, 31, 2, 2}}

// newSequentialModel lets D and E lose their logs one at a time.
func newSequentialModel(removed mutation) model {
	return model{
		mutation: removed, stakes: sequentialStakes, byzantine: setC, termLimit: 8,
		restartable: diskFaults{emptyDisk: setD | setE}, limitsFaultyStake: true,
	}
}

func TestSequentialLossesForkWithoutAQuorumOfReplies(t *testing.T) {
	assert.NotEmpty(t, scenario{model: newSequentialModel(withoutProbeQuorum)}.search(t, findingRunCount).fork)
}

func TestClosingBlockAloneCompletesNoRecovery(t *testing.T) {
	mutated := model{mutation: withoutClosingCheck, stakes: stableEpochs, restartable: anyEmpty}
	assert.NotEmpty(t, scenario{model: mutated}.search(t, findingRunCount).lowFence)
}
