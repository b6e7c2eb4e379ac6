package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/health"
	"github.com/nalora/nalora/protocol/ceremony"
)

// rollBackToClosingNotarization restores every node but lost to the notarization of the next closing block, after duration.
func (s *shard) rollBackToClosingNotarization(lost *host, duration time.Duration) (reconnectNode func()) {
	restored := slices.DeleteFunc(slices.Concat(s.validators, s.gateways), func(h *host) bool { return h == lost })
	s.waitForClosingNotarization()
	s.injectIsolation(duration + time.Second)
	backUpHosts(restored...)
	for delay := 3 * time.Second; delay < duration-3*time.Second; delay += 3 * time.Second {
		s.scheduleRestarts(delay)
	}
	s.RunFor(duration)
	reconnectNode = s.disconnectHosts(lost)
	restoreDisks(restored...)
	s.RunFor(4 * time.Second)
	return reconnectNode
}

// startClosingCeremony requires that the order names a closing block, and starts participants with it.
func (s *shard) startClosingCeremony(t *testing.T, participants ...*host) *ceremony.Order {
	t.Helper()
	order := participants[0].proposeRestart()
	block := participants[0].process.replica.Chain().GetPendingBlock(order.BlockHash)
	require.True(t, block != nil && block.Header.IsClosing())
	order.Approve(s.unionKey)
	s.restartWithOrder(order, participants...)
	return order
}

func (h *host) getView() uint64 { return uint64(h.waitForReplica().GetStatus(h.getTime()).View) }

func (h *host) getEpoch() uint64 { return h.waitForReplica().GetStatus(h.getTime()).Epoch }

func TestVoteLogOfTheEpochAfterAnOrdersClosingBlockDoesNotStopTheShard(t *testing.T) {
	t.Parallel()
	s := startQuietWorld(t, 16, 48*time.Second)
	lost := s.validators[3]
	reconnectNode := s.rollBackToClosingNotarization(lost, 20*time.Second)
	order := s.startClosingCeremony(t, s.validators[:3]...)
	s.RunFor(3 * time.Second)
	s.returnSignerOfAbandonedEpoch(t, lost, reconnectNode)
	s.requireProgress(t, s.validators...)
	assert.Greater(t, s.validators[0].getView(), order.Counter.GetView())
}

// The gateway shows the finalization from before the rollback once the order is certified.
func TestEarlierFinalizationOfAnOrdersClosingBlockIsRefused(t *testing.T) {
	t.Parallel()
	s := startQuietWorld(t, 16, 24*time.Second)
	lost := s.gateways[0]
	reconnectNode := s.rollBackToClosingNotarization(lost, 3*time.Second)
	order := s.startClosingCeremony(t, s.validators...)
	s.RunFor(500 * time.Millisecond)
	s.reconnectBeforeFirstBlock(t, order, reconnectNode)
	s.requireProgress(t, s.validators...)
	assert.Greater(t, s.validators[0].getView(), order.Counter.GetView())
	assert.Equal(t, []health.Code{health.CodeFork}, lost.listConditionCodes())
}

func TestSecondOrderNamesTheClosingBlockAfterAnUnusedOne(t *testing.T) {
	t.Parallel()
	s := startQuietWorld(t, 16, 24*time.Second)
	holder, restored := s.validators[0], append([]*host{s.gateways[0]}, s.validators[1:]...)
	s.RunFor(15 * time.Second)
	s.injectIsolation(8 * time.Second)
	s.RunFor(500 * time.Millisecond)
	backUpHosts(restored...)
	s.waitForClosingNotarization()
	reconnectNode := s.disconnectHosts(s.validators...)
	s.RunFor(time.Second)
	restoreDisks(restored...)
	reconnectNode()
	reconnectNode = s.disconnectHosts(holder)
	s.RunFor(5 * time.Second)
	unused := s.validators[1].proposeRestart()
	unused.Approve(s.unionKey)
	s.restartWithOrder(unused, s.validators[1:3]...)
	s.RunFor(3 * time.Second)
	reconnectNode()
	s.RunFor(5 * time.Second)
	order := s.startClosingCeremony(t, s.validators...)
	require.Less(t, unused.BlockView, order.BlockView)
	s.requireProgress(t, slices.Concat(s.validators, s.shards[1].validators)...)
	assert.NotContains(t, s.gateways[0].listConditionCodes(), health.CodeFork)
	assert.Greater(t, s.validators[0].getView(), order.Counter.GetView())
	assert.EqualValues(t, 1, s.shards[1].validators[0].getChannel(s.id).PeerEpoch)
}

