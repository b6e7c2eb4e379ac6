package simulation

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/consensus"
	"github.com/nalora/nalora/internal/core/crosscheck"
	"github.com/nalora/nalora/internal/core/health"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/ceremony"
)

// stallByRestoredFlag starts three of four validators once with the declaration of a restore, on intact disks.
func stallByRestoredFlag(t *testing.T) (*shard, *ceremony.Order) {
	t.Helper()
	s := startQuietWorld(t, 8, 24*time.Hour)
	for index, h := range s.validators {
		h.restartProcess(time.Millisecond)
		h.disk.needsRestoredFlag = index < 3
	}
	s.requireNoVotes(t, 3*time.Second)
	return s, s.proposeRestart()
}

func (h *host) describeConditions() string {
	return fmt.Sprint(h.process.replica.ListConditions(h.getTime()))
}

func TestCeremonyNeedsAQuorumAndSurvivesRestarts(t *testing.T) {
	s, order := stallByRestoredFlag(t)
	order.Approve(s.unionKey)
	height := len(s.history)
	for range 2 {
		s.restartWithOrder(order, s.validators[:2]...)
		s.RunFor(4 * time.Second)
		require.Len(t, s.history, height)
		require.Contains(t, s.validators[0].describeConditions(), "has consented, and waits")
	}
	s.restartWithOrder(order, s.validators[2])
	s.RunFor(4 * time.Second)
	require.Nil(t, s.violation)
	require.Greater(t, len(s.history), height)
	for _, h := range s.validators {
		assert.Empty(t, h.listConditionCodes())
		h.cutPower(time.Millisecond)
	}
	height = len(s.history)
	s.RunFor(certificationLimit)
	require.Nil(t, s.violation)
	assert.Greater(t, len(s.history), height+2, "the logs are complete again, and the order does nothing more")
}

func TestValidatorsRefuseAnOrder(t *testing.T) {
	for expected, prepareOrder := range map[string]func(s *shard, order *ceremony.Order){
		"the union has not approved it": func(s *shard, order *ceremony.Order) { order.Approve(s.generateKey()) },
		"but the highest notarized block is": func(s *shard, order *ceremony.Order) {
			order.BlockView, order.BlockHash = order.BlockView-1, s.getFinalizedVersion().Header.ParentHash
			order.Approve(s.unionKey)
		},
		"waits for shard 1 to record and execute the order": func(s *shard, order *ceremony.Order) {
			s.RunFor(time.Millisecond)
			for _, h := range s.shards[1].validators[:2] { // The others respond, with blocks from before the order.
				h.killProcess()
			}
			order.Approve(s.unionKey)
		},
	} {
		t.Run(expected, func(t *testing.T) {
			t.Parallel()
			s, order := stallByRestoredFlag(t)
			prepareOrder(s, order)
			s.restartWithOrder(order, s.validators...)
			s.requireNoVotes(t, 5*time.Second)
			assert.Contains(t, s.validators[0].describeConditions(), expected)
		})
	}
}

func TestCeremonyDoesNotContinueWithoutACertifiedBlock(t *testing.T) {
	s := startQuietWorld(t, 9, 24*time.Hour)
	s.rollBackAfter(3 * time.Second)
	s.cutOffHost(s.gateways[0], 15*time.Second)
	s.RunFor(3 * time.Second)
	tip := s.validators[0].process.replica.Chain().Tip()
	order := s.proposeRestart()
	order.BlockView, order.BlockHash = tip.Certificate.Vote.View, protocol.HashValue(&tip.Header)
	order.Approve(s.unionKey)
	s.restartWithOrder(order, s.validators...)
	s.requireNoVotes(t, 5*time.Second)
	assert.Contains(t, s.validators[0].describeConditions(), "a certified block is missing")
}

func TestTwoShardsThatHaveLostTheirLogsRestartInTurn(t *testing.T) {
	s := startQuietWorld(t, 10, 2*time.Second)
	for _, stalled := range s.shards {
		for _, h := range stalled.validators {
			h.restartProcess(time.Millisecond)
			h.disk.needsRestoredFlag = true
		}
	}
	s.requireNoVotes(t, 3*time.Second)
	for index, stalledShards := range [][]protocol.ShardID{{1}, nil} {
		restarted := s.shards[index]
		order, height := restarted.proposeRestart(), len(restarted.history)
		order.StalledShards = stalledShards
		order.Approve(s.unionKey)
		restarted.restartWithOrder(order, restarted.validators...)
		s.RunFor(4 * time.Second)
		require.Nil(t, s.violation)
		require.Greater(t, len(restarted.history), height)
	}
}

