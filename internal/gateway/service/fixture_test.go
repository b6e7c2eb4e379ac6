package service

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/health"
	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/internal/core/mempool"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/gateway/follower"
	"github.com/nalora/nalora/internal/gateway/httplimit"
	"github.com/nalora/nalora/internal/gateway/pool"
	"github.com/nalora/nalora/internal/gateway/receiptstore"
	"github.com/nalora/nalora/internal/node/eventloop"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	testFee     = 2
	testTimeout = time.Minute
	// fixtureCacheBytes holds a few dozen small blocks.
	fixtureCacheBytes = 64 << 10
)

// fixture is the API of shard 0 on a real chain, loop and server. The test plays the validators.
type fixture struct {
	api.GatewayServiceClient
	t             *testing.T
	ctx           context.Context
	url           string
	httpClient    *http.Client
	network       *ledgertest.Network
	source        *ledgertest.Chain // The validators' copy of shard 0.
	service       *Service
	loop          *eventloop.Loop
	batches       chan []byte
	isCaughtUp    atomic.Bool
	health        atomic.Pointer[health.Summary] // Replaces fixtureHealth.
	appliedHeight uint64
}

// Send implements peer.Network. It keeps the batches for one member.
func (f *fixture) Send(to peer.ID, _ peer.Topic, payload []byte) {
	if to == f.network.Genesis.Shards[0].Validators[0].NodeKey {
		f.batches <- payload
	}
}

// newLaggingFixture returns a gateway that has not caught up.
func newLaggingFixture(t *testing.T, changes ...func(*ledgertest.Options)) *fixture {
	return newFixtureWithVerifiers(t, 2, changes...)
}

func newFixtureWithVerifiers(t *testing.T, verifierCount int, changes ...func(*ledgertest.Options)) *fixture {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	logger, fileSystem := slog.New(slog.DiscardHandler), vfs.NewMem()
	options := ledgertest.Options{Fee: testFee, Time: protocol.NewTimestamp(time.Now())}
	for _, change := range changes {
		change(&options)
	}
	network := ledgertest.NewNetwork(options)
	f := &fixture{
		t:       t,
		ctx:     ctx,
		network: network,
		source:  network.NewChain(t, 0),
		batches: make(chan []byte, 1024),
		loop:    eventloop.New(logger, prometheus.NewRegistry()),
	}
	receipts, err := receiptstore.Open(receiptstore.Config{FS: fileSystem, Directory: "archive"})
	require.NoError(t, err)
	blocks, err := chain.Open(chain.Config{
		FS: fileSystem, Directory: "chain", Genesis: network.Genesis, Executor: f.loop, Logger: logger,
		LoadAllocations: func() (protocol.AllocationReader, error) { return network.Allocations[0], nil },
	})
	require.NoError(t, err)
	component := follower.New(time.Now(), follower.Config{
		Chain:          blocks,
		Receipts:       receipts,
		Loop:           f.loop,
		Logger:         logger,
		Pool:           pool.Config{Network: f, Executor: f.loop, VerifierCount: verifierCount},
		IsCaughtUp:     func(time.Time) bool { return f.isCaughtUp.Load() },
		ObserveLatency: func(time.Duration) {},
	})
	f.service = New(Config{
		Genesis:         network.Genesis,
		Chain:           blocks,
		Receipts:        receipts,
		Follower:        component,
		Logger:          logger,
		Registerer:      prometheus.NewRegistry(),
		CoreCount:       2,
		TableBytes:      64 << 20,
		CacheBytes:      fixtureCacheBytes,
		GetHealth:       func() *health.Summary { return cmp.Or(f.health.Load(), &fixtureHealth) },
		FindEpochChange: func(protocol.ShardID, uint64) *protocol.EpochChange { return nil },
	})
	f.service.startedAt = options.Time.Time() // The blocks do not follow the clock.
	mux := http.NewServeMux()
	f.service.RegisterHandlers(mux)
	limiter, err := httplimit.New(httplimit.Config{
		CoreCount:     2,
		ProxyNetworks: []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")},
		WriteRefusal:  f.service.WriteRefusal,
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, limiter.Close()) })
	server := httptest.NewUnstartedServer(nil)
	server.Config, server.Listener, server.EnableHTTP2 = limiter.NewServer(mux), limiter.NewListener(server.Listener, 1024), true
	server.StartTLS()
	f.url, f.httpClient = server.URL, server.Client()
	f.GatewayServiceClient = api.NewGatewayServiceClient(f.httpClient, server.URL)
	var running sync.WaitGroup
	running.Go(func() { f.loop.Run(ctx, component) })
	t.Cleanup(func() {
		cancel()
		server.Close()
		running.Wait()
		f.service.Close()
		require.NoError(t, errors.Join(blocks.Close(), receipts.Close()))
	})
	return f
}

