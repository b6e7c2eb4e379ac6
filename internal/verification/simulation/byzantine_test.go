package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/verification/byzantine"
)

// behaviorTestSeed draws two shards, so that there are credits, and restarts an honest validator.
const behaviorTestSeed = 8

func TestEveryBehaviorActsAndBreaksNoPromise(t *testing.T) {
	for _, name := range ListBehaviors(byzantine.RoleValidator | byzantine.RoleGateway) {
		if name == byzantine.All || name == behaviorTwin {
			continue
		}
		t.Run(string(name), func(t *testing.T) {
			t.Parallel()
			result := RunSeed(behaviorTestSeed, name, nil)
			require.Nil(t, result.Violation)
			require.Positive(t, result.Counts["messages of "+string(name)])
		})
	}
}

// The gateways' messages are lost, which the checker is not told. Certificates keep coming all the same.
func TestLivenessCheckNoticesCertificatesWithoutTransfers(t *testing.T) {
	p := drawPlan(behaviorTestSeed)
	p.selectBehavior("late_credits")
	w := newWorld(p, nil)
	s := w.shards[0]
	s.network.addRule(p.faultPeriod, func(from, to *host) time.Duration {
		if from.isGateway() && to.shard == s {
			return dropMessage
		}
		return 0
	})
	w.runScenario()
	require.Equal(t, TagLiveness, w.violation.Tag)
	require.Contains(t, w.violation.Message, "has waited since")
	require.Less(t, w.Now()-s.progress.committedAt, certificationLimit)
}
