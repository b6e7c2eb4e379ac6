package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/health"
)

// The snapshots of two shards precede a ceremony of the second, whose counter is ahead of the clock. So the blocks of its lost node
// have views above the first shard's order.
func TestLostNodeWithViewsAboveTheOrderCreatesNoMoney(t *testing.T) {
	t.Parallel()
	s := startQuietShards(t, 18, 24*time.Hour, 3)
	s.branches = newBranchRecord(len(s.shards))
	stalled, third := s.shards[1], s.shards[2]
	lost := stalled.validators[3]
	restored := slices.Concat(s.validators, s.gateways, stalled.validators[:3], stalled.gateways)
	isolateFromThird := func(isolated *shard) (endIsolation func()) {
		return s.dropMessages(func(from, to *host) bool {
			return (from.shard == isolated && to.shard == third) || (from.shard == third && to.shard == isolated)
		})
	}
	endFirstIsolation := isolateFromThird(s)
	backUpHosts(stalled.validators...)
	restoreDisks(stalled.validators...)
	s.RunFor(5 * time.Second)
	backUpHosts(restored...)
	stalled.startCeremonyWithTimeError(time.Hour, nil)
	forgottenView := lost.restartOrder.Counter.GetView()
	for step := 0; lost.process == nil || lost.getView() <= forgottenView; step++ {
		require.Less(t, step, 5000)
		s.RunFor(time.Millisecond)
	}
	endSecondIsolation := isolateFromThird(stalled)
	s.RunFor(4 * time.Second)

	reconnectNode := s.disconnectHosts(lost)
	for _, h := range stalled.validators {
		h.restartOrder = nil
	}
	restoreDisks(restored...)
	s.RunFor(2 * time.Second)
	endFirstIsolation()
	endSecondIsolation()
	s.RunFor(5 * time.Second)
	require.Greater(t, lost.getChannel(s.id).Inbox.Size, s.validators[0].getChannel(stalled.id).Outbox.Size)
	keptSize, height := stalled.validators[0].getChannel(third.id).Outbox.Size, s.validators[0].getHeight()
	require.Greater(t, lost.getChannel(third.id).Outbox.Size, keptSize)
	s.startCeremony(stalled.id)
	require.Less(t, s.validators[0].restartOrder.Counter.GetView(), forgottenView)
	s.RunFor(4 * time.Second)
	require.Greater(t, s.validators[0].getHeight(), height, s.validators[0].describeConditions())

	inbox := s.validators[0].getChannel(stalled.id).Inbox
	reconnectNode()
	s.RunFor(8 * time.Second)
	assert.LessOrEqual(t, third.validators[0].getChannel(stalled.id).Inbox.Size, keptSize, "those blocks may spend a reverted credit")
	assert.Equal(t, inbox, s.validators[0].getChannel(stalled.id).Inbox)
}

// All clocks are correct. The second order follows the first at once, and every node but the lost one forgets it.
func TestOrderExceedsAForgottenOneAfterFiveMinutes(t *testing.T) {
	t.Parallel()
	s := startQuietShards(t, 18, 24*time.Hour, 1)
	s.branches = newBranchRecord(len(s.shards))
	lost := s.gateways[0]
	for range 2 {
		s.declareLogsRestored()
		backUpHosts(s.validators...)
		s.startCeremony()
		s.RunFor(4 * time.Second)
		s.restartWithOrder(nil, s.validators...)
		s.RunFor(4 * time.Second)
	}
	reconnectNode := s.disconnectHosts(lost)
	restoreDisks(s.validators...)
	s.RunFor(5 * time.Minute)
	s.startCeremony()
	s.RunFor(4 * time.Second)
	reconnectNode()
	s.requireProgress(t, s.validators...)
	assert.Equal(t, []health.Code{health.CodeFork}, lost.listConditionCodes())
}

// startWorldAfterCeremony returns the first of two shards, 8 s after the start of its ceremony.
func startWorldAfterCeremony(t *testing.T) *shard {
	t.Helper()
	s := startQuietWorld(t, 18, 24*time.Hour)
	s.branches = newBranchRecord(len(s.shards))
	backUpHosts(s.validators...)
	restoreDisks(s.validators...)
	s.RunFor(5 * time.Second)
	s.startCeremony()
	s.RunFor(4 * time.Second)
	s.restartWithOrder(nil, s.validators...)
	s.RunFor(4 * time.Second)
	return s
}

// countBlocksAfterForgottenOrder rolls both shards back past a ceremony of s, whose writer's clock is off by timeError, and holds another.
// It returns how many blocks the second shard then adds to the reverted credits of a lost validator. That validator and a lagging one
// hold a third of complete vote logs, so their shard needs no ceremony. hasAboveCounter stands for --above-counter.
func countBlocksAfterForgottenOrder(t *testing.T, s *shard, timeError time.Duration, hasAboveCounter bool) uint64 {
	t.Helper()
	if s.branches == nil {
		s.branches = newBranchRecord(len(s.shards))
	}
	destination := s.shards[1]
	lagging, lost := destination.validators[2], destination.validators[3]
	restored := slices.Concat(s.validators, s.gateways, destination.validators[:2], destination.gateways)
	backUpHosts(s.validators...)
	restoreDisks(s.validators...)
	s.RunFor(5 * time.Second)
	reconnectLagging := s.disconnectHosts(lagging)
	s.RunFor(100 * time.Millisecond)
	backUpHosts(restored...)
	s.startCeremonyWithTimeError(timeError, nil)
	forgottenCounter := s.validators[0].restartOrder.Counter
	s.RunFor(6 * time.Second)
	reconnectLost := s.disconnectHosts(lost)
	for _, h := range s.validators {
		h.restartOrder = nil
	}
	restoreDisks(restored...)
	lagging.restartProcess(time.Second)
	reconnectLagging()
	s.RunFor(5 * time.Second)
	require.Greater(t, lost.getChannel(s.id).Inbox.Size, s.validators[0].getChannel(destination.id).Outbox.Size)
	height, lostHeight := s.validators[0].getHeight(), lost.getHeight()
	order := s.validators[0].proposeRestart()
	order.StalledShards = append(order.StalledShards, destination.id)
	order.LostNodes = append(order.LostNodes, destination.validators[0].proposeRestart().LostNodes...)
	if hasAboveCounter {
		order.Counter = forgottenCounter.SelectNext(s.validators[0].getTime())
	}
	order.Approve(s.unionKey)
	s.restartWithOrder(order, s.validators...)
	s.RunFor(4 * time.Second)
	require.Greater(t, s.validators[0].getHeight(), height)
	reconnectLost()
	s.RunFor(10 * time.Second)
	return max(lagging.getHeight(), lostHeight) - lostHeight
}

func TestOrderAboveAForgottenCounterKeepsCreditsReverted(t *testing.T) {
	t.Run("fast clock", func(t *testing.T) {
		t.Parallel()
		assert.Zero(t, countBlocksAfterForgottenOrder(t, startQuietWorld(t, 18, 24*time.Hour), time.Hour, true))
	})
	t.Run("recent ceremony", func(t *testing.T) {
		t.Parallel()
		assert.Zero(t, countBlocksAfterForgottenOrder(t, startWorldAfterCeremony(t), 0, true))
	})
}