func newFixture(t *testing.T, changes ...func(*ledgertest.Options)) *fixture {
	return newLaggingFixture(t, changes...).catchUp()
}

func (f *fixture) catchUp() *fixture {
	f.isCaughtUp.Store(true)
	f.commitTransactions()
	return f
}

// replaceStores leaves the service no other source of the receipts so far.
func (f *fixture) replaceStores(blocks *chain.Chain, receipts *receiptstore.Store) {
	s := f.service
	s.config.Chain, s.config.Receipts, s.finder.Chain, s.finder.Receipts = blocks, receipts, blocks, receipts
	s.cache.Clear()
}

// runOnLoop returns after callback, and after the Tick that follows it.
func (f *fixture) runOnLoop(callback func(time.Time)) {
	require.NoError(f.t, f.loop.Call(f.ctx, callback))
	require.NoError(f.t, f.loop.Call(f.ctx, func(time.Time) {}))
}

// deliverBlocks finalizes the source's new blocks at the gateway. Only closing blocks and the last have a certificate.
func (f *fixture) deliverBlocks() {
	var err error
	for _, result := range f.source.Results[f.appliedHeight+1:] {
		f.appliedHeight++
		var certified *protocol.CertifiedHeader
		if result.Version.Header.IsClosing() || result.Version == f.source.State.Head() {
			certified = f.source.CertifyHeight(f.appliedHeight)
		}
		f.runOnLoop(func(now time.Time) {
			if err = f.service.config.Chain.Import(result.Block); err == nil && certified != nil {
				err = f.service.config.Chain.Finalize(now, &certified.Certificate)
			}
		})
		require.NoError(f.t, err)
	}
}

func (f *fixture) commitTransactions(transactions ...*protocol.Transaction) *ledger.Result {
	defer f.deliverBlocks()
	return f.source.AppendTransactions(transactions...)
}

// receiveBatches waits for batches with transactionCount transactions, and returns a body that consumes them.
func (f *fixture) receiveBatches(transactionCount int) (body protocol.Body) {
	for len(body.Transactions) < transactionCount {
		select {
		case payload := <-f.batches:
			var batch mempool.Batch
			require.NoError(f.t, codec.Decode(payload, &batch))
			if id := batch.ComputeID(); !slices.Contains(body.BatchIDs, id) {
				body.BatchIDs = append(body.BatchIDs, id)
				body.Transactions = append(body.Transactions, batch.Transactions...)
			}
		case <-f.ctx.Done():
			f.t.Fatalf("received %d transactions, expected %d", len(body.Transactions), transactionCount)
		}
	}
	return body
}

func (f *fixture) commitBatches(transactionCount int) {
	f.source.AppendBlock(f.receiveBatches(transactionCount))
	f.deliverBlocks()
}

// signTransfer returns a transfer between accounts of shard 0, after applying each change to its content.
func (f *fixture) signTransfer(sender int, nonce uint64, changes ...func(*protocol.TransactionContent)) *protocol.Transaction {
	content := protocol.TransactionContent{
		Network: f.network.ID, Sender: f.source.GetAccount(sender).Address, Recipient: f.source.GetAccount(7).Address,
		Amount: 10, Nonce: nonce, ValidUntil: f.source.State.Head().Header.Time.Add(time.Hour),
	}
	for _, change := range changes {
		change(&content)
	}
	return content.Sign(f.source.GetAccount(sender).Key)
}