func TestForkedShardContinuesOnTheBranchThatTheUnionKeeps(t *testing.T) {
	s := startQuietWorld(t, 11, 24*time.Hour)
	gateway := s.gateways[0]
	s.rollBackAfter(3 * time.Second)
	s.startEmptyGateway()
	s.cutOffHost(gateway, 4*time.Second)
	s.injectIsolation(8 * time.Second)
	s.RunFor(8 * time.Second)
	require.Equal(t, []health.Code{health.CodeFork}, gateway.listConditionCodes())
	keptHeight := gateway.getHeight()
	for _, h := range s.validators {
		h.restartProcess(time.Second)
		h.loseDisk(diskEmpty)
	}
	gateway.killProcess()
	require.NoError(t, gateway.disk.memory.RemoveAll(signerDirectory+"/"+crosscheck.EvidenceFileName))
	gateway.startProcess()
	s.RunFor(5 * time.Second)
	order := s.proposeRestart()
	order.Approve(s.unionKey)
	s.restartWithOrder(order, s.validators...)
	s.RunFor(4 * time.Second)
	assert.Greater(t, gateway.getHeight(), keptHeight)
	assert.Empty(t, s.validators[0].listConditionCodes())
}

func TestResolvedForkHaltsOnlyTheNodesOfTheAbandonedBranch(t *testing.T) {
	for name, keepsEvidence := range map[string]bool{"old evidence": true, "old blocks": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startQuietWorld(t, 11, 24*time.Hour)
			gateway := s.gateways[0]
			s.injectIsolation(11 * time.Second) // The other shard credits nothing of the abandoned branch.
			s.RunFor(time.Second)
			s.rollBackAfter(2 * time.Second)
			s.startEmptyGateway()
			s.cutOffHost(gateway, 4*time.Second)
			s.RunFor(8 * time.Second)
			require.Equal(t, []health.Code{health.CodeFork}, gateway.listConditionCodes())
			s.cutOffHost(gateway, 9*time.Second)
			s.loseVoteLogs(t)
			for _, h := range s.validators {
				require.NoError(t, h.disk.memory.RemoveAll(signerDirectory+"/"+crosscheck.EvidenceFileName))
			}
			if !keepsEvidence {
				gateway.killProcess()
				require.NoError(t, gateway.disk.memory.RemoveAll(signerDirectory+"/"+crosscheck.EvidenceFileName))
				gateway.startProcess()
			}
			s.RunFor(4 * time.Second)
			order := s.proposeRestart()
			order.Approve(s.unionKey)
			s.restartWithOrder(order, s.validators...)
			s.RunFor(10 * time.Second)
			height := s.validators[0].getHeight()
			s.RunFor(3 * time.Second)
			assert.Greater(t, s.validators[0].getHeight(), height)
			assert.Equal(t, []health.Code{health.CodeFork}, gateway.listConditionCodes())
			for _, h := range s.validators {
				assert.Empty(t, h.listConditionCodes())
			}
		})
	}
}

// loseVoteLogs cuts the power of every validator, and deletes its vote log with the certificates in it.
func (s *shard) loseVoteLogs(t *testing.T) {
	t.Helper()
	for _, h := range s.validators {
		h.cutPower(time.Millisecond)
		h.newestVotes = sentVotes{}
		require.NoError(t, h.disk.memory.RemoveAll(signerDirectory+"/"+consensus.LogFileName))
		require.NoError(t, h.disk.memory.RemoveAll(mirrorDirectory))
	}
}

// loseNewestFinalization leaves the newest final block on the validators' disks without any certificate.
func (s *shard) loseNewestFinalization(t *testing.T) {
	t.Helper()
	s.cutOffHost(s.gateways[0], disasterPeriod)
	s.injectIsolation(2 * time.Second)
	s.RunFor(drawDuration(s.random, 300*time.Millisecond, time.Second))
	height := len(s.history)
	s.RunUntil(time.Second, func() bool { return len(s.history) > height })
	s.loseVoteLogs(t)
	s.requireNoVotes(t, 3*time.Second)
	require.Less(t, s.validators[0].getHeight(), uint64(len(s.history)))
}

func TestCeremonyKeepsFinalBlocksWhoseCertificatesAreLost(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			s := startQuietWorld(t, seed, []time.Duration{2 * time.Second, 24 * time.Hour}[seed%2])
			s.loseNewestFinalization(t)
			height := len(s.history)
			order := s.proposeRestart()
			order.Approve(s.unionKey)
			s.restartWithOrder(order, s.validators...)
			s.RunFor(4 * time.Second)
			require.Nil(t, s.violation)
			assert.Greater(t, len(s.history), height)
		})
	}
}

func TestCeremonyKeepsTheFinalOneOfTwoStoredBranches(t *testing.T) {
	s := startQuietWorld(t, 1, 24*time.Hour)
	s.loseNewestFinalization(t)
	final := s.getFinalizedVersion().Header
	for _, h := range s.validators { // The proposal of a nullified view, from a leader whose clock was ahead.
		stored := h.process.replica.Chain()
		_, err := stored.Execute(final.ParentHash, final.Time.Add(protocol.MaxClockDrift/2), &protocol.Body{})
		require.NoError(t, err)
		require.NoError(t, stored.Sync())
	}
	order := s.proposeRestart()
	order.Approve(s.unionKey)
	s.restartWithOrder(order, s.validators...)
	s.RunFor(4 * time.Second)
	require.Nil(t, s.violation)
	assert.Greater(t, s.getFinalizedVersion().Header.Height, final.Height)
}

