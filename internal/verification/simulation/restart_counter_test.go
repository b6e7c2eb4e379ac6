package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/health"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/ceremony"
)

// startCeremonyWithTimeError is startCeremony with an order whose writer's clock is off by timeError.
func (s *shard) startCeremonyWithTimeError(timeError time.Duration, stalled *shard) {
	order := s.validators[0].proposeRestart()
	order.Counter = s.validators[0].getHighestCounter().SelectNext(s.validators[0].getTime().Add(timeError))
	if stalled != nil {
		order.StalledShards = append(order.StalledShards, stalled.id)
	}
	order.Approve(s.unionKey)
	s.restartWithOrder(order, s.validators...)
}

// declareLogsRestored restarts the validators of every shard from their current disks, with --restored.
func (w *world) declareLogsRestored() {
	for _, s := range w.shards {
		backUpHosts(s.validators...)
		restoreDisks(s.validators...)
	}
	w.RunFor(5 * time.Second)
}

// The second ceremonies follow at once, with correct clocks.
func TestOrderFromAWrongClockTakesEffectAndDelaysNoLaterOne(t *testing.T) {
	for _, timeError := range []time.Duration{maxOrderClockError, time.Hour, -time.Minute, -maxOrderClockError} {
		t.Run(timeError.String(), func(t *testing.T) {
			t.Parallel()
			s := startQuietWorld(t, 18, 8*time.Second)
			s.branches = newBranchRecord(len(s.shards))
			other := s.shards[1]
			for _, timeError := range []time.Duration{timeError, 0} {
				previousView := s.validators[0].getView()
				s.declareLogsRestored()
				s.startCeremonyWithTimeError(timeError, other)
				s.RunFor(4 * time.Second)
				other.startCeremony()
				s.requireProgress(t, s.validators...)
				other.requireProgress(t, other.validators...)
				require.True(t, ceremony.IsRestartBetween(previousView, s.validators[0].getView()))
				requireCreditedOutbox(t, s, other, s.validators[0].getChannel(other.id).Outbox.Size)
			}
		})
	}
}

// Every node of the shard has forgotten an order from a clock that was a year ahead. Only the other shard knows it.
func TestOrderExceedsOneThatOnlyAnotherShardRemembers(t *testing.T) {
	t.Parallel()
	s := startQuietWorld(t, 18, 24*time.Hour)
	s.branches = newBranchRecord(len(s.shards))
	hosts := slices.Concat(s.validators, s.gateways)
	backUpHosts(hosts...)
	restoreDisks(hosts...)
	s.RunFor(5 * time.Second)
	backUpHosts(hosts...)
	stale, forgotten := s.proposeRestart(), s.proposeRestart()
	forgotten.Counter = forgotten.Counter.SelectNext(s.validators[0].getTime().AddDate(1, 0, 0))
	forgotten.Approve(s.unionKey)
	s.restartWithOrder(forgotten, s.validators[:2]...)
	s.RunFor(3 * time.Second)
	s.restartWithOrder(nil, s.validators...)
	restoreDisks(hosts...)
	stale.Approve(s.unionKey)
	s.restartWithOrder(stale, s.validators...)
	s.requireNoVotes(t, 5*time.Second)
	require.Contains(t, s.validators[0].describeConditions(), "does not exceed that of another order")
	s.startCeremony()
	s.requireProgress(t, s.validators...)
	assert.Greater(t, s.validators[0].getView(), forgotten.Counter.GetView())
	requireCreditedOutbox(t, s, s.shards[1], s.validators[0].getChannel(1).Outbox.Size)
}

