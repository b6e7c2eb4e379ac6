// Package service implements the public API of a gateway: the Connect service of the package api,
// the requests of the package api/single, and the cacheable GET requests for the chain of stake documents.
//
// It discloses nothing about an account without a credential: a read token, a transaction that the
// account's key signed, or the ID of a transaction.
package service

import (
	"context"
	"crypto/rand"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"connectrpc.com/grpcreflect"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/health"
	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/gateway/apierror"
	"github.com/nalora/nalora/internal/gateway/follower"
	"github.com/nalora/nalora/internal/gateway/httplimit"
	"github.com/nalora/nalora/internal/gateway/lookup"
	"github.com/nalora/nalora/internal/gateway/receiptstore"
	"github.com/nalora/nalora/internal/gateway/resultcache"
	"github.com/nalora/nalora/internal/gateway/submission"
	"github.com/nalora/nalora/internal/gateway/waiting"
	"github.com/nalora/nalora/internal/gateway/workqueue"
	"github.com/nalora/nalora/internal/httpserver/fairshare"
	"github.com/nalora/nalora/protocol"
)

const (
	// catchUpTimeout is how long a request waits for a height or an epoch that its client has already seen.
	catchUpTimeout = 2 * time.Second
	// messageCost and messageItemCost estimate the CPU time of sending a message, and of each header or proof in it.
	messageCost     = 100 * time.Microsecond
	messageItemCost = 30 * time.Microsecond
	// congestedVerifyDelay is the queueing delay of signature checks at which reads are shed.
	congestedVerifyDelay = 250 * time.Millisecond
	// maxRequestFields leaves room for the fields that a newer client adds to a full list.
	maxRequestFields = api.MaxRequestElements + 64
)

// Config holds the dependencies of a Service.
type Config struct {
	Genesis    *protocol.Genesis
	Shard      protocol.ShardID
	Chain      *chain.Chain
	Receipts   *receiptstore.Store
	Follower   *follower.Follower
	Logger     *slog.Logger
	Registerer prometheus.Registerer
	CoreCount  int
	CacheBytes int    // The memory for the newest results.
	TableBytes int    // The memory for the waiting single requests.
	OnBacklog  func() // See waiting.Config.
	// GetHealth returns the gateway's newest summary.
	GetHealth func() *health.Summary
	// FetchCredit returns the encoded proof of the credit of a cross-shard debit.
	FetchCredit func(ctx context.Context, debit *protocol.Receipt) ([]byte, error)
	// FindEpochChange returns the change that closed an epoch of another shard, or nil if it is unknown. It must not wait.
	FindEpochChange func(shard protocol.ShardID, epoch uint64) *protocol.EpochChange
}

// Service implements api.GatewayServiceHandler.
type Service struct {
	instanceID  string
	config      Config
	network     protocol.NetworkID
	metrics     *metrics
	scope       apierror.ShardScope
	errors      *apierror.Converter
	finder      *lookup.Finder
	cache       *resultcache.Cache
	submissions *submission.Service
	errorWriter *connect.ErrorWriter

	// Work queues keep each kind of work from taking the cores that block execution and admission need.
	readQueue    *workqueue.Queue // Account reads and lookups.
	historyQueue *workqueue.Queue // Pages of statements, and chains that are not cached.

	table        *waiting.Table
	heldRequests *fairshare.Pool // The HTTP requests that wait through a stall.
	singleTimers sharedTimers
	epochEnd     atomic.Pointer[epochEnd]

	chains    *chainCache
	status    statusCache
	accounts  *accountWatcher
	startedAt time.Time
}

// New returns the service of one shard. It must be called before the event loop runs.
func New(config Config) *Service {
	width := max(1, config.CoreCount/2)
	s := &Service{
		instanceID: rand.Text(),
		config:     config, network: config.Genesis.ComputeNetworkID(), metrics: newMetrics(config.Registerer),
		scope:  apierror.ShardScope{Shard: config.Shard, ShardCount: len(config.Genesis.Shards)},
		errors: apierror.NewConverter(config.Logger, config.Registerer), errorWriter: connect.NewErrorWriter(),
		heldRequests: fairshare.NewPool(maxHeldRequests, singleLifetime), // No lease of it is idle.
		chains:       newChainCache(config.Chain),
		accounts:     newAccountWatcher(config.CoreCount),
		startedAt:    time.Now(),
	}
	config.Chain.OnCommit(s.accounts.handleCommit)
	s.cache = resultcache.New(config.CacheBytes)
	config.Chain.OnCommit(func(_ time.Time, results []*ledger.Result, _ *protocol.CertifiedHeader) {
		for _, result := range results {
			s.cache.Add(&result.Version.Header, result.Receipts, result.ReceiptTree.ReadNode)
		}
	})
	isNeverShedding := func() bool { return false }
	s.finder = lookup.NewFinder(lookup.Config{
		Chain: config.Chain, Receipts: config.Receipts, GetTip: func() *protocol.CertifiedHeader { return config.Follower.GetView().Tip },
		RetryQueue: workqueue.New(width, isNeverShedding), IsShedding: s.isCongested,
	})
	s.submissions = submission.New(submission.Config{
		Network: s.network, Scope: s.scope, Follower: config.Follower, Finder: s.finder, Cache: s.cache, Errors: s.errors,
		SignatureQueue: workqueue.New(width, isNeverShedding), Registerer: config.Registerer,
		FetchCredit: func(ctx context.Context, debit *protocol.Receipt) ([]byte, error) {
			return s.config.FetchCredit(ctx, debit)
		},
	})
	s.table = waiting.New(waiting.Config{
		Follower: config.Follower, Submissions: s.submissions, FindEpochEnd: s.FindEpochEnd, OnBacklog: config.OnBacklog,
		CapacityBytes: int64(config.TableBytes), CoreCount: config.CoreCount, Registerer: config.Registerer,
	})
	s.readQueue = workqueue.New(width, s.isCongested)
	s.historyQueue = workqueue.New(width, s.isCongested)
	return s
}

