package client_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/internal/testnet/clienttest"
	"github.com/nalora/nalora/protocol"
)

const (
	blockInterval     = 50 * time.Millisecond
	idleBlockInterval = time.Second
	gatewaysPerShard  = 3
	initialBalance    = 1_000_000
)

// receiptLocation is a receipt with its position in the chain.
type receiptLocation struct {
	*protocol.Receipt
	height, index uint64
}

// mockShard produces blocks from a pool. The lock of Shard guards its maps and its pool.
type mockShard struct {
	*clienttest.Shard
	isStalled  atomic.Bool
	producedAt time.Time // Of the newest block, whose own time can be ahead.
	pool       []*protocol.Transaction
	entries    map[protocol.Address][]receiptLocation
	byID       map[protocol.Hash]receiptLocation // The sender's receipt, or a cross-shard credit.
	byNonce    map[nonceKey]receiptLocation
	byKey      map[accountKey]receiptLocation
	gateways   []*mockGateway
}

type nonceKey struct {
	sender protocol.Address
	nonce  uint64
}

func (s *mockShard) produceBlock(peers []*mockShard) {
	s.Update(func(chain *ledgertest.Chain) {
		head, count := chain.State.Head(), min(len(s.pool), protocol.MaxBlockTransfers)
		body := protocol.Body{Transactions: s.pool[:count]}
		for _, peer := range peers {
			channel, peerHead := head.Channels[peer.Chain.Shard], peer.Chain.State.Head()
			if peer != s &&
				(peerHead.Channels[chain.Shard].Outbox.Size > channel.Inbox.Size || peerHead.Committee.Document.Epoch > channel.PeerEpoch) {
				body.Slices = append(body.Slices,
					peer.Chain.BuildSlice(chain.Shard, channel.PeerEpoch, channel.Inbox.Size, protocol.MaxBlockCredits))
			}
		}
		s.pool = s.pool[count:]
		if count+len(body.Slices) == 0 && max(time.Since(head.Header.Time.Time()), time.Since(s.producedAt)) < idleBlockInterval &&
			protocol.NewTimestamp(time.Now()) < head.Committee.Document.EndsAt {
			return
		}
		s.producedAt = time.Now()
		result := chain.AppendBlockAt(max(protocol.NewTimestamp(time.Now()), head.Header.Time+1), body)
		for index := range result.Receipts {
			location := receiptLocation{&result.Receipts[index], result.Version.Header.Height, uint64(index)}
			s.entries[location.Account] = append(s.entries[location.Account], location)
			if location.UsesNonce() {
				s.byID[location.TransactionID] = location
				s.byNonce[nonceKey{location.Account, location.Nonce}] = location
				if !location.PaymentKey.IsZero() {
					s.byKey[accountKey{location.Account, location.PaymentKey}] = location
				}
			} else if location.Kind == protocol.ReceiptCredit && location.Counterparty.Shard != chain.Shard {
				s.byID[location.TransactionID] = location
			}
		}
	})
}

// mockNetwork is two shards with real HTTP/2 servers on in-memory connections, in a synctest bubble.
type mockNetwork struct {
	*ledgertest.Network
	t      *testing.T
	shards []*mockShard
	config *client.Network
}

type pipeListener struct {
	conns  chan net.Conn
	closed chan struct{}
}

func (l *pipeListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *pipeListener) Close() error   { close(l.closed); return nil }
func (l *pipeListener) Addr() net.Addr { return &net.UnixAddr{Name: "pipe"} }

func runOnNetwork(t *testing.T, options ledgertest.Options, test func(*testing.T, *mockNetwork)) {
	synctest.Test(t, func(t *testing.T) {
		n := &mockNetwork{Network: ledgertest.NewNetwork(options), t: t}
		var gateways []client.Gateway
		for id, shard := range clienttest.NewShards(t, n.Network) {
			n.shards = append(n.shards, &mockShard{
				Shard: shard, producedAt: time.Now(), entries: map[protocol.Address][]receiptLocation{},
				byID: map[protocol.Hash]receiptLocation{}, byNonce: map[nonceKey]receiptLocation{},
				byKey: map[accountKey]receiptLocation{},
			})
			for index := range gatewaysPerShard {
				gateway := n.startGateway(n.shards[id], fmt.Sprintf("gateway-%d-%d.test", id, index))
				gateways = append(gateways, client.Gateway{
					Shard:    protocol.ShardID(id),
					URL:      "http://" + gateway.name,
					Operator: gateway.name,
				})
			}
		}
		var err error
		n.config, err = client.NewNetwork(n.Genesis, gateways)
		require.NoError(t, err)
		go n.produceBlocks()
		test(t, n)
	})
}