// The other shard has executed the order, and is cut off from before the shard resumes until two epochs later.
func TestShardThatBypassesAnOrderAdoptsItsViewInTheNextEpoch(t *testing.T) {
	t.Parallel()
	s := startQuietWorld(t, 18, 12*time.Second)
	other := s.shards[1]
	reconnectNodes := s.disconnectHosts(s.validators[3])
	backUpHosts(s.validators[:2]...)
	restoreDisks(s.validators[:2]...)
	s.RunFor(3 * time.Second)
	order := s.validators[0].proposeRestart()
	order.Approve(s.unionKey)
	s.restartWithOrder(order, s.validators[:2]...)
	s.RunFor(2 * time.Second)
	require.Equal(t, order.Counter.GetView(), other.getFinalizedVersion().Registry.GetHighestOrderView(s.id))
	endIsolation := s.dropMessages(func(from, to *host) bool { return from.shard != to.shard })
	reconnectNodes()
	first := s.validators[0]
	require.True(t, s.RunUntil(time.Minute, func() bool { return first.getEpoch() == order.Epoch+2 }))
	closing := first.process.replica.Directory().GetEpochChange(s.id, order.Epoch+1).Closing
	require.GreaterOrEqual(t, closing.Certificate.Vote.View, order.Counter.GetView())
	require.Zero(t, s.getFinalizedVersion().Registry.RestartView)
	endIsolation()
	s.requireProgress(t, s.validators...)
	requireCreditedOutbox(t, s, other, first.getChannel(other.id).Outbox.Size)
}

// All members of the other shard respond, but they cannot reach each other. So nothing shows that their cursor is current.
func TestCeremonyWaitsUntilTheOtherShardHasExecutedTheOrder(t *testing.T) {
	t.Parallel()
	s, order := stallByRestoredFlag(t)
	other := s.shards[1]
	endPartition := s.dropMessages(func(from, to *host) bool { return from.shard == other && to.shard == other })
	order.Approve(s.unionKey)
	s.restartWithOrder(order, s.validators...)
	s.requireNoVotes(t, 5*time.Second)
	require.Contains(t, s.validators[0].describeConditions(), "waits for shard 1 to record and execute the order")
	endPartition()
	s.RunFor(3 * time.Second)
	s.requireProgress(t, s.validators...)
	assert.Equal(t, order.Counter.GetView(), other.getFinalizedVersion().Registry.GetHighestOrderView(s.id))
}

// Every clock of the committee was restored with its snapshot, so the order is older than the abandoned blocks.
func TestLostNodeHaltsAloneAlthoughItsBlocksAreNewerThanTheOrder(t *testing.T) {
	for name, epochDuration := range map[string]time.Duration{"same epoch": 24 * time.Hour, "later epoch": 8 * time.Second} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const abandonedDuration = 30 * time.Second
			s := startQuietShards(t, 16, epochDuration, 1)
			s.branches = newBranchRecord(len(s.shards))
			lost := s.gateways[0]
			backUpHosts(s.validators...)
			s.RunFor(abandonedDuration)
			reconnectNode := s.disconnectHosts(lost)
			restoreDisks(s.validators...)
			s.setClockOffset(-abandonedDuration)
			s.RunFor(5 * time.Second)
			s.startCeremony()
			s.RunFor(4 * time.Second)
			require.Greater(t, lost.process.replica.Chain().Tip().Header.Time, protocol.NewTimestamp(s.validators[0].getTime()))
			reconnectNode()
			s.requireProgress(t, s.validators...)
			assert.Equal(t, []health.Code{health.CodeFork}, lost.listConditionCodes())
		})
	}
}

// startFutureOrder lets two validators store an order of a clock that is an hour ahead.
func (s *shard) startFutureOrder() {
	order := s.proposeRestart()
	order.Counter = order.Counter.SelectNext(s.validators[0].getTime().Add(time.Hour))
	order.Approve(s.unionKey)
	s.restartWithOrder(order, s.validators[2:]...)
	s.RunFor(3 * time.Second)
	s.restartWithOrder(nil, s.validators...)
	s.RunFor(7 * time.Second)
}

func TestUnusedFutureOrderDoesNotHideTheOneThatTookEffect(t *testing.T) {
	t.Parallel()
	s := startQuietShards(t, 16, 16*time.Second, 1)
	s.branches = newBranchRecord(len(s.shards))
	lost := s.gateways[0]
	reconnectNode := s.rollBackToClosingNotarization(lost, 36*time.Second)
	s.startFutureOrder()
	s.startClosingCeremony(t, s.validators...)
	s.requireProgress(t, s.validators...)
	reconnectNode()
	s.requireProgress(t, s.validators...)
	assert.Equal(t, []health.Code{health.CodeFork}, lost.listConditionCodes())
}
