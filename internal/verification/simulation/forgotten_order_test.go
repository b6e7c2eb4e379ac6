package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/health"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol/ceremony"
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
// hold a third of complete vote logs, so their shard needs no ceremony.
func countBlocksAfterForgottenOrder(t *testing.T, s *shard, timeError time.Duration) uint64 {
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
	require.LessOrEqual(t, order.Counter, forgottenCounter)
	order.Approve(s.unionKey)
	s.restartWithOrder(order, s.validators...)
	s.RunFor(4 * time.Second)
	require.Greater(t, s.validators[0].getHeight(), height)
	reconnectLost()
	s.RunFor(10 * time.Second)
	return max(lagging.getHeight(), lostHeight) - lostHeight
}

func TestForgottenOrderAheadOfTheClockKeepsCreditsReverted(t *testing.T) {
	t.Parallel()
	assert.Zero(t, countBlocksAfterForgottenOrder(t, startQuietWorld(t, 18, 24*time.Hour), time.Hour))
}

// All clocks are correct. The forgotten order is one step above the preceding one, and so is the next.
func TestForgottenOrderAfterARecentCeremonyKeepsCreditsReverted(t *testing.T) {
	t.Parallel()
	assert.Zero(t, countBlocksAfterForgottenOrder(t, startWorldAfterCeremony(t), 0))
}

// forgetCeremony rolls every node of both shards but lost back past a ceremony of s, whose writer's clock is an hour ahead. It returns
// once s has certified another order, whose counter is lower by counterDistance. The first new block does not exist yet. The second shard
// has had its own ceremony unless isDestinationStalled.
func (s *shard) forgetCeremony(t *testing.T, lost *host, counterDistance time.Duration, isDestinationStalled bool) (reconnectLost func()) {
	t.Helper()
	s.branches = newBranchRecord(len(s.shards))
	destination := s.shards[1]
	restored := slices.DeleteFunc(slices.Concat(s.validators, s.gateways, destination.validators, destination.gateways),
		func(h *host) bool { return h == lost })
	s.declareLogsRestored()
	backUpHosts(restored...)
	s.startCeremonyWithTimeError(time.Hour, destination)
	forgottenCounter := s.validators[0].restartOrder.Counter
	s.RunFor(8 * time.Second)
	require.Greater(t, lost.getChannel(destination.id).Outbox.Size, destination.validators[0].getChannel(s.id).Inbox.Size)
	reconnectLost = s.disconnectHosts(lost)
	for _, h := range s.validators {
		h.restartOrder = nil
	}
	restoreDisks(restored...)
	s.RunFor(5 * time.Second)
	if !isDestinationStalled {
		destination.startCeremony(s.id)
		s.RunFor(4 * time.Second)
	}
	order := s.validators[0].proposeRestart()
	if isDestinationStalled {
		order.StalledShards = append(order.StalledShards, destination.id)
	}
	order.Counter = forgottenCounter - ceremony.Counter(counterDistance.Microseconds())
	order.Approve(s.unionKey)
	s.restartWithOrder(order, slices.DeleteFunc(slices.Clone(s.validators), func(h *host) bool { return h == lost })...)
	first := s.validators[0]
	for step := 0; first.process == nil || first.getView() <= order.Counter.GetView(); step++ {
		require.Less(t, step, 5000)
		s.RunFor(time.Millisecond)
	}
	return reconnectLost
}

// The distances give the forgotten branch the same views as the new one, and those of a later ceremony.
var counterDistances = []time.Duration{0, 30 * time.Minute}

// The destination gets only the lost validator's slices, before it has credited the new order's restart marker.
func TestSliceAfterAForgottenOrderIsNotCredited(t *testing.T) {
	for _, distance := range counterDistances {
		t.Run(distance.String(), func(t *testing.T) {
			t.Parallel()
			s := startQuietWorld(t, 18, 24*time.Hour)
			lost, destination := s.validators[3], s.shards[1]
			reconnectLost := s.forgetCeremony(t, lost, distance, true)
			s.network.isDropped = func(from, to *host, topic peer.Topic) bool {
				return from.shard == s && from != lost && to.shard == destination && topic == peer.TopicRelay
			}
			s.RunFor(2 * time.Second)
			inbox, height := destination.validators[0].getChannel(s.id).Inbox, destination.validators[0].getHeight()
			destination.startCeremony()
			s.RunFor(4 * time.Second)
			require.Greater(t, destination.validators[0].getHeight(), height)
			reconnectShard := s.dropMessages(func(from, to *host) bool { return from.shard == to.shard && (from == lost || to == lost) })
			reconnectLost()
			s.RunFor(10 * time.Second)
			require.Equal(t, inbox, destination.validators[0].getChannel(s.id).Inbox)

			s.network.isDropped = nil
			reconnectShard()
			s.requireProgress(t, slices.Concat(s.validators[:3], destination.validators)...)
			assert.Greater(t, destination.validators[0].getChannel(s.id).Inbox.Size, inbox.Size)
		})
	}
}

func TestNodeWithAForgottenOrderHaltsAlone(t *testing.T) {
	for _, distance := range counterDistances {
		for _, absence := range []time.Duration{0, 15 * time.Second} { // The shard is behind it, and later ahead.
			for _, isGateway := range []bool{false, true} {
				t.Run(fmt.Sprint(distance, " ", absence, " ", isGateway), func(t *testing.T) {
					t.Parallel()
					s := startQuietWorld(t, 18, 24*time.Hour)
					lost, destination := s.validators[3], s.shards[1]
					if isGateway {
						lost = s.gateways[0]
					}
					reconnectLost := s.forgetCeremony(t, lost, distance, false)
					s.RunFor(absence)
					reconnectLost()
					s.RunFor(10 * time.Second)
					inboxSize := destination.validators[0].getChannel(s.id).Inbox.Size
					s.requireProgress(t, slices.Concat(s.validators[:3], destination.validators)...)
					assert.Equal(t, []health.Code{health.CodeFork}, lost.listConditionCodes())
					if !isGateway { // The shard has no other gateway, and so no load.
						assert.Greater(t, destination.validators[0].getChannel(s.id).Inbox.Size, inboxSize)
					}
				})
			}
		}
	}
}
