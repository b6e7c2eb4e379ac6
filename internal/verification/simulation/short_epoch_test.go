package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/consensus"
)

// Over these links a probe and its fence outlast the epoch, so the first block of each epoch closes it.
func TestRestartedCommitteeRecoversWithEpochsOfOneSecond(t *testing.T) {
	t.Parallel()
	s := startQuietWorld(t, 1, time.Second)
	s.injectDelay(time.Minute)
	for _, h := range s.validators {
		h.restartProcess(time.Second)
	}
	s.RunFor(3 * time.Second)
	require.Nil(t, s.violation)
	for _, h := range s.validators {
		require.Equal(t, consensus.PhaseRecovered.String(), h.process.replica.GetStatus(h.getTime()).Phase)
	}
}
