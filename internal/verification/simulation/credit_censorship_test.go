package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/verification/byzantine"
)

// Eight of twelve leaders hide the credits of an idle shard, at the longest promised round trip. They are mostly the relayers too.
func TestCensoringRelayersAndLeadersTogetherKeepTheBound(t *testing.T) {
	t.Parallel()
	const censorCount, memberCount = 8, 25
	p := drawPlan(behaviorTestSeed)
	p.selectBehavior("censor")
	p.roundTrip = 50 * time.Millisecond
	p.faultPeriod, p.meanBatchGap, p.epochDuration = 60*time.Second, 24*time.Hour, 24*time.Hour
	p.shards = nil
	for _, count := range []int{memberCount, 4} {
		p.shards = append(p.shards, shardPlan{
			profile: profileByzantine, stakes: slices.Repeat([]uint64{10}, count), gatewayBehaviors: make([]byzantine.Name, 1),
			behaviors: make([]byzantine.Name, count), mayLoseDisk: make([]bool, count),
		})
	}
	copy(p.shards[0].behaviors, slices.Repeat([]byzantine.Name{"censor"}, censorCount))
	w := newWorld(p, nil)
	sender := w.shards[1]
	for submittedAt := 3 * time.Second; submittedAt < p.faultPeriod; submittedAt += 6 * time.Second {
		w.RunAt(submittedAt, func() {
			for range 8 {
				sender.submitBatch(sender.drawTransaction())
			}
		})
	}
	w.runScenario()
	require.Nil(t, w.violation)
}