// The member has taken no part in the ceremony, and the first block of the next epoch needs its vote.
func TestMemberThatLearnsTheOrderAfterItsClosingBlockJoinsTheEpoch(t *testing.T) {
	t.Parallel()
	s := startQuietWorld(t, 16, 24*time.Second)
	late, first := s.validators[3], s.validators[0]
	s.rollBackToClosingNotarization(s.gateways[0], 2*time.Second)
	reconnectNode := s.disconnectHosts(late)
	s.RunFor(6 * time.Second)
	order := s.startClosingCeremony(t, s.validators[:3]...)
	require.True(t, s.RunUntil(5*time.Second, func() bool { return first.getEpoch() > order.Epoch }))
	s.RunFor(20 * time.Millisecond)
	s.disconnectHosts(s.validators[2])
	height := first.getHeight()
	require.True(t, first.process.replica.Chain().Tip().Header.IsClosing())
	require.NoError(t, late.process.replica.Chain().Finalize(late.getTime(), &first.process.replica.Chain().Tip().Certificate))
	s.RunFor(time.Second)
	require.Equal(t, []uint64{order.Epoch + 1, 1}, []uint64{late.getEpoch(), late.getView()})
	reconnectNode()
	assert.True(t, s.RunUntil(2*certificationLimit, func() bool { return first.getHeight() > height }))
}

func TestLostNodeWhoseTipIsAnAbandonedClosingBlockHalts(t *testing.T) {
	for name, absence := range map[string]time.Duration{"next epoch": 0, "later epoch": 24 * time.Second} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startQuietWorld(t, 16, 12*time.Second)
			s.branches = newBranchRecord(len(s.shards))
			lost, restored := s.validators[3], append([]*host{s.gateways[0]}, s.validators[:3]...)
			s.RunFor(5 * time.Second)
			s.injectIsolation(6 * time.Second)
			s.RunFor(500 * time.Millisecond)
			backUpHosts(restored...)
			require.True(t, s.RunUntil(5*time.Second, func() bool { return lost.getEpoch() > 0 }))
			reconnectNode := s.disconnectHosts(lost)
			restoreDisks(restored...)
			s.RunFor(5 * time.Second)
			s.startCeremony()
			s.RunFor(4*time.Second + absence)
			require.True(t, lost.waitForReplica().Chain().Tip().Header.IsClosing())
			reconnectNode()
			s.requireProgress(t, s.validators[:3]...)
			assert.Equal(t, []health.Code{health.CodeFork}, lost.listConditionCodes())
		})
	}
}

func TestValidatorDiscardsTheVoteLogOfAnAbandonedLaterEpoch(t *testing.T) {
	t.Parallel()
	s := startQuietWorld(t, 16, 12*time.Second)
	s.branches = newBranchRecord(len(s.shards))
	lost := s.validators[3]
	_, reconnectNode := s.abandonBlocksOf(lost, 72*time.Second)
	s.RunFor(3 * time.Second)
	abandonedEpoch := lost.getEpoch()
	lost.restartProcess(time.Millisecond)
	lost.loseDisk(diskEmptyData)
	require.NoError(t, lost.disk.memory.RemoveAll(mirrorDirectory))
	reconnectNode()
	s.requireProgress(t, s.validators...)
	assert.Less(t, lost.getEpoch(), abandonedEpoch)
}

func TestNodeInstallsNoSnapshotOfAnAbandonedEpochBeforeTheFirstNewBlock(t *testing.T) {
	for name, selectLost := range map[string]func(*shard) *host{
		"gateway": func(s *shard) *host { return s.validators[3] }, "members": func(s *shard) *host { return s.gateways[0] },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startQuietWorld(t, 16, 12*time.Second)
			s.branches = newBranchRecord(len(s.shards))
			s.plan.maxCatchUpBytes = 1
			lost := selectLost(s)
			order, reconnectNode := s.abandonBlocksOf(lost, 14*time.Second)
			require.Greater(t, lost.getEpoch(), order.Epoch)
			kept := slices.DeleteFunc(slices.Concat(s.validators, s.gateways), func(h *host) bool { return h == lost })
			s.reconnectBeforeFirstBlock(t, order, reconnectNode)
			for _, h := range kept {
				require.Equal(t, order.Epoch, h.getEpoch(), h)
			}
			s.requireProgress(t, s.validators[:3]...)
			for _, h := range kept {
				assert.NotContains(t, h.listConditionCodes(), health.CodeFork, h)
				assert.InDelta(t, s.validators[0].getHeight(), h.getHeight(), 2, h)
			}
		})
	}
}
