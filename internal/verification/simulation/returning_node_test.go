package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/health"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/ceremony"
	"github.com/nalora/nalora/protocol/codec"
)

// abandonBlocksOf rolls every other node of the shard back by duration, and starts a ceremony that names lost. That node stays
// cut off until reconnectNode is called.
func (s *shard) abandonBlocksOf(lost *host, duration time.Duration) (_ *ceremony.Order, reconnectNode func()) {
	var validators, others []*host
	for _, h := range s.hosts {
		if h.shard == s && h != lost {
			others = append(others, h)
			if !h.isGateway() {
				validators = append(validators, h)
			}
		}
	}
	s.injectIsolation(duration + time.Second)
	s.RunFor(500 * time.Millisecond)
	for _, h := range others {
		h.takeBackup()
	}
	s.RunFor(duration)
	isCutOff := true
	s.network.addRule(disasterPeriod, func(from, to *host) time.Duration {
		if isCutOff && (from == lost || to == lost) {
			return dropMessage
		}
		return 0
	})
	for _, h := range others {
		h.restartOrder = nil
		h.restartProcess(time.Second)
		h.loseDisk(diskRestored)
	}
	s.RunFor(4 * time.Second)
	order := validators[0].proposeRestart()
	order.Approve(s.unionKey)
	s.restartWithOrder(order, validators...)
	s.RunFor(500 * time.Millisecond)
	return order, func() { isCutOff = false }
}

// requireProgress expects that hosts commit further blocks and report no condition.
func (s *shard) requireProgress(t *testing.T, hosts ...*host) {
	t.Helper()
	s.RunFor(5 * time.Second)
	heights := map[*shard]uint64{}
	for _, h := range hosts {
		heights[h.shard] = max(heights[h.shard], h.getHeight())
	}
	s.RunFor(certificationLimit)
	for _, h := range hosts {
		require.Empty(t, h.listConditionCodes(), "%s: %s", h, h.describeConditions())
		require.Greater(t, h.getHeight(), heights[h.shard], h)
	}
}

func TestNodeThatReturnsJustAfterTheCeremonysQuorumHaltsAlone(t *testing.T) {
	t.Parallel()
	s := startQuietWorld(t, 15, 24*time.Hour)
	order, reconnectNode := s.abandonBlocksOf(s.gateways[0], 2*time.Second)
	s.reconnectBeforeFirstBlock(t, order, reconnectNode)
	s.requireProgress(t, s.validators...)
	assert.Equal(t, []health.Code{health.CodeFork}, s.gateways[0].listConditionCodes())
}

// reconnectBeforeFirstBlock calls reconnectNode once order is certified, and returns just before the first new block.
func (s *shard) reconnectBeforeFirstBlock(t *testing.T, order *ceremony.Order, reconnectNode func()) {
	t.Helper()
	first, restartView := s.validators[0], order.Counter.GetView()
	for step := 0; uint64(first.process.replica.GetStatus(first.getTime()).View) <= restartView; step++ {
		require.Less(t, step, 5000)
		s.RunFor(time.Millisecond)
	}
	reconnectNode()
	s.network.addRule(4*time.Second, func(from, to *host) time.Duration {
		if from.shard == s && !from.isGateway() && !to.isGateway() {
			return dropMessage
		}
		return 0
	})
	s.RunFor(4 * time.Second)
}

func TestReturningNodeSpreadsNoAbandonedEpochChange(t *testing.T) {
	t.Parallel()
	s := startQuietWorld(t, 16, 12*time.Second)
	s.RunFor(6 * time.Second)
	lost := s.gateways[0]
	order, reconnectNode := s.abandonBlocksOf(lost, 5*time.Second)
	require.NotNil(t, lost.process.replica.Directory().GetEpochChange(s.id, order.Epoch))
	s.reconnectBeforeFirstBlock(t, order, reconnectNode)
	witnesses := slices.Concat(s.validators, s.shards[1].validators)
	for _, h := range witnesses {
		require.Nil(t, h.process.replica.Directory().GetEpochChange(s.id, order.Epoch), h)
	}
	s.RunFor(3 * time.Second)
	for _, h := range witnesses {
		assert.Greater(t, h.process.replica.Directory().GetEpochChange(s.id, order.Epoch).Closing.Certificate.Vote.View,
			order.Counter.GetView(), h)
	}
}

