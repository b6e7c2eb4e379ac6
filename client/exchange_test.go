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
	if time.Sleep(g.getFault().exchangeDelay); g.getFault().refusesExchanges {
		return api.NewRefusal(api.RefusalCode_REFUSAL_CODE_OVERLOADED, "").BuildError()
	}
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
		} else if refusal := g.getFault().exchangeRefusal; refusal != nil {
			return refusal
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

// submitSteadily submits transferCount same-shard transfers from firstNonce on, 10 ms apart.
func submitSteadily(t *testing.T, n *mockNetwork, connected *client.Client, recorder *resultRecorder, firstNonce, transferCount uint64) {
	for index := range transferCount {
		recorder.submitTransaction(t, connected, n.signTransfer(0, firstNonce+index))
		time.Sleep(10 * time.Millisecond)
	}
}

func TestHedgedBatchesDoNotReturnToSubmit(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		connected, recorder, slow := n.newClient(client.Options{}), &resultRecorder{}, n.shards[0].gateways[0]
		submitSteadily(t, n, connected, recorder, 1, 100)
		submitCount := slow.submitCount.Load()
		// The others deliver a batch first, so its exchange is replaced. That needs a censored nonce to reach it, which some rounds miss.
		const minRoundCount, maxRoundCount = 4, 40
		var round uint64
		for ; round < minRoundCount || round < maxRoundCount && slow.exchangeCount.Load() == 1; round++ {
			nonce := 101 + 400*round
			for index := range uint64(6) {
				slow.fault.Store(&gatewayFault{censoredNonce: nonce + index, exchangeDelay: 400 * time.Millisecond})
				submitSteadily(t, n, connected, recorder, nonce+index, 1)
			}
			submitSteadily(t, n, connected, recorder, nonce+6, 394)
		}
		require.Equal(t, map[client.Status]int{client.StatusSettled: 100 + 400*int(round)}, recorder.awaitResults(t))
		require.Greater(t, slow.exchangeCount.Load(), int64(1))
		require.Equal(t, submitCount, slow.submitCount.Load())
	})
}

func TestExchangeThatWasRefusedAsOverloadedIsOpenedAgainAfterItsDelay(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		connected, recorder, gateway := n.newClient(client.Options{}), &resultRecorder{}, n.shards[0].gateways[0]
		gateway.fault.Store(&gatewayFault{refusesExchanges: true})
		submitSteadily(t, n, connected, recorder, 1, 100)
		require.LessOrEqual(t, gateway.exchangeCount.Load(), int64(5))
		gateway.fault.Store(nil)
		submitSteadily(t, n, connected, recorder, 101, 100)
		submitCount := gateway.submitCount.Load()
		submitSteadily(t, n, connected, recorder, 201, 100)
		require.Equal(t, map[client.Status]int{client.StatusSettled: 300}, recorder.awaitResults(t))
		require.Equal(t, submitCount, gateway.submitCount.Load())
	})
}

func TestProxyThatBecomesHalfDuplexLosesNoTransfer(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		connected, recorder := n.newClient(client.Options{}), &resultRecorder{}
		submitSteadily(t, n, connected, recorder, 1, 100)
		n.shards[0].setFaults(&gatewayFault{isHalfDuplex: true, exchangeRefusal: errors.New("the proxy restarts")})
		submitSteadily(t, n, connected, recorder, 101, 100)
		require.Equal(t, map[client.Status]int{client.StatusSettled: 200}, recorder.awaitResults(t))
		require.Less(t, recorder.maxLatency, 10*time.Second)
	})
}

func TestRefusalThatEndsAnExchangeLeavesItsPooledTransfersUnknown(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		connected, recorder, pooled := n.newClient(client.Options{}), &resultRecorder{}, &resultRecorder{}
		submitSteadily(t, n, connected, recorder, 1, 100)
		recorder.awaitResults(t)
		n.shards[0].stallFor(time.Minute)
		submitSteadily(t, n, connected, pooled, 101, 6)
		refusal := api.NewRefusal(api.RefusalCode_REFUSAL_CODE_OVERLOADED, "")
		n.shards[0].setFaults(&gatewayFault{refusal: refusal, exchangeRefusal: refusal.BuildError()})
		submitSteadily(t, n, connected, recorder, 107, 100)
		connected.Close()
		require.Equal(t, map[client.Status]int{client.StatusUnknown: 6}, pooled.awaitResults(t))
	})
}
