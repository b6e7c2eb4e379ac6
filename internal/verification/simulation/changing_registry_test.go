package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/protocol"
)

// A validator's owner bonds and unbonds 1 every 25 ms, so each slice that the source repeats has another registry hash.
func TestCreditsResumeAfterACeremonyWhileTheRegistryChanges(t *testing.T) {
	t.Parallel()
	s := startQuietWorld(t, 17, 24*time.Hour)
	s.branches = newBranchRecord(len(s.shards))
	source, destination := s.validators[0], s.shards[1].validators[0]
	backUpHosts(s.validators...)
	restoreDisks(s.validators...)
	s.RunFor(5 * time.Second)
	inboxSize := destination.getChannel(s.id).Inbox.Size
	s.startCeremony()
	for range 160 {
		s.submitBatch(s.signOperation(protocol.NewBondOperation(source.id, 1)), s.signOperation(protocol.NewUnbondOperation(source.id, 1)))
		s.RunFor(25 * time.Millisecond)
	}
	require.Nil(t, s.violation)
	require.Greater(t, destination.getChannel(s.id).Inbox.Size, inboxSize)
}
