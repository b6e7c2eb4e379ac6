package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/protocol"
)

func readGauge(t *testing.T, registry *prometheus.Registry, name string) float64 {
	families, err := registry.Gather()
	require.NoError(t, err)
	for _, family := range families {
		if family.GetName() == name {
			require.Len(t, family.GetMetric(), 1)
			return family.GetMetric()[0].GetGauge().GetValue()
		}
	}
	require.FailNow(t, "no such metric", name)
	return 0
}

func TestBacklogAgeGrowsOnlyWhileSampledEntriesAreUnacknowledged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		version := &ledger.Version{Committee: &protocol.Committee{}, Channels: make([]protocol.Channel, 2)}
		registry := prometheus.NewRegistry()
		metrics := newChainMetrics(registry, func() *ledger.Version { return version }, func() error { return nil })
		for _, step := range []struct{ outboxSize, acknowledged, expectedAge uint64 }{
			{0, 0, 0}, {10, 0, 1}, {20, 0, 2}, {30, 9, 3}, {40, 10, 1}, {40, 40, 0}, {41, 40, 1},
		} {
			version.Header.Time = protocol.NewTimestamp(time.Now())
			version.Channels[1] = protocol.Channel{Outbox: protocol.Tree{Size: step.outboxSize}, Acknowledged: step.acknowledged}
			metrics.recordCommit(time.Now(), nil, &protocol.CertifiedHeader{Header: version.Header})
			time.Sleep(time.Second)
			require.Equal(t, float64(step.expectedAge), readGauge(t, registry, "nalora_channel_backlog_age_seconds"))
			require.Equal(t, float64(step.outboxSize-step.acknowledged), readGauge(t, registry, "nalora_channel_backlog_entries"))
			require.Equal(t, 1.0, readGauge(t, registry, "nalora_chain_tip_age_seconds"))
		}
	})
}
