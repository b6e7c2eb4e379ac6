package node

import (
	"strconv"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/protocol"
)

// backlogMark samples the wait of one channel: the outbox had size entries at time, and not all of them have been
// acknowledged since. It is replaced when they have.
type backlogMark struct {
	size uint64
	time atomic.Int64 // A protocol.Timestamp; zero while there is no backlog.
}

func (m *backlogMark) computeAgeSeconds() float64 {
	if markedAt := m.time.Load(); markedAt != 0 {
		return computeAgeSeconds(protocol.Timestamp(markedAt))
	}
	return 0
}

// chainMetrics describes the finalized chain. Its gauges never wait for the loop, so they work when that is stuck.
type chainMetrics struct {
	getCommitted          func() *ledger.Version
	certificationSeconds  prometheus.Histogram
	transactions, credits prometheus.Counter
	backlogMarks          []backlogMark // By destination.
}

func computeAgeSeconds(instant protocol.Timestamp) float64 {
	return time.Since(instant.Time()).Seconds()
}

func newChainMetrics(registerer prometheus.Registerer, getCommitted func() *ledger.Version, getError func() error) *chainMetrics {
	factory, initial := promauto.With(registerer), getCommitted()
	m := &chainMetrics{
		getCommitted: getCommitted, backlogMarks: make([]backlogMark, len(initial.Channels)),
		certificationSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "nalora_chain_certification_seconds", Help: "Time from the proposal of a certified block to its commit on this node.",
			Buckets: []float64{0.025, 0.05, 0.1, 0.25, 0.5, 1, 2, 3, 10},
		}),
		transactions: factory.NewCounter(prometheus.CounterOpts{
			Name: "nalora_chain_transactions_total",
			Help: "Transactions in committed blocks.",
		}),
		credits: factory.NewCounter(prometheus.CounterOpts{
			Name: "nalora_chain_credits_total",
			Help: "Transfers from other shards credited in committed blocks.",
		}),
	}
	addGauge := func(name, help string, labels prometheus.Labels, getValue func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help, ConstLabels: labels}, getValue)
	}
	addGauge("nalora_chain_height", "Height of the newest finalized block.", nil, func() float64 {
		return float64(getCommitted().Header.Height)
	})
	addGauge("nalora_chain_epoch", "Epoch of the committee that certifies the next block.", nil, func() float64 {
		return float64(getCommitted().Committee.Document.Epoch)
	})
	addGauge("nalora_chain_tip_age_seconds", "Age of the newest finalized block: the sync lag, or the length of a stall.", nil,
		func() float64 { return computeAgeSeconds(getCommitted().Header.Time) })
	addGauge("nalora_chain_disk_error", "1 if the last write of the block log failed.", nil, func() float64 {
		return ConvertBool(getError() != nil)
	})
	for destination := range m.backlogMarks {
		if destination == int(initial.Header.Shard) {
			continue
		}
		labels := prometheus.Labels{"destination": strconv.Itoa(destination)}
		addGauge("nalora_channel_backlog_entries", "Transfers whose credit the destination shard has not acknowledged.", labels,
			func() float64 { return float64(getCommitted().Channels[destination].CountBacklog()) })
		addGauge("nalora_channel_backlog_age_seconds", "Lower bound of the age of the oldest unacknowledged transfer.", labels,
			m.backlogMarks[destination].computeAgeSeconds)
	}
	m.markBacklogs(initial)
	return m
}

func (m *chainMetrics) recordCommit(now time.Time, results []*ledger.Result, tip *protocol.CertifiedHeader) {
	m.certificationSeconds.Observe(now.Sub(tip.Header.Time.Time()).Seconds())
	for _, result := range results {
		m.transactions.Add(float64(len(result.Block.Body.Transactions)))
		for _, slice := range result.Block.Body.Slices {
			m.credits.Add(float64(len(slice.Entries)))
		}
	}
	m.markBacklogs(m.getCommitted())
}

func (m *chainMetrics) markBacklogs(version *ledger.Version) {
	for destination := range m.backlogMarks {
		mark, channel := &m.backlogMarks[destination], &version.Channels[destination]
		if channel.Acknowledged == channel.Outbox.Size {
			mark.time.Store(0)
		} else if channel.Acknowledged >= mark.size {
			mark.size = channel.Outbox.Size
			mark.time.Store(int64(version.Header.Time))
		}
	}
}