// In this seed, the members store two unfinalized blocks with one parent when the ceremony begins.
func TestShardResumesAfterTheCeremonyOfSeed3635(t *testing.T) {
	result := RunSeed(3635, "", nil)
	require.Nil(t, result.Violation)
	assert.Equal(t, 1, result.Counts["restart ceremony"])
}

// The members that lack a block can store its notarization, and the block can be lost with the vote logs of its signers.
func TestNotarizationWithoutItsBlockStopsOnlyItsHoldersFromSigning(t *testing.T) {
	for holderCount, isResumed := range map[int]bool{1: true, 2: false} {
		s := startQuietWorld(t, 1, 24*time.Hour)
		s.loseNewestFinalization(t)
		order, height := s.proposeRestart(), len(s.history)
		vote := protocol.Vote{
			Network: s.networkID, Shard: s.id, View: order.BlockView + 1, Kind: protocol.VoteNotarize,
			ParentView: order.BlockView, HeaderHash: protocol.Hash{1},
		}
		for _, h := range s.validators[:holderCount] {
			require.NoError(t, h.process.replica.Chain().StoreNotarization(&protocol.Certificate{Vote: vote}))
			require.NoError(t, h.process.replica.Chain().Sync())
		}
		order.Approve(s.unionKey)
		s.restartWithOrder(order, s.validators...)
		s.RunFor(4 * time.Second)
		require.Nil(t, s.violation)
		require.Equal(t, isResumed, len(s.history) > height)
		if isResumed {
			assert.Empty(t, s.validators[0].listConditionCodes())
		} else {
			assert.Contains(t, s.validators[0].describeConditions(), "without its block")
		}
	}
}

func TestCeremonyKeepsABlockThatAStalledShardCreditedWithoutACertificate(t *testing.T) {
	s := startQuietWorld(t, 12, 24*time.Hour)
	other := s.shards[1]
	s.cutOffHost(other.gateways[0], 4*time.Second) // It returns after the loss, as a seed.
	s.injectIsolation(2 * time.Second)
	s.RunFor(500 * time.Millisecond)
	s.backUpDisks()
	lostHeight := uint64(len(s.history)) + 3
	require.True(t, s.RunUntil(3*time.Second, func() bool {
		credited := other.history[len(other.history)-1].Block.Body.Slices
		return len(credited) > 0 && credited[0].Source.Header.Height >= lostHeight
	}))
	other.loseVoteLogs(t)
	s.cutOffHost(s.gateways[0], disasterPeriod)
	for _, h := range s.validators {
		h.restartProcess(time.Second)
		h.loseDisk(diskRestored)
	}
	s.requireNoVotes(t, 4*time.Second)
	order := s.proposeRestart()
	order.StalledShards = []protocol.ShardID{other.id}
	order.Approve(s.unionKey)
	s.restartWithOrder(order, s.validators...)
	s.requireNoVotes(t, 5*time.Second)
	assert.Contains(t, s.validators[0].describeConditions(), "a certified block is missing")
}

func TestCeremonyNeedsResponsesFromAQuorumOfAStalledShard(t *testing.T) {
	s, order := stallByRestoredFlag(t)
	for _, h := range s.shards[1].validators[:2] {
		s.cutOffHost(h, disasterPeriod)
	}
	order.StalledShards = []protocol.ShardID{1}
	order.Approve(s.unionKey)
	s.restartWithOrder(order, s.validators...)
	s.requireNoVotes(t, 5*time.Second)
	assert.Contains(t, s.validators[0].describeConditions(), "waits for shard 1 to record and execute the order")
}

func TestCeremonyWaitsForAnAbsentNodeUnlessTheOrderNamesIt(t *testing.T) {
	for name, selectHost := range map[string]func(*shard) *host{
		"member": func(s *shard) *host { return s.validators[3] }, "gateway": func(s *shard) *host { return s.gateways[0] },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, order := stallByRestoredFlag(t)
			absent, height := selectHost(s), len(s.history)
			s.cutOffHost(absent, disasterPeriod)
			order.Approve(s.unionKey)
			s.restartWithOrder(order, s.validators[:3]...)
			s.requireNoVotes(t, 4*time.Second)
			require.Contains(t, s.validators[0].describeConditions(), fmt.Sprintf("waits for the nodes [%s]", absent.id))
			order.LostNodes, order.Counter = []protocol.PublicKey{absent.id}, s.validators[0].proposeRestart().Counter
			order.Approve(s.unionKey)
			s.restartWithOrder(order, s.validators[:3]...)
			s.RunFor(5 * time.Second)
			require.Nil(t, s.violation)
			assert.Greater(t, len(s.history), height)
		})
	}
}
