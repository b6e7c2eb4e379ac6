package gateway

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/internal/gateway/follower"
	"github.com/nalora/nalora/internal/gateway/service"
	"github.com/nalora/nalora/internal/node"
)

const metricPrefix = "nalora_gateway_"

// adminStatus is the body of GET /status on the admin endpoint.
type adminStatus struct {
	Role              string    `json:"role"`
	IsCaughtUp        bool      `json:"is_caught_up"`
	Height            uint64    `json:"height"`
	Epoch             uint64    `json:"epoch"`
	BlockTime         time.Time `json:"block_time"`
	IsHistoryComplete bool      `json:"is_history_complete"`
	PoolTransactions  int       `json:"pool_transactions"`
}

func newLatencyObserver(registerer prometheus.Registerer) func(time.Duration) {
	histogram := promauto.With(registerer).NewHistogram(prometheus.HistogramOpts{
		Name:    metricPrefix + "receipt_latency_seconds",
		Help:    "Time from admission to the sender's receipt, for a sample of the transactions.",
		Buckets: prometheus.ExponentialBuckets(0.0125, 2, 11),
	})
	return func(latency time.Duration) { histogram.Observe(latency.Seconds()) }
}

// registerStatus sets up the status, the readiness and the gauges of the admin endpoint.
func registerStatus(process *node.Node, data *storage, source *follower.Follower, handlers *service.Service) {
	isHistoryComplete := func() bool { return data.archive.FindMissingHeight(1) > data.chain.GetCommitted().Header.Height }
	process.SetStatus(func(time.Time) any {
		header := &data.chain.GetCommitted().Header
		return adminStatus{
			Role: "gateway", IsCaughtUp: source.GetView() != nil, Height: header.Height, Epoch: header.Epoch, BlockTime: header.Time.Time(),
			IsHistoryComplete: isHistoryComplete(), PoolTransactions: source.GetPoolStats().Size,
		}
	})
	process.SetReadiness(func(time.Time) (err error) {
		if source.GetView() == nil {
			err = fmt.Errorf("catching up, at height %d", data.chain.GetCommitted().Header.Height)
		}
		return errors.Join(err, data.chain.Err())
	})
	getStatus := func() (status *api.GetStatusResponse) {
		if source.GetView() != nil {
			status, _ = handlers.GetStatus(context.Background(), nil) // It never fails.
		}
		return status
	}
	addGauge := func(name, help string, getValue func() float64) {
		promauto.With(process.Metrics).NewGaugeFunc(prometheus.GaugeOpts{Name: metricPrefix + name, Help: help}, getValue)
	}
	addGauge("pool_transactions", "Admitted transactions without a result.", func() float64 {
		return float64(source.GetPoolStats().Size)
	})
	addGauge("outstanding_transactions", "Transactions in batches that no block has consumed.", func() float64 {
		return float64(source.GetPoolStats().Outstanding)
	})
	addGauge("window_transactions", "The current limit on outstanding transactions.", func() float64 {
		return float64(source.GetPoolStats().Window)
	})
	addGauge("verify_delay_seconds", "Queueing delay of signature checks.", func() float64 {
		return source.GetPoolStats().VerifyDelay.Seconds()
	})
	addGauge("online_stake", "Stake of the members that are linked or signed recently.", func() float64 {
		return float64(getStatus().GetOnlineStake())
	})
	addGauge("total_stake", "Stake of the committee.", func() float64 {
		return float64(getStatus().GetTotalStake())
	})
	addGauge("indexed_height", "The height up to which all receipts are indexed.", func() float64 {
		return float64(data.archive.FindMissingHeight(1) - 1)
	})
}
