package client_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/internal/sdk/failover"
	"github.com/nalora/nalora/protocol"
)

// Exchange serves each request as Submit or WatchCredits does, with the faults at its arrival.
func (g *mockGateway) Exchange(ctx context.Context, stream *connect.BidiStream[api.ExchangeRequest, api.SubmitResponse]) error {
	g.exchangeCount.Add(1)
	var requests sync.WaitGroup
	defer requests.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sendSlot := make(chan struct{}, 1) // A wait for a mutex would stop the virtual clock.
	send := func(firstIndex uint32, response *api.SubmitResponse) error {
		for _, indexes := range listIndexes(response) {
			for position := range indexes {
				indexes[position] += firstIndex
			}
		}
		sendSlot <- struct{}{}
		defer func() { <-sendSlot }()
		return stream.Send(response)
	}
	requests.Go(func() {
		for delay := time.Duration(0); failover.Sleep(ctx, delay); delay = api.HeartbeatInterval {
			if !g.getFault().isPaused {
				_ = send(0, &api.SubmitResponse{})
			}
		}
	})
	for nextIndex := uint32(0); ; {
		request, err := stream.Receive()
		if err != nil {
			return err
		} else if g.getFault().submitBody != nil {
			return errors.New("the response is malformed")
		}
		firstIndex := nextIndex
		if nextIndex += uint32(len(request.GetTransactions()) + len(request.GetCredits())); g.getFault().isPaused {
			continue
		}
		requests.Go(func() {
			if len(request.GetCredits()) > 0 {
				_ = g.watchCredits(ctx, request.GetCredits(), func(refusals []*api.Refusal, results []*api.ProvenReceipts) error {
					return send(firstIndex, &api.SubmitResponse{Refusals: refusals, Results: results})
				})
				return
			}
			submission := &api.SubmitRequest{Transactions: request.GetTransactions(), SkipArchive: request.GetSkipArchive()}
			_ = g.serveSubmission(ctx, submission, func(response *api.SubmitResponse) error { return send(firstIndex, response) })
		})
	}
}

func listIndexes(response *api.SubmitResponse) (lists [][]uint32) {
	for _, refusal := range response.GetRefusals() {
		lists = append(lists, refusal.GetIndexes())
	}
	for _, result := range response.GetResults() {
		lists = append(lists, result.GetIndexes())
	}
	return lists
}

func paySteadily(t *testing.T, n *mockNetwork, transferCount int) {
	connected, recorder := n.newClient(client.Options{}), &resultRecorder{}
	for index := range uint64(transferCount) {
		recorder.submitTransaction(t, connected, n.signTransfer(protocol.ShardID(index%2), index+1))
		time.Sleep(10 * time.Millisecond)
	}
	require.Equal(t, map[client.Status]int{client.StatusSettled: transferCount}, recorder.awaitResults(t))
	require.LessOrEqual(t, recorder.maxLatency, 4*blockInterval)
}

func TestFirmKeepsOneStreamPerGatewayWhileItPays(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		paySteadily(t, n, 600)
		for _, gateway := range n.listMockGateways() {
			require.EqualValues(t, 1, gateway.exchangeCount.Load(), gateway.name)
			require.Less(t, gateway.requestCount.Load(), int64(8), gateway.name)
			require.Greater(t, gateway.streamCount.Load(), int64(30), gateway.name)
		}
		require.Zero(t, <-n.countOpenRequestsAfter(maxIdleExchangeAge))
	})
}

const maxIdleExchangeAge = 4 * time.Second

func TestHalfDuplexProxyDelaysNoTransfer(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		for _, shard := range n.shards {
			shard.setFaults(&gatewayFault{isHalfDuplex: true})
		}
		paySteadily(t, n, 200)
	})
}
