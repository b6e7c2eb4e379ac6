package node

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/health"
)

func TestBlockedLoopIsNotReadyAndReportsNoStake(t *testing.T) {
	summary, registry := &health.Summary{CreatedAt: time.Now().Add(time.Hour), OnlineStake: 7}, prometheus.NewRegistry()
	registry.MustRegister(newHealthCollector("gateway", func() *health.Summary { return summary }))
	gatherValues := func() map[string]float64 {
		families, err := registry.Gather()
		require.NoError(t, err)
		values := map[string]float64{}
		for _, family := range families {
			values[family.GetName()] = family.GetMetric()[0].GetGauge().GetValue()
		}
		return values
	}
	require.Subset(t, gatherValues(), map[string]float64{"nalora_gateway_is_ready": 1, "nalora_gateway_online_stake": 7})
	summary.CreatedAt = time.Now().Add(-loopCallTimeout)
	require.Equal(t, map[string]float64{"nalora_gateway_is_ready": 0, "nalora_build_info": 1}, gatherValues())
}
