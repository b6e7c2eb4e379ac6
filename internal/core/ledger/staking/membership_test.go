package staking_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/protocol"
)

func TestDeferralRules(t *testing.T) {
	initial := []uint64{20, 15, 13, 13, 13, 13, 13}
	unchanged := map[int]uint64{0: 20, 1: 15, 2: 13, 3: 13, 4: 13, 5: 13, 6: 13}
	replaced := map[int]uint64{0: 20, 3: 13, 5: 13, 6: 13, 7: 15, 8: 13, 9: 13}
	// Candidates 7, 8 and 9 replace the members 1, 2 and 4.
	for name, test := range map[string]struct {
		readyIndexes []int
		expected     map[int]uint64
		version      protocol.FormatVersion
	}{
		"everyone is ready":    {[]int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}, replaced, 0},
		"the leavers are down": {[]int{0, 3, 5, 6, 7, 8, 9}, replaced, 0},
		"one candidate died":   {[]int{0, 1, 2, 3, 4, 5, 6, 7, 9}, map[int]uint64{0: 20, 3: 13, 4: 13, 5: 13, 6: 13, 7: 15, 9: 13}, 0},
		"one died with a leaver": {
			[]int{0, 1, 3, 4, 5, 6, 7, 9}, map[int]uint64{0: 20, 3: 13, 4: 13, 5: 13, 6: 13, 7: 15, 9: 13}, 0,
		},
		"all candidates died":       {[]int{0, 1, 2, 3, 4, 5, 6}, unchanged, 0},
		"a leaver is down as well":  {[]int{0, 2, 3, 4, 5, 6}, unchanged, 0},
		"nobody is ready":           {nil, unchanged, 0},
		"joins apply without exits": {[]int{3, 7}, map[int]uint64{0: 20, 1: 15, 2: 13, 3: 13, 4: 13, 5: 13, 6: 13, 7: 15}, 0},

		"version 3: one candidate died": {
			[]int{0, 1, 2, 3, 4, 5, 6, 7, 9}, map[int]uint64{0: 20, 3: 13, 5: 13, 6: 13, 7: 15, 9: 13}, protocol.Version2,
		},
		"version 3: all candidates died": {
			[]int{0, 1, 2, 3, 4, 5, 6}, map[int]uint64{0: 20, 3: 13, 4: 13, 5: 13, 6: 13}, protocol.Version2,
		},
		"version 3: the quorum needs one leaver": {
			[]int{1, 2, 3, 4, 5, 6}, map[int]uint64{0: 20, 3: 13, 4: 13, 5: 13, 6: 13}, protocol.Version2,
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, initial...)
			f.Version = test.version
			f.AppendTransactions(f.SignReplacement(1, 2, 4)...)
			require.Len(t, f.State.Head().Registry.ListCandidates(), 3)
			require.Equal(t, test.expected, f.closeEpoch(test.readyIndexes...))
			// Whatever was deferred completes at the next boundary.
			f.CloseEpoch(f.SignAllReady()...)
			require.Equal(t, replaced, f.closeEpoch())
		})
	}
}

func TestFullyDisjointCommittee(t *testing.T) {
	f := newFixture(t, 20, 15, 13, 13, 13, 13, 13)
	f.AppendTransactions(f.SignReplacement(0, 1, 2, 3, 4, 5, 6)...)
	require.Equal(t, map[int]uint64{7: 20, 8: 15, 9: 13, 10: 13, 11: 13, 12: 13, 13: 13}, f.closeEpoch(7, 8, 9, 10, 11, 12, 13))
}

func TestExitWaitsForItsReplacementUntilTheCandidateIsRemoved(t *testing.T) {
	f := newFixture(t, 10, 10, 10, 10)
	f.AppendTransactions(f.SignReplacement(3)...)
	require.Equal(t, map[int]uint64{0: 10, 1: 10, 2: 10, 3: 10}, f.closeEpoch(0, 1, 2, 3))
	f.applyOperation(f.approveResolution(protocol.ResolutionContent{Removals: f.State.Head().Registry.ListCandidates()}))
	require.Equal(t, map[int]uint64{0: 10, 1: 10, 2: 10}, f.closeEpoch(0, 1, 2, 3))
}

// Two of seven members may be faulty, and would hold a third once a member has left without its successor.
func TestExitWaitsForASuccessorThatIsOnlyAdmitted(t *testing.T) {
	f := newFixture(t, 10, 10, 10, 10, 10, 10, 10)
	f.applyOperation(f.approveAdmission(7))
	f.applyOperation(f.approveResolution(protocol.ResolutionContent{Removals: []protocol.PublicKey{f.getNodeKey(0)}}))
	require.Contains(t, f.closeEpoch(0, 1, 2, 3, 4, 5, 6), 0)
	f.applyOperation(protocol.NewRegisterOperation(f.proveKeys(7, 7), 8))
	require.Contains(t, f.closeEpoch(0, 1, 2, 3, 4, 5, 6), 0)
	require.Equal(t, map[int]uint64{1: 10, 2: 10, 3: 10, 4: 10, 5: 10, 6: 10, 7: 8}, f.closeEpoch(0, 1, 2, 3, 4, 5, 6, 7))
}

func TestAdmittedValidatorHoldsBackNoDecrease(t *testing.T) {
	f := newFixture(t, 10, 10, 10, 10, 10)
	f.applyOperation(f.approveAdmission(7))
	f.applyOperation(protocol.NewUnbondOperation(f.getNodeKey(0), 1))
	require.EqualValues(t, 9, f.closeEpoch(0, 1, 2, 3, 4)[0])
}

