package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/node/keys"
)

func TestShardThatIsRolledBackPastAKeyStepSignsNothing(t *testing.T) {
	t.Parallel()
	const epochDuration = time.Second
	s := startQuietWorld(t, 2, epochDuration)
	require.True(t, s.RunUntil(time.Minute, func() bool { return s.getCommittee().Document.Epoch >= keys.KeyStepEpochs-3 }))
	oldKey := s.getCommittee().Document.Members[0].ConsensusKey
	s.rollBackAfter(8 * epochDuration)
	require.NotEqual(t, oldKey, s.getCommittee().Document.Members[0].ConsensusKey)
	s.cutOffHost(s.gateways[0], disasterPeriod)
	s.requireNoVotes(t, 5*time.Second)
	s.requireMissingBlocks(t)
}
