package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/byzantine"
)

// All leaders but one hide the credits and one gateway's batches. They have nothing else to propose, and an idle interval each
// would exceed the bound. They are also the carriers, which adds up to 1.7 s for credits, so that case has fewer of them.
func TestCensoringLeadersCannotIdleWhileWorkWaits(t *testing.T) {
	for name, test := range map[string]struct{ senderShard, censorCount int }{"batches": {0, 8}, "credits": {1, 4}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			memberCount := 3*test.censorCount + 1
			p := drawPlan(behaviorTestSeed)
			p.selectBehavior("censor")
			p.faultPeriod, p.meanBatchGap, p.epochDuration = 30*time.Second, 24*time.Hour, 24*time.Hour
			censored := &p.shards[0]
			censored.stakes, censored.mayLoseDisk = slices.Repeat([]uint64{10}, memberCount), make([]bool, memberCount)
			censored.behaviors = make([]byzantine.Name, memberCount)
			copy(censored.behaviors, slices.Repeat([]byzantine.Name{"censor"}, test.censorCount))
			w := newWorld(p, nil)
			sender := w.shards[test.senderShard]
			for submittedAt := 3 * time.Second; submittedAt < p.faultPeriod; submittedAt += 6 * time.Second {
				w.RunAt(submittedAt, func() {
					for range 8 {
						sender.submitBatch(sender.drawTransaction())
					}
				})
			}
			w.runScenario()
			require.Nil(t, w.violation)
		})
	}
}