// GetSubmissions returns what another transport needs to start single requests, and to refuse them.
func (s *Service) GetSubmissions() (*submission.Service, *waiting.Table, *apierror.Converter) {
	return s.submissions, s.table, s.errors
}

// Close ends the lookups that have outlived their requests. It must precede the closing of Config.Chain and Config.Receipts.
func (s *Service) Close() {
	s.table.Close()
	s.finder.Close()
}

// RegisterHandlers adds the API to mux.
func (s *Service) RegisterHandlers(mux *http.ServeMux) {
	// Proofs are hashes and signatures, which gzip only slows down.
	path, handler := api.NewGatewayServiceHandler(s, connect.WithCompression("gzip", nil, nil),
		connect.WithInterceptors(refusalInterceptor{s}), api.WithRequestLimits(maxRequestFields))
	mux.Handle(path, s.requireCaughtUp(disableProxyBuffering(applyContentTypeParameter(handler))))
	s.registerSingleHandlers(mux)
	s.registerChainHandlers(mux)
	reflector := grpcreflect.NewStaticReflector(api.GatewayServiceName)
	mux.Handle(grpcreflect.NewHandlerV1(reflector, connect.WithCompression("gzip", nil, nil)))
	mux.Handle(grpcreflect.NewHandlerV1Alpha(reflector, connect.WithCompression("gzip", nil, nil)))
}

// applyContentTypeParameter lets the query parameter content_type replace a missing Content-Type header, for which a
// browser would first send a CORS preflight.
func applyContentTypeParameter(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		setContentType(request)
		next.ServeHTTP(writer, request)
	})
}

func setContentType(request *http.Request) {
	if request.Method == http.MethodPost && request.Header.Get("Content-Type") == "" {
		request.Header.Set("Content-Type", request.URL.Query().Get("content_type"))
	}
}

// disableProxyBuffering makes nginx forward each message of a stream at once.
func disableProxyBuffering(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("X-Accel-Buffering", "no")
		next.ServeHTTP(writer, request)
	})
}

// chargeMessage waits until the client of ctx may be sent a stream's next message, with itemCount headers or proofs.
func chargeMessage(ctx context.Context, itemCount int) error {
	return httplimit.ChargeWork(ctx, messageCost+time.Duration(itemCount)*messageItemCost)
}

func (s *Service) requireCaughtUp(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Cache-Control", "no-store")
		if s.config.Follower.GetView() == nil {
			s.WriteRefusal(writer, request,
				api.NewRefusal(api.RefusalCode_REFUSAL_CODE_NOT_CAUGHT_UP, "the gateway is catching up with shard %d", s.config.Shard))
			return
		}
		next.ServeHTTP(writer, request)
	})
}

// WriteRefusal responds to request with refusal, in the protocol of the request.
func (s *Service) WriteRefusal(writer http.ResponseWriter, request *http.Request, refusal *api.Refusal) {
	s.errors.CountRefusal(refusal.GetCode(), 1)
	if isSingleRequest(request) {
		writeSingleRefusal(writer, refusal)
		return
	}
	setContentType(request)
	_ = s.errorWriter.Write(writer, request, refusal.BuildError()) // Fails only if the client has disconnected.
}

// waitForView waits up to catchUpTimeout for a view that isSufficient accepts, and otherwise returns nil.
func (s *Service) waitForView(ctx context.Context, isSufficient func(*follower.View) bool) *follower.View {
	if view := s.config.Follower.GetView(); isSufficient(view) {
		return view
	}
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	return s.config.Follower.WaitForView(ctx, isSufficient)
}

// isCongested reports whether transactions are waiting for CPU time.
func (s *Service) isCongested() bool {
	return s.config.Follower.GetPoolStats().VerifyDelay > congestedVerifyDelay
}