func (f *fixture) newGrant(account ledgertest.Account, scope protocol.Scope) protocol.ReadGrant {
	return protocol.ReadGrant{
		Network:   f.network.ID,
		Address:   account.Address,
		Scope:     scope,
		ExpiresAt: protocol.NewTimestamp(time.Now()).Add(time.Hour),
	}
}

func (f *fixture) newToken(accountIndex int) []byte {
	account := f.source.GetAccount(accountIndex)
	return codec.Encode(protocol.NewReadToken(f.newGrant(account, protocol.ScopeHistory), account.Key))
}

func (f *fixture) verifyHeader(certified *protocol.CertifiedHeader) {
	require.NoError(f.t, certified.Verify(f.network.ID, &f.source.Results[certified.Header.Height-1].Version.Committee.Document))
}

// verifyReceipts returns the receipts of an encoded protocol.ReceiptProof.
func (f *fixture) verifyReceipts(encoded []byte) []protocol.Receipt {
	var proof protocol.ReceiptProof
	require.NoError(f.t, codec.Decode(encoded, &proof))
	f.verifyHeader(&proof.Header.Certified)
	require.NoError(f.t, proof.VerifyInclusion())
	return proof.Receipts
}

func (f *fixture) verifyAccount(encoded []byte, address protocol.Address) (*protocol.AccountView, *protocol.Account) {
	view := &protocol.AccountView{}
	require.NoError(f.t, codec.Decode(encoded, view))
	f.verifyHeader(&view.Header)
	account, err := view.Account.Verify(&view.Header.Header, address)
	require.NoError(f.t, err)
	return view, account
}

// elementResponse is a verified receipt, or the name of a refusal code without its prefix.
type elementResponse struct {
	receipt protocol.Receipt
	refusal string
}

type reply interface {
	GetRefusals() []*api.Refusal
	GetResults() []*api.ProvenReceipts
}

func nameRefusal(refusal *api.Refusal) string {
	return strings.TrimPrefix(refusal.GetCode().String(), "REFUSAL_CODE_")
}

func requireRefusal(t *testing.T, expected string, err error) {
	t.Helper()
	require.Equal(t, expected, nameRefusal(api.FindRefusal(err)), "error: %v", err)
}

// startCollecting makes a streaming call in the background. The result waits for its end, and checks that
// each of count elements has one response.
func startCollecting[T any, P interface {
	*T
	reply
}](f *fixture, count int, call func() (*connect.ServerStreamForClient[T], error)) (waitForResponses func() []elementResponse) {
	var messages []P
	finished := make(chan error, 1)
	go func() {
		stream, err := call()
		if err == nil {
			for stream.Receive() {
				messages = append(messages, stream.Msg())
			}
			err = errors.Join(stream.Err(), stream.Close())
		}
		finished <- err
	}()
	return func() []elementResponse {
		require.NoError(f.t, <-finished)
		responses, responseCount := make([]elementResponse, count), 0
		for _, message := range messages {
			for _, refusal := range message.GetRefusals() {
				for _, index := range refusal.GetIndexes() {
					responses[index].refusal = nameRefusal(refusal)
					responseCount++
				}
			}
			for _, result := range message.GetResults() {
				receipts := f.verifyReceipts(result.GetReceiptProof())
				for position, index := range result.GetIndexes() {
					responses[index].receipt = receipts[result.GetReceiptPositions()[position]]
					responseCount++
				}
			}
		}
		require.Equal(f.t, count, responseCount)
		require.NotContains(f.t, responses, elementResponse{})
		return responses
	}
}

func (f *fixture) submitBytes(encoded ...[]byte) (waitForResponses func() []elementResponse) {
	return startCollecting(f, len(encoded), func() (*connect.ServerStreamForClient[api.SubmitResponse], error) {
		return f.Submit(f.ctx, &api.SubmitRequest{Transactions: encoded})
	})
}

func (f *fixture) submit(transactions ...*protocol.Transaction) (waitForResponses func() []elementResponse) {
	var encoded [][]byte
	for _, transaction := range transactions {
		encoded = append(encoded, transaction.Bytes())
	}
	return f.submitBytes(encoded...)
}
