package staking_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
	"github.com/nalora/nalora/protocol/codec/codectest"
)

func (f *fixture) drawOperation(t *rapid.T) protocol.Operation {
	index := rapid.IntRange(0, 7).Draw(t, "validator")
	other := rapid.IntRange(0, 9).Draw(t, "key")
	amount := rapid.Uint64Range(1, 25).Draw(t, "amount")
	switch nodeKey := f.getNodeKey(index); rapid.IntRange(0, 6).Draw(t, "kind") {
	case 0:
		f.submitOperation(f.owner, f.approveAdmission(index))
		return protocol.NewRegisterOperation(f.proveKeys(index, index), amount)
	case 1:
		return protocol.NewBondOperation(nodeKey, amount)
	case 2:
		return protocol.NewUnbondOperation(nodeKey, amount)
	case 3:
		return protocol.NewLeaveOperation(nodeKey)
	case 4:
		return protocol.NewChangeValidatorKeysOperation(nodeKey, f.proveKeys(other, other))
	case 5:
		return f.approveAdmission(index)
	default:
		return f.approveResolution(protocol.ResolutionContent{Removals: []protocol.PublicKey{nodeKey}})
	}
}

// checkBoundary closes the epoch with a random set of ready validators, and checks each deferral rule.
func (f *fixture) checkBoundary(t *rapid.T) {
	for _, notice := range f.SignAllReady() {
		if rapid.IntRange(0, 3).Draw(t, "readiness") < 3 {
			f.AppendBlock(protocol.Body{Notices: []protocol.Notice{notice}})
		}
	}
	previous := f.State.Head().Registry
	stakes := f.closeEpoch()
	require.NoError(t, f.getDocument().Validate())
	var readyStake, survivorStake uint64
	hasDecrease := false
	for _, validator := range previous.Validators {
		stake := stakes[int(validator.ID)]
		if validator.ReadyVersion > 0 {
			readyStake += stake
		}
		if !validator.IsEjected {
			survivorStake += stake
			hasDecrease = hasDecrease || stake < validator.Stake
			require.Contains(t, []uint64{validator.Stake, validator.ComputeTargetStake()}, stake)
		}
		if stake > validator.Stake {
			require.NotZero(t, validator.ReadyVersion)
			require.Less(t, 3*stake, f.getDocument().SumStake())
		}
	}
	var currentStake, intendedStake uint64
	for _, validator := range previous.Validators {
		if !validator.IsEjected {
			currentStake += validator.Stake
		}
		if intendedStake += validator.ComputeTargetStake(); validator.Stake > 0 {
			intendedStake -= validator.ComputeTargetStake() - min(validator.Stake, validator.ComputeTargetStake())
		}
	}
	var decreasedStake uint64 // A member that stays has no successor.
	for _, validator := range previous.Validators {
		if stake := stakes[int(validator.ID)]; stake > 0 && stake < validator.Stake {
			decreasedStake += validator.Stake - stake
		}
	}
	require.GreaterOrEqual(t, f.getDocument().SumStake()+decreasedStake, min(currentStake, intendedStake), "an exit preceded its successor")
	require.Contains(t, []uint64{0, f.getDocument().SumStake()}, survivorStake, "an ejected validator stayed")
	if hasDecrease {
		require.Greater(t, 3*readyStake, 2*f.getDocument().SumStake())
	}
}

func TestRandomStakingKeepsTheInvariants(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := newFixture(t, 20, 15, 13, 13, 13)
		submitOperation := func(t *rapid.T) { f.submitOperation(f.owner, f.drawOperation(t)) }
		t.Repeat(map[string]func(*rapid.T){
			"operation": submitOperation, "another operation": submitOperation, "boundary": f.checkBoundary,
			"evidence": func(t *rapid.T) {
				if index := rapid.IntRange(-20, len(f.getDocument().Members)-1).Draw(t, "member"); index > 0 {
					f.AppendBlock(protocol.Body{Notices: []protocol.Notice{*f.signEquivocation(f.getDocument(), index)}})
				}
			},
			"": func(t *rapid.T) {
				nodeKeys := map[protocol.PublicKey]bool{}
				for _, validator := range f.State.Head().Registry.Validators {
					require.LessOrEqual(t, max(validator.Stake, validator.RequestedUnbond), validator.Bond)
					require.NotContains(t, nodeKeys, validator.NodeKey)
					nodeKeys[validator.NodeKey] = true
				}
			},
		})
		for _, result := range f.Results {
			require.Equal(t, result.Version.Header.RegistryHash, protocol.HashValue(result.Version.Registry),
				"a later block modified the registry")
			require.NoError(t, codec.Decode(codec.Encode(result.Version.Registry), new(protocol.Registry)))
		}
	})
}

func FuzzRegistry(f *testing.F) {
	chain := newFixture(f)
	chain.ReplaceMembers(0)
	chain.addCandidate(5, 3)
	codectest.Fuzz(f, chain.State.Head().Registry)
}