func TestSecondOrderWithinAMinuteResolvesAFork(t *testing.T) {
	t.Parallel()
	s, order := stallByRestoredFlag(t)
	order.Approve(s.unionKey)
	s.restartWithOrder(order, s.validators...)
	s.RunFor(4 * time.Second)
	_, reconnectNode := s.abandonBlocksOf(s.gateways[0], 2*time.Second)
	s.RunFor(4 * time.Second)
	reconnectNode()
	s.requireProgress(t, s.validators...)
	require.Equal(t, []health.Code{health.CodeFork}, s.gateways[0].listConditionCodes())
}

func TestResolvedForkDoesNotHaltAValidatorThatSyncsFromAnEmptyDisk(t *testing.T) {
	t.Parallel()
	s := startQuietWorld(t, 15, 24*time.Hour)
	_, reconnectNode := s.abandonBlocksOf(s.gateways[0], 2*time.Second)
	s.RunFor(4 * time.Second)
	reconnectNode()
	s.RunFor(4 * time.Second)
	require.Equal(t, []health.Code{health.CodeFork}, s.gateways[0].listConditionCodes())
	wiped := s.validators[0]
	wiped.restartOrder = nil
	wiped.restartProcess(time.Millisecond)
	wiped.loseDisk(diskEmpty)
	s.network.addRule(2*time.Second, func(from, to *host) time.Duration { // It hears the halted gateway first.
		if to == wiped && !from.isGateway() {
			return dropMessage
		}
		return 0
	})
	s.RunFor(2 * time.Second)
	s.requireProgress(t, s.validators...)
}

func TestNodeThatReturnsWithAnAbandonedEpochDoesNotStopTheShard(t *testing.T) {
	for name, selectHost := range map[string]func(*shard) *host{
		"member": func(s *shard) *host { return s.validators[3] }, "gateway": func(s *shard) *host { return s.gateways[0] },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startQuietWorld(t, 16, 28*time.Second)
			s.RunFor(22 * time.Second)
			lost, first := selectHost(s), s.validators[0]
			order, reconnectNode := s.abandonBlocksOf(lost, 8*time.Second)
			s.RunFor(3 * time.Second)
			for _, h := range []*host{lost, first} {
				require.Equal(t, order.Epoch+1, h.process.replica.Chain().Tip().Header.Epoch)
			}
			s.network.addRule(2*time.Second, func(_, to *host) time.Duration { // It is heard before it learns of the fork.
				if to == lost {
					return dropMessage
				}
				return 0
			})
			reconnectNode()
			s.requireProgress(t, s.validators[:3]...)
		})
	}
}

func TestValidatorsRefuseASecondOrderWithTheSameCounter(t *testing.T) {
	t.Parallel()
	s, order := stallByRestoredFlag(t)
	first := *order
	first.BlockHash = protocol.Hash{1}
	for _, started := range []*ceremony.Order{&first, order} {
		started.Approve(s.unionKey)
		s.restartWithOrder(started, s.validators...)
		s.requireNoVotes(t, 3*time.Second)
	}
	assert.Contains(t, s.validators[0].describeConditions(), "does not exceed that of another order")
}

func TestGatewayFetchesNoAbandonedBlockBeforeTheFirstNewOne(t *testing.T) {
	t.Parallel()
	s := startQuietWorld(t, 15, 24*time.Hour)
	gateway := s.gateways[0]
	order, reconnectNode := s.abandonBlocksOf(s.validators[3], 2*time.Second)
	height := gateway.getHeight()
	s.reconnectBeforeFirstBlock(t, order, reconnectNode)
	assert.Equal(t, height, gateway.getHeight())
	s.requireProgress(t, s.validators[:3]...)
	assert.NotContains(t, gateway.listConditionCodes(), health.CodeFork)
	assert.InDelta(t, s.validators[0].getHeight(), gateway.getHeight(), 2)
}

func TestGatewayFollowsAShardThatResumesWithoutItsOrder(t *testing.T) {
	t.Parallel()
	s, order := stallUntilIntactValidatorReturns(t, 24*time.Hour)
	height := len(s.history)
	s.restartWithOrder(order, s.validators[0])
	require.True(t, s.RunUntil(4*time.Second+certificationLimit, func() bool { return len(s.history) > height }))
	assert.True(t, s.RunUntil(500*time.Millisecond, func() bool { return s.gateways[0].getHeight() > uint64(height) }))
}

