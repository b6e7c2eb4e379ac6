package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/health"
)

// startCeremonyWithTimeError is startCeremony with an order whose time is off by timeError.
func (s *shard) startCeremonyWithTimeError(timeError time.Duration, stalled *shard) {
	order := s.validators[0].proposeRestart()
	order.IssuedAt = order.IssuedAt.Add(timeError)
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

func TestOrderWithAWrongTimeIsRefusedAndDelaysNoLaterOne(t *testing.T) {
	for expected, timeError := range map[string]time.Duration{
		"ahead of this validator's clock": time.Hour, "before that of its block": -time.Minute,
	} {
		t.Run(timeError.String(), func(t *testing.T) {
			t.Parallel()
			s := startQuietWorld(t, 18, 8*time.Second)
			s.branches = newBranchRecord(len(s.shards))
			other := s.shards[1]
			s.declareLogsRestored()
			s.startCeremonyWithTimeError(timeError, other)
			s.RunFor(4 * time.Second)
			require.Contains(t, s.validators[0].describeConditions(), expected)
			s.startCeremony(other.id)
			s.RunFor(4 * time.Second)
			other.startCeremony()
			s.requireProgress(t, s.validators...)
			other.requireProgress(t, other.validators...)
		})
	}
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
			require.Greater(t, lost.process.replica.Chain().Tip().Header.Time, s.validators[0].restartOrder.IssuedAt)
			reconnectNode()
			s.requireProgress(t, s.validators...)
			assert.Equal(t, []health.Code{health.CodeFork}, lost.listConditionCodes())
		})
	}
}

// startFutureOrder lets two validators store an order of their clocks, which are an hour ahead, and then corrects those.
func (s *shard) startFutureOrder() {
	fast := s.validators[2:]
	for _, h := range fast {
		h.clockOffset = time.Hour
	}
	s.RunFor(2 * time.Second)
	s.startCeremonyWithTimeError(time.Hour, nil)
	s.RunFor(3 * time.Second)
	s.setClockOffset(0)
	s.restartWithOrder(nil, s.validators...)
	s.RunFor(7 * time.Second)
}

func TestRefusedFutureOrderDoesNotHideTheOneThatTookEffect(t *testing.T) {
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
