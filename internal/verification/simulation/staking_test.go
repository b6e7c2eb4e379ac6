package simulation

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/verification/byzantine"
)

// maxScenarioSeeds bounds the search for a run in which all the events of a scenario happen.
const maxScenarioSeeds = 30

// TestStakingScenarios fixes the shards' profiles, and leaves everything else to the seed. Every run must keep
// the promises, which include that balances, bonds and money in flight add up to the supply.
func TestStakingScenarios(t *testing.T) {
	for name, test := range map[string]struct {
		profiles       []profile
		hasTwin        bool
		expectedEvents []string
	}{
		"disjoint committee": {[]profile{profileDisjoint, profileMixed}, false,
			[]string{"disjoint committee", "completed replacement", "credit after a committee change", "forgery by a retired quorum"}},
		"destination stalled across three changes": {[]profile{profileTurnover, profileStall}, false,
			[]string{"credit after three committee changes", "stall across several boundaries"}},
		"destination isolated across three changes": {[]profile{profileDisjoint, profileIsolated}, false,
			[]string{"credit after three committee changes"}},
		"candidate dies": {[]profile{profileDisjoint}, false, []string{"candidate killed", "completed replacement"}},
		"leader of the closing block crashes": {[]profile{profileTurnover}, false,
			[]string{"fault crash_of_closing_leader", "closing block proposed again"}},
		"twin is ejected": {[]profile{profileMixed}, true, []string{"ejected twin"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			missingEvents := map[string]bool{}
			for _, event := range test.expectedEvents {
				missingEvents[event] = true
			}
			for seed := uint64(1); seed <= maxScenarioSeeds && len(missingEvents) > 0; seed++ {
				p, random := drawPlan(seed), rand.New(rand.NewPCG(seed, 2))
				p.shards, p.epochDuration, p.faultPeriod = nil, 1500*time.Millisecond, 10*time.Second
				for _, profile := range test.profiles {
					p.shards = append(p.shards, drawShardPlan(random, profile))
				}
				if test.hasTwin {
					p.shards[0].stakes = []uint64{25, 25, 25, 25}
					p.shards[0].behaviors = []byzantine.Name{behaviorTwin, "", "", ""}
					p.shards[0].mayLoseDisk = make([]bool, 4)
				}
				result := runPlan(p, nil)
				require.Nil(t, result.Violation, "seed %d", seed)
				for event := range result.Counts {
					delete(missingEvents, event)
				}
			}
			require.Empty(t, missingEvents)
		})
	}
}

func TestLongRunStepsConsensusKeys(t *testing.T) {
	t.Parallel()
	p := drawPlan(longRunInterval)
	p.shards = []shardPlan{drawShardPlan(rand.New(rand.NewPCG(1, 2)), profileEmptyDisks)}
	result := runPlan(p, nil)
	require.Nil(t, result.Violation)
	require.GreaterOrEqual(t, result.Counts["key step"], len(p.shards[0].stakes))
}
