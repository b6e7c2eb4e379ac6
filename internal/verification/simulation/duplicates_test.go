package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/health"
)

// startDuplicate starts a copy of the validator's disk on another machine.
func (s *shard) startDuplicate(original *host) *host {
	duplicate := s.createHost(original.nodeKey, original.consensusKey)
	duplicate.disk.memory = cloneDisk(original.disk.memory, false)
	duplicate.startProcess()
	return duplicate
}

func TestSecondProcessOfAValidatorDoesNotVote(t *testing.T) {
	for name, index := range map[string]int{"leader": 0, "other member": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startQuietWorld(t, 6, 2*time.Second)
			original := s.validators[index]
			duplicate := s.startDuplicate(original)
			s.RunFor(10 * time.Second)
			require.Nil(t, s.violation)
			require.Zero(t, duplicate.process.newestVotes)
			assert.Contains(t, duplicate.listConditionCodes(), health.CodeDuplicateProcess)
			assert.Empty(t, original.listConditionCodes())

			original.killProcess()
			require.True(t, s.RunUntil(5*time.Second, func() bool { return duplicate.process.newestVotes != sentVotes{} }))
			original.startProcess()
			s.RunFor(5 * time.Second)
			require.Nil(t, s.violation)
			assert.Zero(t, original.process.newestVotes)
		})
	}
}

func TestCopyWithoutTheConsensusKeyYieldsToTheValidator(t *testing.T) {
	t.Parallel()
	s := startQuietWorld(t, 6, 24*time.Hour)
	original := s.validators[3]
	keyless := s.createHost(original.nodeKey, s.generateKey())
	keyless.installSigner(false)
	original.restartProcess(4 * time.Second)
	keyless.startProcess()
	s.RunFor(3 * time.Second)
	require.NotContains(t, keyless.listConditionCodes(), health.CodeRecovering)
	s.RunFor(time.Second + certificationLimit)
	require.Nil(t, s.violation)
	assert.Empty(t, original.listConditionCodes())
	assert.Contains(t, keyless.listConditionCodes(), health.CodeDuplicateProcess)
}

func TestProcessThatWasReplacedDuringAPauseStopsVoting(t *testing.T) {
	s := startQuietWorld(t, 7, 24*time.Hour)
	original := s.validators[0]
	duplicate := s.startDuplicate(original)
	original.isPaused = true
	s.RunFor(3 * time.Second)
	original.isPaused = false
	original.process.resumeLoop()
	s.RunFor(5 * time.Second)
	assert.Contains(t, original.listConditionCodes(), health.CodeDuplicateProcess)
	assert.Empty(t, duplicate.listConditionCodes())
	assert.False(t, s.getFinalizedVersion().Registry.FindValidator(original.id).IsEjected)
}

func TestRollingRestartKeepsTheVoteLogsComplete(t *testing.T) {
	for _, interval := range []time.Duration{0, 100 * time.Millisecond, 500 * time.Millisecond} {
		t.Run(fmt.Sprint("every ", interval), func(t *testing.T) {
			t.Parallel()
			s := startQuietWorld(t, 6, 24*time.Hour)
			for _, h := range s.validators {
				h.restartProcess(50 * time.Millisecond)
				s.RunFor(interval)
			}
			s.RunFor(50 * time.Millisecond)
			height := len(s.history)
			require.True(t, s.RunUntil(2*time.Second, func() bool {
				for _, h := range s.validators {
					require.True(t, h.process.replica.GetStatus(h.getTime()).IsLogComplete, h)
					require.NotContains(t, h.listConditionCodes(), health.CodeDuplicateProcess, h)
				}
				return len(s.history) > height+3
			}))
			require.Nil(t, s.violation)
		})
	}
}
