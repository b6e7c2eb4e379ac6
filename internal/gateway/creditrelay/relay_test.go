package creditrelay_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/api/single"
	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/internal/gateway/creditrelay"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const transferCount = 8

// fixture holds transfers from shard 0 that shard 1 has credited.
type fixture struct {
	network     *ledgertest.Network
	destination *ledgertest.Chain
	debits      []protocol.Receipt
	proofs      map[protocol.Hash][]byte // Of the credits.
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{network: ledgertest.NewNetwork(ledgertest.Options{}), proofs: map[protocol.Hash][]byte{}}
	source := f.network.NewChain(t, 0)
	f.destination = f.network.NewChain(t, 1)
	var transactions []*protocol.Transaction
	for nonce := range uint64(transferCount) {
		transactions = append(transactions, f.network.SignTransfer(f.network.GetAccount(0, 1), f.network.GetAccount(1, 2).Address,
			1, nonce+1, source.State.Head().Header.Time.Add(protocol.MaxValidity)))
	}
	f.debits = source.AppendTransactions(transactions...).Receipts[:transferCount]
	credited := f.destination.AppendBlockAt(source.State.Head().Header.Time+1,
		protocol.Body{Slices: []protocol.Slice{source.BuildSlice(1, 0, 0, transferCount)}})
	for index, credit := range credited.Receipts {
		f.proofs[credit.TransactionID] = codec.Encode(f.destination.ProveReceipts(credited.Version.Header.Height, uint64(index)))
	}
	return f
}

// serveCredits starts a gateway of shard 1. alterProof may return nil, after which the gateway sends nothing more.
func (f *fixture) serveCredits(t *testing.T, requestCount *atomic.Int64, alterProof func([]byte) []byte) client.Gateway {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		requestCount.Add(1)
		var content single.CreditsRequest
		body, _ := io.ReadAll(request.Body)
		assert.NoError(t, codec.Decode(body, &content))
		for index, query := range content.Queries {
			proof := alterProof(f.proofs[query.TransactionID])
			if proof == nil {
				<-request.Context().Done()
				return
			}
			_ = single.WriteMessage(writer, &single.Message{Index: uint64(index), Receipt: proof})
		}
	}))
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(server.Close)
	return client.Gateway{Shard: 1, URL: server.URL}
}

func (f *fixture) newRelay(t *testing.T, gateways ...client.Gateway) *creditrelay.Relay {
	return creditrelay.New(t.Context(), creditrelay.Config{
		Network: f.network.ID, Gateways: gateways,
		Dial: func(ctx context.Context, _ protocol.ShardID, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		},
		GetDocument: func(protocol.ShardID) *protocol.StakeDocument { return &f.destination.State.Head().Committee.Document },
	})
}

func (f *fixture) requireCredits(t *testing.T, relay *creditrelay.Relay) {
	var phones sync.WaitGroup
	for _, debit := range f.debits {
		phones.Go(func() {
			proof, err := relay.FetchCredit(t.Context(), &debit)
			assert.NoError(t, err)
			assert.Equal(t, f.proofs[debit.TransactionID], proof)
		})
	}
	phones.Wait()
}

func TestRelayLeavesAFaultyGateway(t *testing.T) {
	f := newFixture(t)
	for name, alterProof := range map[string]func([]byte) []byte{
		"silent":    func([]byte) []byte { return nil },
		"malformed": func(proof []byte) []byte { return proof[1:] },
		"forged certificate": func(encoded []byte) []byte {
			var proof protocol.ReceiptProof
			assert.NoError(t, codec.Decode(encoded, &proof))
			proof.Header.Certified.Header.Time++
			return codec.Encode(&proof)
		},
	} {
		t.Run(name, func(t *testing.T) {
			var honestCount, faultyCount atomic.Int64
			honest := f.serveCredits(t, &honestCount, func(proof []byte) []byte { return proof })
			faulty := f.serveCredits(t, &faultyCount, alterProof)
			for faultyCount.Load() == 0 { // A relay starts at a random gateway.
				relay := f.newRelay(t, honest, faulty)
				f.requireCredits(t, relay)
				countAfterFailover := faultyCount.Load()
				f.requireCredits(t, relay)
				require.Equal(t, countAfterFailover, faultyCount.Load())
			}
		})
	}
}

func TestRelayWithoutAGatewayOfTheDestinationFailsAtOnce(t *testing.T) {
	f := newFixture(t)
	_, err := f.newRelay(t).FetchCredit(t.Context(), &f.debits[0])
	require.ErrorIs(t, err, creditrelay.ErrUnavailable)
}

func TestQueriesBeyondTheOpenRequestsShareOne(t *testing.T) {
	const queryCount, maxOpenRequests = 200, 8
	f, isCredited := newFixture(t), make(chan struct{})
	var requestCount atomic.Int64
	relay := f.newRelay(t, f.serveCredits(t, &requestCount, func(proof []byte) []byte {
		<-isCredited
		return proof
	}))
	var phones sync.WaitGroup
	for index := range queryCount {
		phones.Go(func() {
			_, err := relay.FetchCredit(t.Context(), &f.debits[0])
			assert.NoError(t, err)
		})
		if index < maxOpenRequests {
			require.Eventually(t, func() bool { return requestCount.Load() > int64(index) }, time.Minute, time.Millisecond)
		}
	}
	time.Sleep(50 * time.Millisecond)
	assert.EqualValues(t, maxOpenRequests, requestCount.Load())
	close(isCredited)
	phones.Wait()
}
