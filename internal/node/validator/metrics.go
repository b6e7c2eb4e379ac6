package validator

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/nalora/nalora/internal/core/replica"
	"github.com/nalora/nalora/internal/node"
)

const scrapeTimeout = 2 * time.Second

// statusMetric derives one sample from the replica's status at each scrape.
type statusMetric struct {
	description *prometheus.Desc
	valueType   prometheus.ValueType
	getValue    func(*replica.Status) float64
}

func newGauge(name, help string, getValue func(*replica.Status) float64) statusMetric {
	return statusMetric{
		description: prometheus.NewDesc("nalora_validator_"+name, help, nil, nil),
		valueType:   prometheus.GaugeValue,
		getValue:    getValue,
	}
}

var statusMetrics = []statusMetric{
	newGauge("is_member", "1 if this validator is in the committee.", func(s *replica.Status) float64 {
		return node.ConvertBool(s.Role == replica.RoleMember)
	}),
	newGauge("pool_transactions", "Transactions in unconsumed batches.", func(s *replica.Status) float64 {
		return float64(s.PoolTransactions)
	}),
	newGauge("offsite_lag_seconds", "Age of the oldest final block that no off-site gateway has synced.", func(s *replica.Status) float64 {
		return s.OffsiteLagSeconds
	}),
	newGauge("offsite_is_bypassed", "1 if slices leave before an off-site gateway has their block.", func(s *replica.Status) float64 {
		return node.ConvertBool(s.IsOffsiteBypassed)
	}),
	newGauge("vote_write_seconds", "Moving average of the time to make a vote durable.", func(s *replica.Status) float64 {
		return s.VoteWriteSeconds
	}),
	{
		prometheus.NewDesc("nalora_validator_nullified_views_total", "Terms that a nullification has ended.", nil, nil),
		prometheus.CounterValue,
		func(s *replica.Status) float64 { return float64(s.NullifiedViewCount) },
	},
}

type statusCollector struct {
	process   *node.Node
	validator *replica.Replica
}

func (c statusCollector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, metric := range statusMetrics {
		descriptions <- metric.description
	}
}

func (c statusCollector) Collect(samples chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(context.Background(), scrapeTimeout)
	defer cancel()
	var status replica.Status
	if c.process.Loop.Call(ctx, func(now time.Time) { status = c.validator.GetStatus(now) }) != nil {
		return
	}
	for _, metric := range statusMetrics {
		samples <- prometheus.MustNewConstMetric(metric.description, metric.valueType, metric.getValue(&status))
	}
}

func registerMetrics(process *node.Node, validator *replica.Replica) {
	process.Metrics.MustRegister(statusCollector{process: process, validator: validator})
}