func (n *mockNetwork) startGateway(shard *mockShard, name string) *mockGateway {
	gateway := &mockGateway{network: n, shard: shard, name: name, listener: &pipeListener{make(chan net.Conn), make(chan struct{})}}
	shard.gateways = append(shard.gateways, gateway)
	gateway.server = &http.Server{
		Handler:   gateway.newHandler(),
		Protocols: new(http.Protocols),
		HTTP2:     &http.HTTP2Config{MaxConcurrentStreams: 1000},
	}
	gateway.server.Protocols.SetHTTP1(true)
	gateway.server.Protocols.SetUnencryptedHTTP2(true)
	go func() { _ = gateway.server.Serve(gateway.listener) }()
	n.t.Cleanup(func() {
		_ = gateway.server.Close()
		time.Sleep(time.Minute) // Lets catch-ups time out, so that the bubble can end.
	})
	return gateway
}

func (n *mockNetwork) produceBlocks() {
	for {
		select {
		case <-n.t.Context().Done():
			return
		case <-time.After(blockInterval):
		}
		for _, shard := range n.shards {
			if !shard.isStalled.Load() {
				shard.produceBlock(n.shards)
			}
		}
	}
}

func (n *mockNetwork) dialGateway(ctx context.Context, target client.Gateway, _ string) (net.Conn, error) {
	for _, gateway := range n.shards[target.Shard].gateways {
		if "http://"+gateway.name == target.URL {
			near, far := net.Pipe()
			select {
			case gateway.listener.conns <- far:
				return near, nil
			case <-gateway.listener.closed:
			case <-ctx.Done():
			}
		}
	}
	return nil, errors.New("connection refused")
}

func (n *mockNetwork) newClient(options client.Options) *client.Client {
	options.DialGateway = n.dialGateway
	connected, err := client.New(n.config, options)
	require.NoError(n.t, err)
	n.t.Cleanup(connected.Close)
	return connected
}

func openAccount(connected *client.Client, account ledgertest.Account) *client.Account {
	return connected.OpenAccount(client.AccountConfig{Address: account.Address, Signer: client.NewKeySigner(account.Key)})
}

// signTransfer pays 1 from account 1 of shard 0 to account 2 of destination.
func (n *mockNetwork) signTransfer(destination protocol.ShardID, nonce uint64) *protocol.Transaction {
	return n.SignTransfer(n.GetAccount(0, 1), n.GetAccount(destination, 2).Address,
		1, nonce, protocol.NewTimestamp(time.Now().Add(2*time.Hour)))
}

// resultRecorder collects the callbacks of many submissions.
type resultRecorder struct {
	pending      sync.WaitGroup
	mutex        sync.Mutex
	statusCounts map[client.Status]int
	debitedCount int
	maxLatency   time.Duration
}

func (r *resultRecorder) submitTransaction(t *testing.T, connected *client.Client, transaction *protocol.Transaction) {
	submittedAt := time.Now()
	r.pending.Add(1)
	require.NoError(t, connected.Submit(t.Context(), client.Submission{
		Transaction: transaction,
		OnDebited: func(client.Result) {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			r.debitedCount++
		},
		OnResult: func(result client.Result) {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			if r.statusCounts == nil {
				r.statusCounts = map[client.Status]int{}
			}
			r.statusCounts[result.Status]++
			r.maxLatency = max(r.maxLatency, time.Since(submittedAt))
			r.pending.Done()
		},
	}))
}

// awaitResults fails the test instead of running for ever if a result is missing.
func (r *resultRecorder) awaitResults(t *testing.T) map[client.Status]int {
	done := make(chan struct{})
	go func() { r.pending.Wait(); close(done) }()
	select {
	case <-done:
	case <-time.After(5 * time.Minute):
		require.Fail(t, "results are missing after 5 minutes")
	}
	return r.statusCounts
}

// GetAccount and DeriveKey take the lock, because they write the key table that block production reads.
func (n *mockNetwork) GetAccount(shard protocol.ShardID, index int) (account ledgertest.Account) {
	n.shards[0].gateways[0].runLocked(n.t.Context(), func() { account = n.Network.GetAccount(shard, index) })
	return account
}

func (n *mockNetwork) DeriveKey(name string) (key *protocol.PrivateKey) {
	n.shards[0].gateways[0].runLocked(n.t.Context(), func() { key = n.Network.DeriveKey(name) })
	return key
}
