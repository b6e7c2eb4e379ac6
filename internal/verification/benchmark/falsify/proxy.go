// Package falsify turns an honest gateway of a test network into a Byzantine one. Its proxy relays the API
// unchanged until a FaultFalsify begins, and then falsifies balances, receipts, chains and witness responses.
package falsify

import (
	"context"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/api/single"
	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/verification/benchmark"
	"github.com/nalora/nalora/internal/verification/benchmark/load"
	"github.com/nalora/nalora/internal/verification/benchmark/record"
	"github.com/nalora/nalora/protocol"
)

const (
	// modePeriod is how long one connection gets one mode: long enough for a wallet to follow a fork to its end.
	modePeriod        = 2 * time.Second
	readHeaderTimeout = 10 * time.Second
	truthful          = benchmark.FalsifyMode("")
)

// Config describes one Byzantine gateway.
type Config struct {
	load.Environment
	Gateway client.Gateway // The honest gateway behind the proxy.
	Faults  []*benchmark.Fault
	// ListConsensusKeys returns the private keys of a shard's validators, past and present.
	ListConsensusKeys func(shard protocol.ShardID) []*protocol.PrivateKey
}

// Proxy serves a gateway's API.
type Proxy struct {
	Config
	server          http.Server
	upstream        api.GatewayServiceClient
	forger          *forger
	clock           atomic.Pointer[record.Clock]
	connectionCount atomic.Int64

	mutex           sync.Mutex
	falsifiedCounts map[benchmark.FalsifyMode]int64
	oldestViews     map[protocol.Address][]byte // The first true response for each account.
	recentViews     [2]*protocol.AccountView    // The newest true responses for two different accounts.
}

type connectionIndexKey struct{}

// Serve starts a proxy on listener. It is truthful until Begin.
func Serve(listener net.Listener, config Config) *Proxy {
	p := &Proxy{
		Config: config, falsifiedCounts: map[benchmark.FalsifyMode]int64{}, oldestViews: map[protocol.Address][]byte{},
		upstream: api.NewGatewayServiceClient(config.GetDirectClient(), config.Gateway.URL,
			connect.WithAcceptCompression("gzip", nil, nil)),
	}
	p.forger = &forger{Config: &p.Config}
	target, _ := url.Parse(config.Gateway.URL) // The test network generated it.
	relay := httputil.NewSingleHostReverseProxy(target)
	relay.Transport = config.GetDirectClient().Transport
	relay.FlushInterval = -1
	relay.ErrorLog = log.New(io.Discard, "", 0)
	routes := http.NewServeMux()
	routes.Handle("/", relay)
	routes.Handle(api.GatewayServiceGetAccountProcedure,
		connect.NewUnaryHandlerSimple(api.GatewayServiceGetAccountProcedure, p.serveAccount))
	routes.Handle(api.GatewayServiceSubmitProcedure, connect.NewServerStreamHandlerSimple(api.GatewayServiceSubmitProcedure, p.serveSubmit))
	routes.Handle(api.GatewayServiceWatchCreditsProcedure,
		connect.NewServerStreamHandlerSimple(api.GatewayServiceWatchCreditsProcedure, p.serveCredits))
	routes.Handle(api.GatewayServiceExchangeProcedure, connect.NewBidiStreamHandler(api.GatewayServiceExchangeProcedure, p.serveExchange))
	routes.Handle("POST "+single.TransferPath, p.newSingleHandler(relay))
	routes.Handle("POST "+single.CreditsPath, p.newSingleHandler(relay))
	routes.Handle("GET /v1/networks/{network}/shards/{shard}/chain/{mode}/{first}/{last}", p.newDocumentHandler(relay, p.falsifyChain))
	routes.Handle("GET /v1/networks/{network}/shards/{shard}/closing/{last}", p.newDocumentHandler(relay, p.falsifyClosingHash))
	p.server = http.Server{
		Handler: routes, ReadHeaderTimeout: readHeaderTimeout, Protocols: new(http.Protocols), ErrorLog: relay.ErrorLog,
		ConnContext: func(ctx context.Context, _ net.Conn) context.Context {
			return context.WithValue(ctx, connectionIndexKey{}, p.connectionCount.Add(1))
		},
	}
	p.server.Protocols.SetHTTP1(true)
	p.server.Protocols.SetUnencryptedHTTP2(true)
	p.server.Protocols.SetHTTP2(true)
	go func() { _ = p.server.Serve(listener) }() // It returns at Close.
	return p
}

// Begin gives the proxy the start time, and collects the responses that it will replay when they are stale.
func (p *Proxy) Begin(ctx context.Context, clock record.Clock) {
	p.clock.Store(&clock)
	if clock.WaitUntil(ctx, 0) {
		p.collectOldestViews(ctx)
	}
}

// Close stops the proxy, and adds the number of its false responses to falsifiedCounts.
func (p *Proxy) Close(falsifiedCounts map[benchmark.FalsifyMode]int64) {
	_ = p.server.Close() // Only the listener can fail to close.
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for mode, count := range p.falsifiedCounts {
		falsifiedCounts[mode] += count
	}
}

// chooseMode returns the mode for a request now. Modes rotate over connections and over time.
func (p *Proxy) chooseMode(ctx context.Context) benchmark.FalsifyMode {
	clock := p.clock.Load()
	if clock == nil {
		return truthful
	}
	offset := time.Since(clock.Start)
	connectionIndex, _ := ctx.Value(connectionIndexKey{}).(int64)
	for _, fault := range p.Faults {
		if fault.IsActive(offset) {
			return fault.Modes[(connectionIndex+int64(offset/modePeriod))%int64(len(fault.Modes))]
		}
	}
	return truthful
}

func (p *Proxy) countFalsified(mode benchmark.FalsifyMode) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.falsifiedCounts[mode]++
}

// withholdResponse returns when the client gives up.
func (p *Proxy) withholdResponse(ctx context.Context) error {
	p.countFalsified(benchmark.FalsifyWithheld)
	<-ctx.Done()
	return ctx.Err()
}