// scheduleRestarts restarts every validator after each of delays. Each restart takes two terms, so a later branch has lower views.
func (s *shard) scheduleRestarts(delays ...time.Duration) {
	for _, delay := range delays {
		s.RunAfter(delay, func() { s.restartWithOrder(nil, s.validators...) })
	}
}

// returnSignerOfAbandonedEpoch starts lost with an empty data directory, and the vote log of the epoch that the shard is in again.
func (s *shard) returnSignerOfAbandonedEpoch(t *testing.T, lost *host, reconnectNode func()) {
	t.Helper()
	require.Equal(t, lost.process.replica.Chain().Tip().Header.Epoch, s.validators[0].process.replica.Chain().Tip().Header.Epoch)
	lost.restartProcess(time.Millisecond)
	lost.loseDisk(diskEmptyData)
	require.NoError(t, lost.disk.memory.RemoveAll(mirrorDirectory)) // As if the abandoned branch were longer than the mirror.
	reconnectNode()
}

func TestVoteLogOfAnAbandonedEpochDoesNotStopTheShard(t *testing.T) {
	t.Parallel()
	s := startQuietWorld(t, 16, 48*time.Second)
	s.RunFor(42 * time.Second)
	lost := s.validators[3]
	s.scheduleRestarts(6*time.Second, 9*time.Second, 12*time.Second, 15*time.Second)
	_, reconnectNode := s.abandonBlocksOf(lost, 20*time.Second)
	s.RunFor(2 * time.Second)
	s.returnSignerOfAbandonedEpoch(t, lost, reconnectNode)
	s.requireProgress(t, s.validators...)
}

func TestNodeThatReturnsInAnotherEpochThanItsShardHalts(t *testing.T) {
	for name, durations := range map[string]struct{ abandoned, absence time.Duration }{
		"later epoch": {20 * time.Second, 0}, "earlier epoch": {time.Second, 12 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startQuietWorld(t, 16, 6*time.Second)
			s.branches = newBranchRecord(len(s.shards)) // The other checkers know only the abandoned branch's committees.
			lost := s.validators[3]
			order, reconnectNode := s.abandonBlocksOf(lost, durations.abandoned)
			require.True(t, s.RunUntil(certificationLimit, func() bool {
				return s.validators[0].process.replica.Chain().Tip().Certificate.Vote.View > order.Counter.GetView()
			}))
			s.RunFor(time.Second + durations.absence)
			height := lost.getHeight()
			require.NotEqual(t, lost.process.replica.Chain().Tip().Header.Epoch, s.validators[0].process.replica.Chain().Tip().Header.Epoch)
			s.plan.maxCatchUpBytes = 1 // A snapshot must not hide its blocks.
			lost.restartProcess(time.Millisecond)
			reconnectNode()
			s.RunFor(2 * time.Second)
			assert.Equal(t, []health.Code{health.CodeFork}, lost.listConditionCodes())
			assert.Equal(t, height, lost.getHeight())
			s.requireProgress(t, s.validators[:3]...)
		})
	}
}

func TestSnapshotOfTheNewBranchDoesNotHideAbandonedBlocks(t *testing.T) {
	t.Parallel()
	s := startQuietWorld(t, 15, 24*time.Hour)
	lost := s.gateways[0]
	s.abandonBlocksOf(lost, time.Second)
	s.RunFor(20 * time.Second)
	target, source, height := lost.process.replica.Chain(), s.validators[0], lost.getHeight()
	restore, isFinished := target.BeginRestore(), false
	var restoreErr error
	for step := 0; !isFinished; step++ { // The node stays cut off, so it does not learn the order.
		require.Less(t, step, 100)
		source.process.replica.Chain().ServeParts(source.getTime(), lost.id, restore.GetNextRequest(),
			func(_ time.Time, parts chain.PartList, err error) {
				require.NoError(t, err)
				restore.AddParts(codec.Encode(&parts), func(_ time.Time, hasEnded bool, err error) {
					isFinished, restoreErr = hasEnded, err
				})
			})
		s.RunFor(200 * time.Millisecond)
	}
	require.ErrorContains(t, restoreErr, "has abandoned the committed block")
	assert.Equal(t, height, lost.getHeight())
}
