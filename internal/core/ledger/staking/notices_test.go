package staking_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/ledger/staking"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec/codectest"
)

func TestReadyAnnouncesTheNextConsensusKey(t *testing.T) {
	f := newFixture(t)
	current, next := f.Network.GetConsensusKey(0, 0), f.Network.DeriveKey("next")
	content := f.SignReady(f.getNodeKey(0)).Ready.ReadyContent
	require.ErrorIs(t, f.State.CheckNotice(new(content.Sign(next, next))), protocol.ErrInvalidSignature)
	require.ErrorIs(t, f.State.CheckNotice(new(content.Sign(current, f.Network.GetConsensusKey(0, 1)))), staking.ErrInvalidNotice)

	notice := content.Sign(current, next)
	codectest.RequireTamperEvident(t, &notice, f.State.CheckNotice)
	f.applyNotice(&notice)
	require.False(t, f.State.Head().Registry.NeedsReady(content.NodeKey))
	require.Equal(t, current.PublicKey(), f.getDocument().Members[0].ConsensusKey)
	f.closeEpoch()
	require.Equal(t, next.PublicKey(), f.getDocument().Members[0].ConsensusKey)
	require.True(t, f.State.Head().Registry.NeedsReady(content.NodeKey))
	require.ErrorIs(t, f.State.CheckNotice(&notice), staking.ErrStaleNotice)
}

func TestOwnerOverridesAStolenConsensusKey(t *testing.T) {
	f := newFixture(t)
	content := f.SignReady(f.getNodeKey(0)).Ready.ReadyContent
	replacement := f.Network.GetConsensusKey(0, 9)
	byThief := content.Sign(f.Network.GetConsensusKey(0, 0), f.Network.DeriveKey("thief"))
	f.applyNotice(&byThief)
	f.applyOperation(protocol.NewChangeValidatorKeysOperation(f.getNodeKey(0), f.proveKeys(9, 9)))
	require.ErrorIs(t, f.State.CheckNotice(&byThief), staking.ErrInvalidNotice)
	require.NoError(t, f.State.CheckNotice(new(content.Sign(replacement, replacement))))
	require.Equal(t, []protocol.PublicKey{f.getNodeKey(9)}, f.State.Head().Registry.ListCandidates())

	f.closeEpoch() // Key changes apply without readiness.
	require.Equal(t, replacement.PublicKey(), f.getDocument().Members[0].ConsensusKey)
	require.Equal(t, f.getNodeKey(9), f.State.Head().Committee.Directory.NodeKeys[0])
}

func TestTwinIsEjectedAndForfeitsItsBond(t *testing.T) {
	f := newFixture(t, 20, 15, 13, 13, 13)
	f.applyOperation(protocol.NewUnbondOperation(f.getNodeKey(0), 3))
	f.closeEpoch(0, 1, 2, 3, 4)
	evidence := f.signEquivocation(f.getDocument(), 0)
	codectest.RequireTamperEvident(t, evidence, f.State.CheckNotice)
	f.applyNotice(evidence)
	require.ErrorIs(t, f.State.CheckNotice(evidence), staking.ErrStaleNotice)
	f.requireReason(protocol.ReasonNotAdmitted, protocol.NewLeaveOperation(f.getNodeKey(0)))

	require.Equal(t, map[int]uint64{1: 15, 2: 13, 3: 13, 4: 13}, f.closeEpoch())
	require.Equal(t, uint64(20), f.GetBalance(f.Network.Genesis.Shards[0].UnionAccount))
	receipt := f.Results[len(f.Results)-1].Receipts[0]
	require.Equal(t, []any{protocol.ReceiptForfeit, f.owner.Address}, []any{receipt.Kind, receipt.Counterparty})
	require.Nil(t, f.getValidator(0))
}

func TestVotesThatAnHonestValidatorCanSignAreNoEvidence(t *testing.T) {
	f := newFixture(t)
	document := f.getDocument()
	notarize := f.signVote(document, protocol.VoteNotarize, 1, 0)
	laterView := notarize.Vote
	laterView.View, laterView.HeaderHash = 8, protocol.Hash{2}
	finalization := f.signVote(document, protocol.VoteFinalize, 1, 0, 1, 2)
	for name, notice := range map[string]*protocol.Notice{
		"one block":             newEvidence(notarize, notarize),
		"two views":             newEvidence(notarize, f.Network.SignVote(laterView, document, 0)),
		"two signers":           newEvidence(notarize, f.signVote(document, protocol.VoteNotarize, 2, 1)),
		"notarize and nullify":  newEvidence(notarize, f.signVote(document, protocol.VoteNullify, 0)),
		"notarize and finalize": newEvidence(f.signVote(document, protocol.VoteNotarize, 2, 0), finalization),
		"no nullification":      newEvidence(finalization, f.signVote(document, protocol.VoteNullify, 0, 0, 3)),
		"no finalization": newEvidence(f.signVote(document, protocol.VoteNullify, 0),
			f.signVote(document, protocol.VoteFinalize, 1, 0)),
	} {
		require.Error(t, f.State.CheckNotice(notice), name)
	}
	f.applyNotice(newEvidence(finalization, f.signVote(document, protocol.VoteNullify, 0, 1, 2, 3)))
	require.Equal(t, map[int]uint64{0: 10, 3: 10}, f.closeEpoch())
}

func TestEvidenceLastsExactlyAsLongAsTheBond(t *testing.T) {
	f := newFixture(t)
	evidence := f.signEquivocation(f.getDocument(), 0)
	againstMember := f.signEquivocation(f.getDocument(), 1)
	f.applyOperation(protocol.NewChangeValidatorKeysOperation(f.getNodeKey(0), f.proveKeys(9, 9)))
	f.ReplaceMembers(0)
	for range protocol.UnbondingEpochs - 1 {
		f.closeEpoch()
	}
	require.NoError(t, f.State.CheckNotice(againstMember))
	balance := f.GetBalance(f.owner.Address)
	require.Empty(t, f.CloseEpoch(*evidence).SkippedNotices, "this block would release the bond")
	require.Equal(t, balance, f.GetBalance(f.owner.Address))
	require.Equal(t, uint64(10), f.GetBalance(f.Network.Genesis.Shards[0].UnionAccount))
	require.ErrorIs(t, f.State.CheckNotice(againstMember), staking.ErrStaleNotice)
}

func TestEvidenceAgainstEveryMemberLeavesACommittee(t *testing.T) {
	f := newFixture(t)
	f.applyNotice(f.signEquivocation(f.getDocument()))
	require.Len(t, f.closeEpoch(), 4)
}
