package recoverymodel

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// These forks need no lost log, and only one of them needs a Byzantine validator.
func TestEachRuleOfATermIsNeeded(t *testing.T) {
	for name, mutated := range map[string]model{
		"the lock at the highest nullified view": {mutation: withLockAtFirstNullify, byzantine: setD},
		"no vote below the view of the log":      {mutation: withoutVoteOrder},
		"a nullification covers no earlier view": {mutation: withAnyNullificationOfTerm},
		"a legacy nullification covers one view": {mutation: withLegacyCoveringTerm, startsLegacy: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mutated.stakes, mutated.termLength = stallStakes, maxTermLength
			assert.NotEmpty(t, scenario{model: mutated}.search(t, findingRunCount).fork)
		})
	}
}

func TestWithoutTheLockConflictingBlocksAreFinalized(t *testing.T) {
	mutated := model{mutation: withoutLock, stakes: stallStakes, termLength: 2, reportsOnlyBlocks: true}
	assert.Contains(t, scenario{model: mutated}.search(t, findingRunCount).fork, "conflicting finalized blocks")
}
