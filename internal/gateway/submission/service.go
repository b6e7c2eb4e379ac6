// Package submission resolves transactions and credits for every transport of a gateway.
//
// A Request waits as an entry of the pool or of the credit watcher, and needs no goroutine meanwhile. A commit pushes its outcome,
// and a cache of the newest receipts serves a request that comes after that commit. The transport only moves the messages.
package submission

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/nalora/nalora/internal/gateway/apierror"
	"github.com/nalora/nalora/internal/gateway/follower"
	"github.com/nalora/nalora/internal/gateway/lookup"
	"github.com/nalora/nalora/internal/gateway/resultcache"
	"github.com/nalora/nalora/internal/gateway/workqueue"
	"github.com/nalora/nalora/protocol"
)

// Config holds the dependencies of a Service.
type Config struct {
	Network  protocol.NetworkID
	Scope    apierror.ShardScope
	Follower *follower.Follower
	Finder   *lookup.Finder
	Cache    *resultcache.Cache
	Errors   *apierror.Converter
	// SignatureQueue verifies the batches of clients without recent results.
	SignatureQueue *workqueue.Queue
	// FetchCredit returns the encoded proof of the credit of a cross-shard debit.
	FetchCredit func(ctx context.Context, debit *protocol.Receipt) ([]byte, error)
	Registerer  prometheus.Registerer
}

// Service starts requests. It is safe for concurrent use.
type Service struct {
	Cadence Cadence // Of all transports.

	config                 Config
	drain                  drainState
	results, cachedResults prometheus.Counter
}

// New returns the service of one shard.
func New(config Config) *Service {
	factory := promauto.With(config.Registerer)
	return &Service{
		config: config,
		results: factory.NewCounter(prometheus.CounterOpts{
			Name: "nalora_gateway_results_total", Help: "Submitted transactions and watched credits that got a receipt.",
		}),
		cachedResults: factory.NewCounter(prometheus.CounterOpts{
			Name: "nalora_gateway_cached_results_total", Help: "Results of earlier blocks that needed no read of the receipt store.",
		}),
	}
}
