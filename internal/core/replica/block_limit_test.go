package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/consensus"
	"github.com/nalora/nalora/internal/core/mempool"
)

const testViewTimeout = 750 * time.Millisecond

// limitModel is a committee with an endless backlog, whose views take a fixed time plus a time per transaction.
type limitModel struct {
	blockLimit
	now time.Time
}

func (m *limitModel) finishView(duration time.Duration) {
	m.now = m.now.Add(duration)
	m.observeView(m.now, &consensus.Status{View: m.view + 1, ViewDuration: testViewTimeout})
}

// runFullViews returns the duration of the longest view.
func (m *limitModel) runFullViews(viewCount int, fixedCost, transactionCost time.Duration) (longest time.Duration) {
	for range viewCount {
		duration := fixedCost + time.Duration(m.getCostLimit())*transactionCost
		m.recordOwnProposal(m.now)
		m.recordExecution(m.getCostLimit(), 0)
		m.finishView(duration)
		longest = max(longest, duration)
	}
	return longest
}

func newLimitModel() *limitModel {
	model := &limitModel{blockLimit: newBlockLimit(), now: time.Unix(1e9, 0)}
	model.finishView(0)
	return model
}

func TestBlockLimitReachesTheMaximumOnAFastCommittee(t *testing.T) {
	model := newLimitModel()
	model.runFullViews(3, 10*time.Millisecond, 10*time.Microsecond)
	require.Equal(t, fullBlockCost, model.getCostLimit())
}

func TestBlockLimitKeepsViewsOfASlowCommitteeWithinTheTimeout(t *testing.T) {
	for _, fixedCost := range []time.Duration{10 * time.Millisecond, 300 * time.Millisecond} {
		model := newLimitModel()
		require.Less(t, model.runFullViews(100, fixedCost, 100*time.Microsecond), testViewTimeout)
	}
}

func TestBlockLimitRestartsAtTheMinimumAfterAStall(t *testing.T) {
	model := newLimitModel()
	model.runFullViews(10, 10*time.Millisecond, 10*time.Microsecond)
	model.finishView(2 * time.Minute)
	for range 8 {
		model.finishView(time.Millisecond) // A skipped leader shows nothing about capacity.
	}
	require.Equal(t, mempool.MaxBatchCost, model.getCostLimit())
}

func TestSlowViewsOfOtherLeadersLeaveRoomForARotationOfTransfers(t *testing.T) {
	model := newLimitModel()
	for range 2 { // Its own blocks are almost empty.
		model.recordOwnProposal(model.now)
		model.finishView(10 * time.Millisecond)
	}
	for range 8 {
		model.finishView(testViewTimeout)
	}
	require.Equal(t, fullBlockCost/2, model.getCostLimit())
}

func TestViewWithoutAGracePeriodHasASmallerBlock(t *testing.T) {
	model := newLimitModel()
	model.runFullViews(3, 10*time.Millisecond, 10*time.Microsecond)
	model.observeView(model.now, &consensus.Status{View: model.view, ViewDuration: testViewTimeout / 3, GracePeriod: testViewTimeout / 2})
	require.Equal(t, fullBlockCost/2, model.getCostLimit())
}

func TestBlockAfterSkippedViewsMayBeTwiceAsLarge(t *testing.T) {
	model := newLimitModel()
	model.runFullViews(5, 10*time.Millisecond, 10*time.Microsecond)
	for range minSkippedViews {
		require.Equal(t, fullBlockCost, model.getCostLimit())
		model.finishView(time.Millisecond)
	}
	require.Equal(t, mempool.MaxProposalCost, model.getCostLimit())
}
