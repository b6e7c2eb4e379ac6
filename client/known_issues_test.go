//go:build external

package client_test

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/cli/wallet/proxy"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/internal/testnet/knownissue"
	"github.com/nalora/nalora/protocol"
)

// restartingSigner fails while isDown is set.
type restartingSigner struct {
	client.Signer
	isDown atomic.Bool
}

func (s *restartingSigner) Sign(ctx context.Context, message []byte) (protocol.Signature, error) {
	if s.isDown.Load() {
		return protocol.Signature{}, syscall.ECONNREFUSED
	}
	return s.Signer.Sign(ctx, message)
}

func TestKnownIssueFeedEndsWhileSignerRestarts(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		owner := n.GetAccount(0, 2)
		signer := &restartingSigner{Signer: client.NewKeySigner(owner.Key)}
		account := n.newClient(client.Options{}).OpenAccount(client.AccountConfig{Address: owner.Address, Signer: signer})
		time.AfterFunc(11*time.Minute, func() { // The next stream needs a new token.
			signer.isDown.Store(true)
			n.shards[0].stallFor(30 * time.Second)
			time.AfterFunc(30*time.Second, func() { signer.isDown.Store(false) })
		})
		ctx, cancel := context.WithTimeout(t.Context(), 13*time.Minute)
		defer cancel()
		assert.ErrorIs(knownissue.ExpectFailure(t), account.FollowEntries(ctx, 0, func(*protocol.Receipt) error { return nil }),
			context.DeadlineExceeded)
	})
}

func TestKnownIssueFaultyGatewayDelaysPhone(t *testing.T) {
	runWithPhone(t, func(t *testing.T, n *mockNetwork, wallet *phone) {
		const stall = 5500 * time.Millisecond
		n.shards[0].setFaults(&gatewayFault{reportInterval: time.Second, isWithholding: true})
		n.shards[0].stallFor(stall)
		time.AfterFunc(stall, n.shards[0].repairIdleGateways)
		_, cost := wallet.settlePayment(0)
		assert.Less(knownissue.ExpectFailure(t), cost.duration-stall, 3*time.Second)
	})
}

func TestKnownIssueRetiredUnionSignsGatewayList(t *testing.T) {
	runOnNetwork(t, shortEpochs, func(t *testing.T, n *mockNetwork) {
		successor := protocol.Union{Threshold: 1, Keys: []protocol.PublicKey{n.DeriveKey("next union").PublicKey()}}
		n.shards[0].Update(func(chain *ledgertest.Chain) {
			resolution := protocol.NewResolutionOperation(chain.ApproveResolution(protocol.ResolutionContent{Union: &successor}))
			require.Zero(t, chain.AppendTransactions(chain.SignOperation(chain.GetAccount(3), resolution)).Receipts[0].Reason)
		})
		time.Sleep(sleepDuration)
		n.publishList(n.signList(nil, n.addGateways("retired"), nil))
		connected := n.newClient(client.Options{})
		_, err := openAccount(connected, n.GetAccount(0, 1)).GetBalance(t.Context())
		require.NoError(t, err)
		time.Sleep(10 * time.Second)
		assert.Equal(knownissue.ExpectFailure(t), n.config.Gateways, connected.ListGateways())
	})
}

func TestKnownIssueAbortedStatementEndsCleanly(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		account := n.openHost()
		payEachSecond(t, n, account, 600)
		n.shards[0].setFaults(&gatewayFault{entryDelay: time.Millisecond})
		listener := &pipeListener{make(chan net.Conn), make(chan struct{})}
		server := &http.Server{Handler: proxy.NewHandler(proxy.Config{Account: account, Token: "token", Timeout: time.Minute})}
		go func() { _ = server.Serve(listener) }()
		defer server.Close()
		near, far := net.Pipe()
		listener.conns <- far
		_, err := io.WriteString(near, "GET /v1/statement HTTP/1.0\r\nAuthorization: Bearer token\r\n\r\n")
		require.NoError(t, err)
		response, err := http.ReadResponse(bufio.NewReader(near), nil)
		require.NoError(t, err)
		defer response.Body.Close()
		require.Equal(t, http.StatusOK, response.StatusCode)
		for _, gateway := range n.shards[0].gateways {
			require.NoError(t, gateway.server.Close())
		}
		body, err := io.ReadAll(response.Body)
		require.False(t, json.Valid(body), "the statement must be incomplete")
		assert.Error(knownissue.ExpectFailure(t), err)
	})
}
