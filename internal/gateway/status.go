package gateway

import (
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/nalora/nalora/internal/core/health"
	"github.com/nalora/nalora/internal/gateway/follower"
	"github.com/nalora/nalora/internal/gateway/gatewaylist"
	"github.com/nalora/nalora/internal/node"
	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol"
)

const metricPrefix = "nalora_gateway_"

// adminStatus is the body of GET /status on the admin endpoint.
type adminStatus struct {
	Role              string       `json:"role"`
	IsCaughtUp        bool         `json:"is_caught_up"`
	Height            uint64       `json:"height"`
	Checkpoint        string       `json:"checkpoint"` // The height and hash of the tip, for nalora restore.
	Epoch             uint64       `json:"epoch"`
	BlockTime         time.Time    `json:"block_time"`
	IsHistoryComplete bool         `json:"is_history_complete"`
	PoolTransactions  int          `json:"pool_transactions"`
	Storage           store.Health `json:"storage"`
	health.Summary
}

func newLatencyObserver(registerer prometheus.Registerer) func(time.Duration) {
	histogram := promauto.With(registerer).NewHistogram(prometheus.HistogramOpts{
		Name:    metricPrefix + "receipt_latency_seconds",
		Help:    "Time from admission to the sender's receipt, for a sample of the transactions.",
		Buckets: prometheus.ExponentialBuckets(0.0125, 2, 11),
	})
	return func(latency time.Duration) { histogram.Observe(latency.Seconds()) }
}

// newRole returns the gateway as its node runs it. certificates is nil without TLS.
func newRole(loop *component, certificates *certificateStore, lists *gatewaylist.Holder) node.Role {
	return node.Role{
		Name: "gateway", Component: loop, Directory: loop.directory, GetStorageHealth: loop.data.getHealth, Receipts: loop.data.receipts,
		ListConditions: func(now time.Time) []health.Condition { return listConditions(now, loop, certificates, lists) },
		BuildStatus: func(_ time.Time, summary *health.Summary) any {
			header := &loop.data.chain.GetCommitted().Header
			return adminStatus{
				Role: "gateway", IsCaughtUp: loop.follower.GetView() != nil, Height: header.Height, Epoch: header.Epoch,
				Checkpoint: fmt.Sprintf("%d:%s", header.Height, protocol.HashValue(header)),
				BlockTime:  header.Time.Time(), IsHistoryComplete: loop.data.receipts.FindUnavailableHeight() > header.Height,
				PoolTransactions: loop.follower.GetPoolStats().Size, Storage: loop.data.getHealth(), Summary: *summary,
			}
		},
	}
}

func listConditions(
	now time.Time, loop *component, certificates *certificateStore, lists *gatewaylist.Holder,
) (conditions []health.Condition) {
	conditions = loop.checker.ListConditions()
	blocks := loop.data.chain
	height := blocks.GetCommitted().Header.Height
	if loop.follower.GetView() == nil {
		conditions = append(conditions, health.CodeCatchingUp.NewCondition("it is at height %d", height))
	}
	if err := loop.data.receipts.GetSyncError(); err != nil && blocks.Err() == nil { // The node reports the chain's error.
		conditions = append(conditions, health.CodeWriteFailed.NewCondition("%v", err))
	}
	// The node reports missing blocks, and a retention deletes the receipts before the first block.
	firstHeight := max(blocks.GetFirstHeight(), loop.data.receipts.FindUnavailableHeight())
	if missingHeight := loop.data.receipts.FindMissingHeight(firstHeight); missingHeight <= height && blocks.IsHistoryComplete() {
		conditions = append(conditions, health.CodeHistoryMissing.NewCondition("receipts of height %d are missing", missingHeight))
	}
	if err := lists.CheckRedundancy(); err != nil {
		conditions = append(conditions, health.CodeTooFewGateways.NewCondition("%v", err))
	}
	if certificates != nil {
		conditions = append(conditions, certificates.listConditions(now)...)
	}
	return conditions
}

func registerGauges(process *node.Node, data *storage, source *follower.Follower, certificates *certificateStore) {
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
	if certificates != nil {
		addGauge("certificate_expiry_timestamp_seconds", "When the served TLS certificate expires.", func() float64 {
			return float64(certificates.GetCurrent().Leaf.NotAfter.Unix())
		})
	}
	addGauge("indexed_height", "The height up to which all receipts are indexed.", func() float64 {
		return float64(data.receipts.FindUnavailableHeight() - 1)
	})
}
