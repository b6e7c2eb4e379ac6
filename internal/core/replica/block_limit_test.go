package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/nalora/nalora/internal/core/consensus"
	"github.com/nalora/nalora/internal/core/relay"
)

// leaderRun drives the blockLimit of a leader through its views.
type leaderRun struct {
	blockLimit
	now           time.Time
	loadAllowance time.Duration
}

func (r *leaderRun) enterView(view uint64) int {
	r.observeView(r.now, &consensus.Status{View: view, GracePeriod: consensus.BaseGracePeriod, LoadAllowance: r.loadAllowance})
	return r.getCostLimit()
}

// proposeBlocks returns the limit after count proposals that are each notarized after duration.
func (r *leaderRun) proposeBlocks(count int, duration time.Duration) int {
	for range count {
		r.proposedAt, r.now = r.now, r.now.Add(duration)
		r.enterView(r.view + 1)
	}
	return r.getCostLimit()
}

func TestFirstBlockOfATermIsTheSmallest(t *testing.T) {
	r := &leaderRun{now: time.Unix(1e9, 0), blockLimit: blockLimit{isFull: true}}
	assert.Equal(t, minBlockCost, r.enterView(1))
	assert.Equal(t, initialBlockCost, r.proposeBlocks(1, time.Millisecond))
	r.proposeBlocks(10, time.Millisecond)
	assert.Equal(t, minBlockCost, r.enterView(consensus.GetFirstView(9)))
}

func TestBlockLimitGrowsAfterQuickViewsAndShrinksAfterSlowOnes(t *testing.T) {
	r := &leaderRun{now: time.Unix(1e9, 0), blockLimit: blockLimit{isFull: true}}
	r.enterView(1)
	assert.Equal(t, maxBlockCost, r.proposeBlocks(15, consensus.BaseGracePeriod/4))
	assert.Equal(t, relay.MaxCreditLimit, r.getCreditLimit())
	assert.Equal(t, maxBlockCost/2, r.proposeBlocks(1, 2*consensus.BaseGracePeriod))
	assert.Equal(t, minBlockCost, r.proposeBlocks(10, 2*consensus.BaseGracePeriod))
	assert.Equal(t, relay.MaxCreditLimit/6, r.getCreditLimit())
}

func TestBlockLimitYieldsToWaitingCredits(t *testing.T) {
	r := &leaderRun{now: time.Unix(1e9, 0), blockLimit: blockLimit{isFull: true}}
	r.enterView(1)
	r.proposeBlocks(15, time.Millisecond)
	r.hasMaxCredits = true
	assert.Equal(t, maxBlockCost-minBlockCost, r.proposeBlocks(1, time.Millisecond))
	assert.Equal(t, creditBlockCost, r.proposeBlocks(15, time.Millisecond))
}

func TestViewOfALoadedShardMayTakeLonger(t *testing.T) {
	r := &leaderRun{now: time.Unix(1e9, 0), loadAllowance: time.Second}
	r.enterView(1)
	assert.Equal(t, creditBlockCost, r.proposeBlocks(15, consensus.BaseGracePeriod))
	r.loadAllowance = 0
	assert.InDelta(t, creditBlockCost*2/3, r.proposeBlocks(1, consensus.BaseGracePeriod), 1)
}

func TestQuickViewsOfSmallBlocksPermitNoLargeBlock(t *testing.T) {
	r := &leaderRun{now: time.Unix(1e9, 0)}
	r.enterView(1)
	assert.Equal(t, creditBlockCost, r.proposeBlocks(100, time.Millisecond))
	r.isFull = true
	assert.Equal(t, maxBlockCost, r.proposeBlocks(9, time.Millisecond))
	r.isFull = false
	assert.Equal(t, creditBlockCost, r.proposeBlocks(9, time.Millisecond))
}
