package gateway

import (
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/nalora/nalora/internal/core/offsite"
	"github.com/nalora/nalora/internal/core/peer"
)

func (c *component) newOffsiteReporter() *offsite.Reporter {
	delays := promauto.With(c.process.Metrics).NewHistogram(prometheus.HistogramOpts{
		Name:    metricPrefix + "offsite_delay_seconds",
		Help:    "On an off-site gateway, for each sync, the time from the proposal of its oldest block until that was durable here.",
		Buckets: prometheus.ExponentialBuckets(1.0/128, 2, 11),
	})
	return offsite.NewReporter(offsite.ReporterConfig{
		Chain: c.data.chain, Network: c.process.Network, Executor: c.process.Loop,
		IsValidator: func(id peer.ID) bool {
			shard, isMember := c.directory.FindShard(id)
			return (isMember && shard == c.process.Config.Shard) ||
				slices.Contains(c.data.chain.GetCommitted().Registry.ListCandidates(), id)
		},
		ObserveDelay: func(delay time.Duration) { delays.Observe(delay.Seconds()) },
	})
}
