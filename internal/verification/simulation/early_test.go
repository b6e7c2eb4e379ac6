package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/verification/byzantine"
)

// These faulty leaders send their early proposals unchanged, and then propose something else.
func TestEarlyProposalsAreUsedOrDiscardedAndBreakNoPromise(t *testing.T) {
	for _, name := range []byzantine.Name{"equivocate", "sibling_blocks"} {
		t.Run(string(name), func(t *testing.T) {
			t.Parallel()
			p := drawPlan(3 * behaviorTestSeed)
			p.selectBehavior(name)
			p.faultPeriod, p.meanBatchGap = 4*time.Second, 25*time.Millisecond
			result := runPlan(p, nil)
			require.Nil(t, result.Violation)
			require.Positive(t, result.Counts["adopted early block"])
			if name == "equivocate" {
				require.Positive(t, result.Counts["discarded early block"])
			}
		})
	}
}
