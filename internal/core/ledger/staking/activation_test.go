package staking_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/core/ledger/staking"
	"github.com/nalora/nalora/protocol"
)

const nextVersion = protocol.Version + 1

func (f *fixture) resolveVersion(version uint64) {
	f.applyOperation(f.approveResolution(protocol.ResolutionContent{ProtocolVersion: version}))
}

func (f *fixture) signAnnouncement(index int, version uint64) *protocol.Notice {
	content, key := f.SignReady(f.getNodeKey(index)).Ready.ReadyContent, f.Network.GetConsensusKey(0, index)
	content.MaxProtocolVersion = version
	return new(content.Sign(key, key))
}

func (f *fixture) announceNextVersion(indexes ...int) {
	for _, index := range indexes {
		f.applyNotice(f.signAnnouncement(index, nextVersion))
	}
}

// closeWithActivation closes the epoch with every validator ready, and reports whether the next one runs nextVersion.
func (f *fixture) closeWithActivation() bool {
	return f.CloseEpoch(f.SignAllReady()...).Version.Committee.Document.ProtocolVersion == nextVersion
}

func TestVersionActivatesWithAResolutionAndNinetyPercentOfTheStake(t *testing.T) {
	f := newFixture(t, 300, 300, 299, 1, 100)
	f.announceNextVersion(0, 1, 2, 3, 4)
	require.False(t, f.closeWithActivation(), "without a resolution")
	f.resolveVersion(nextVersion)
	require.False(t, f.closeWithActivation(), "with the announcements of an earlier epoch")
	f.announceNextVersion(0, 1, 2)
	require.False(t, f.closeWithActivation(), "with 89.9%")
	f.announceNextVersion(0, 1, 2, 3)
	lateNotice := f.signAnnouncement(4, protocol.Version)
	require.True(t, f.closeWithActivation())
	require.ErrorIs(t, f.State.CheckNotice(lateNotice), staking.ErrStaleNotice)
	require.ErrorIs(t, f.State.CheckNotice(f.signAnnouncement(4, protocol.Version)), staking.ErrInvalidNotice)
	_, err := f.State.Execute(f.State.Head().Header.Time+1, &protocol.Body{})
	require.ErrorIs(t, err, ledger.ErrUnsupportedVersion)
}

func TestUnionCanRevokeAVersionBeforeItActivates(t *testing.T) {
	f := newFixture(t, 10, 10, 10, 10)
	f.resolveVersion(nextVersion)
	f.announceNextVersion(0, 1, 2, 3)
	f.resolveVersion(protocol.Version)
	require.False(t, f.closeWithActivation())
}

func TestWithdrawnAnnouncementCannotBeReplayed(t *testing.T) {
	f := newFixture(t, 10, 10, 10, 10)
	announcement, withdrawal := f.signAnnouncement(0, nextVersion), f.signAnnouncement(0, protocol.Version)
	f.announceNextVersion(0, 1, 2, 3)
	require.ErrorIs(t, f.State.CheckNotice(withdrawal), staking.ErrStaleNotice, "without a resolution")
	f.resolveVersion(nextVersion)
	forged := *withdrawal.Ready
	forged.Signature = announcement.Ready.Signature
	require.ErrorIs(t, f.State.CheckNotice(&protocol.Notice{Ready: &forged}), staking.ErrInvalidNotice)

	f.applyNotice(withdrawal)
	for _, notice := range []*protocol.Notice{announcement, withdrawal, f.signAnnouncement(0, protocol.Version-1)} {
		require.ErrorIs(t, f.State.CheckNotice(notice), staking.ErrStaleNotice)
	}
	require.False(t, f.closeWithActivation())

	f.announceNextVersion(0, 1, 2, 3)
	require.ErrorIs(t, f.State.CheckNotice(withdrawal), staking.ErrStaleNotice, "in the next epoch")
	require.True(t, f.closeWithActivation())
}

func TestActivationNeedsTheCurrentAndTheNextCommittee(t *testing.T) {
	f := newFixture(t, 10, 10, 10, 10)
	f.resolveVersion(nextVersion)
	f.addCandidate(4, 10)
	f.announceNextVersion(0, 1, 2, 3)
	require.False(t, f.closeWithActivation(), "an outdated candidate joins")
	require.Len(t, f.getDocument().Members, 5)

	f.applyOperation(protocol.NewLeaveOperation(f.getNodeKey(4)))
	f.announceNextVersion(0, 1, 2, 3)
	require.False(t, f.closeWithActivation(), "an outdated member leaves")
	require.Len(t, f.getDocument().Members, 4)

	f.announceNextVersion(0, 1, 2, 3)
	require.True(t, f.closeWithActivation())
}
