package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/byzantine"
)

// Eight leaders in a row hide the credits and one gateway's batches. The load is so light that they have nothing else
// to propose, and an idle interval each would exceed the bound.
func TestCensoringLeadersCannotIdleWhileWorkWaits(t *testing.T) {
	const memberCount, censorCount = 25, 8
	p := drawPlan(behaviorTestSeed)
	p.selectBehavior("censor")
	p.faultPeriod, p.meanBatchGap, p.epochDuration = 40*time.Second, 4*time.Second, 24*time.Hour
	shard := &p.shards[0]
	shard.stakes, shard.mayLoseDisk = slices.Repeat([]uint64{10}, memberCount), make([]bool, memberCount)
	shard.behaviors = make([]byzantine.Name, memberCount)
	copy(shard.behaviors, slices.Repeat([]byzantine.Name{"censor"}, censorCount))
	require.Nil(t, runPlan(p, nil).Violation)
}