func TestUnreadyIncreaseHoldsBackNoExit(t *testing.T) {
	f := newFixture(t, 10, 10, 10, 10, 10, 10, 10)
	f.applyOperation(protocol.NewBondOperation(f.getNodeKey(1), 10))
	f.applyOperation(protocol.NewLeaveOperation(f.getNodeKey(0)))
	require.NotContains(t, f.closeEpoch(0, 2, 3, 4, 5, 6), 0)
}

func TestLastMemberCannotLeave(t *testing.T) {
	f := newFixture(t, 5)
	f.applyOperation(protocol.NewLeaveOperation(f.getNodeKey(0)))
	require.Equal(t, map[int]uint64{0: 5}, f.closeEpoch(0))
	require.Empty(t, f.getValidator(0).Withdrawals)
}

func TestNoJoinOrIncreaseReachesOneThird(t *testing.T) {
	f := newFixture(t, 10, 10, 10, 10)
	f.requireReason(protocol.ReasonStakeLimit, protocol.NewBondOperation(f.getNodeKey(0), 5))
	f.applyOperation(f.approveAdmission(4))
	f.requireReason(protocol.ReasonStakeLimit, protocol.NewRegisterOperation(f.proveKeys(4, 4), 20))
	f.applyOperation(protocol.NewRegisterOperation(f.proveKeys(4, 4), 19))
	// The increase is below the limit only together with the candidate, which is not ready.
	f.applyOperation(protocol.NewBondOperation(f.getNodeKey(0), 5))
	require.Equal(t, map[int]uint64{0: 10, 1: 10, 2: 10, 3: 10}, f.closeEpoch(0, 1, 2, 3))
	require.Equal(t, map[int]uint64{0: 15, 1: 10, 2: 10, 3: 10, 4: 19}, f.closeEpoch(0, 4))
}

func TestUnbondedMoneyReturnsAfter64Epochs(t *testing.T) {
	f := newFixture(t, 10, 10, 10, 10, 10)
	balance := f.GetBalance(f.owner.Address)
	f.requireReason(protocol.ReasonInsufficientBond, protocol.NewUnbondOperation(f.getNodeKey(0), 10))
	f.applyOperation(protocol.NewUnbondOperation(f.getNodeKey(0), 4))
	f.applyOperation(protocol.NewLeaveOperation(f.getNodeKey(1)))
	require.Len(t, f.closeEpoch(), 5, "unbonding must not start while the exit is deferred")
	require.Equal(t, map[int]uint64{0: 6, 2: 10, 3: 10, 4: 10}, f.closeEpoch(0, 2, 3, 4))
	for range protocol.UnbondingEpochs {
		require.Equal(t, balance, f.GetBalance(f.owner.Address))
		f.closeEpoch()
	}
	require.Equal(t, balance+14, f.GetBalance(f.owner.Address))
	require.Equal(t, protocol.ReceiptRelease, f.Results[len(f.Results)-1].Receipts[0].Kind)
	require.Nil(t, f.getValidator(1))
	require.Len(t, f.State.Head().Registry.Terms, 1)
}

func TestOwnerOperationsAreRejectedWithTheirReason(t *testing.T) {
	f := newFixture(t)
	f.applyOperation(f.approveAdmission(4))
	forOtherOwner := protocol.NewKeyProof(f.Network.ID, f.GetAccount(1).Address,
		f.Network.GetNodeKey(0, 4), f.Network.GetConsensusKey(0, 4))
	f.requireReason(protocol.ReasonUnknownValidator, protocol.NewRegisterOperation(f.proveKeys(5, 5), 1))
	f.requireReason(protocol.ReasonUnknownValidator, protocol.NewLeaveOperation(protocol.PublicKey{}))
	f.requireReason(protocol.ReasonAlreadyMember, protocol.NewRegisterOperation(f.proveKeys(0, 4), 1))
	f.requireReason(protocol.ReasonKeyInUse, protocol.NewRegisterOperation(f.proveKeys(4, 0), 1))
	f.requireReason(protocol.ReasonKeyInUse, protocol.NewChangeValidatorKeysOperation(f.getNodeKey(0), f.proveKeys(4, 0)))
	f.requireReason(protocol.ReasonInvalidKeyProof, protocol.NewRegisterOperation(forOtherOwner, 1))
	f.requireReason(protocol.ReasonInsufficientFunds, protocol.NewRegisterOperation(f.proveKeys(4, 4), protocol.MaxAmount))
	f.requireReason(protocol.ReasonNotRegistered, protocol.NewBondOperation(f.getNodeKey(4), 1))
	require.Equal(t, protocol.ReasonNotOwner, f.submitOperation(f.GetAccount(1), protocol.NewLeaveOperation(f.getNodeKey(0))))
	f.applyOperation(protocol.NewLeaveOperation(f.getNodeKey(0)))
	f.requireReason(protocol.ReasonNotAdmitted, protocol.NewBondOperation(f.getNodeKey(0), 1))
}

func TestFormerMemberJoinsAgainWithItsNodeKey(t *testing.T) {
	f := newFixture(t, 10, 10, 10, 10, 10)
	f.applyOperation(protocol.NewLeaveOperation(f.getNodeKey(0)))
	require.NotContains(t, f.closeEpoch(1, 2, 3, 4), 0)
	f.applyOperation(f.approveAdmission(0))
	f.requireReason(protocol.ReasonNotRegistered, protocol.NewBondOperation(f.getNodeKey(0), 7))
	f.requireReason(protocol.ReasonKeyInUse, protocol.NewRegisterOperation(f.proveKeys(0, 0), 7))
	f.applyOperation(protocol.NewRegisterOperation(f.proveKeys(0, 9), 7))
	require.Equal(t, uint64(7), f.closeEpoch(0)[0])
	require.Equal(t, uint64(17), f.getValidator(0).SumLocked())
}
