package client_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

func executeTransaction(t *testing.T, connected *client.Client, transaction *protocol.Transaction) client.Result {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	result, err := connected.Execute(ctx, client.Submission{Transaction: transaction})
	require.Equal(t, result.Status.IsFinal(), err == nil, "%s: %v", result.Status, err)
	require.Equal(t, transaction.ID, result.ID)
	return result
}

func requireRefusal(t *testing.T, err error, code api.RefusalCode) {
	refusal, isRefusal := errors.AsType[*client.RefusalError](err)
	require.True(t, isRefusal, "%v", err)
	require.Equal(t, code, refusal.Code)
}

func TestEachFinalResult(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{Fee: 2}, func(t *testing.T, n *mockNetwork) {
		connected := n.newClient(client.Options{})
		local, remote := n.signTransfer(0, 1), n.signTransfer(1, 2)
		first := executeTransaction(t, connected, local)
		require.Equal(t, client.StatusSettled, first.Status)
		require.Equal(t, first, executeTransaction(t, connected, local), "a retry returns the first result")

		result := executeTransaction(t, connected, remote)
		require.Equal(t, client.StatusSettled, result.Status)
		require.Equal(t, []protocol.Address{remote.Sender, remote.Recipient}, []protocol.Address{
			result.Receipt.Account, result.Credit.Account,
		})

		result = executeTransaction(t, connected, n.signTransfer(1, 1))
		require.Equal(t, client.StatusNotExecuted, result.Status)
		require.Equal(t, local.ID, result.Receipt.TransactionID)

		account := openAccount(connected, n.GetAccount(0, 1))
		result, err := account.Pay(t.Context(), client.Payment{Recipient: remote.Recipient, Amount: initialBalance})
		require.NoError(t, err)
		require.Equal(t, client.StatusRejected, result.Status)
		require.EqualValues(t, protocol.KeyedNonceBase+1, result.Nonce)

		result, err = account.CancelNonce(t.Context(), 3)
		require.NoError(t, err)
		require.Equal(t, client.StatusNotExecuted, result.Status)

		balance, err := account.GetBalance(t.Context())
		require.NoError(t, err)
		require.EqualValues(t, initialBalance-2-4*2, balance.Account.Balance)
	})
}

func TestInvalidTransactionsEndAsRefused(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		connected, content := n.newClient(client.Options{}), n.signTransfer(0, 1).TransactionContent
		result := executeTransaction(t, connected, content.AttachSignature(protocol.Signature{}))
		require.Equal(t, client.StatusRefused, result.Status)
		requireRefusal(t, result.Err, api.RefusalCode_REFUSAL_CODE_INVALID_SIGNATURE)

		require.NoError(t, n.shards[0].gateways[0].server.Close())
		result = executeTransaction(t, connected, n.SignTransfer(n.GetAccount(0, 1000), content.Recipient, 1, 1, content.ValidUntil))
		require.Equal(t, client.StatusRefused, result.Status)
		requireRefusal(t, result.Err, api.RefusalCode_REFUSAL_CODE_UNKNOWN_SENDER)

		content.Amount = 0
		require.ErrorIs(t, executeTransaction(t, connected, content.Sign(n.GetAccount(0, 1).Key)).Err, protocol.ErrInvalidAmount)
	})
}

func TestExpiredTransferWhoseNonceIsThenUsedIsNotExecuted(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		connected, replacement := n.newClient(client.Options{}), n.signTransfer(0, 1)
		expired := n.SignTransfer(n.GetAccount(0, 1), replacement.Recipient, replacement.Amount+1, 1, protocol.NewTimestamp(time.Now()))
		time.Sleep(2 * idleBlockInterval)
		require.Equal(t, client.StatusRefused, executeTransaction(t, connected, expired).Status)
		require.Equal(t, client.StatusSettled, executeTransaction(t, connected, replacement).Status)
		result := executeTransaction(t, connected, expired)
		require.Equal(t, client.StatusNotExecuted, result.Status)
		require.Equal(t, replacement.ID, result.Receipt.TransactionID)
	})
}

func TestExpiryIsReportedWhileOneGatewayAlwaysDefers(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		n.shards[0].gateways[0].fault.Store(&gatewayFault{refusal: api.NewRefusal(api.RefusalCode_REFUSAL_CODE_SENDER_LIMIT, "")})
		account := openAccount(n.newClient(client.Options{}), n.GetAccount(0, 1))
		payment := client.Payment{Recipient: n.GetAccount(0, 2).Address, Amount: 1, ValidUntil: time.Now()}
		time.Sleep(2 * idleBlockInterval)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		result, _ := account.Pay(ctx, payment)
		require.Equal(t, client.StatusRefused, result.Status)
		require.NoError(t, ctx.Err())
	})
}

func TestConcurrentRetriesAndConflictsEachGetAResult(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		connected, recorder := n.newClient(client.Options{}), &resultRecorder{}
		for nonce := range uint64(50) {
			for _, destination := range []protocol.ShardID{1, 1, 0} {
				recorder.submitTransaction(t, connected, n.signTransfer(destination, nonce+1))
			}
		}
		counts := recorder.awaitResults(t)
		require.Equal(t, 150, counts[client.StatusSettled]+counts[client.StatusNotExecuted])
		balance, err := openAccount(connected, n.GetAccount(0, 1)).GetBalance(t.Context())
		require.NoError(t, err)
		require.EqualValues(t, initialBalance-50, balance.Account.Balance)
	})
}

func alterReceipts(alter func(*protocol.ReceiptProof)) func(*api.ProvenReceipts) {
	return func(proven *api.ProvenReceipts) {
		var proof protocol.ReceiptProof
		_ = codec.Decode(proven.GetReceiptProof(), &proof)
		alter(&proof)
		proven.ReceiptProof = codec.Encode(&proof)
	}
}

func TestTransfersSettleWhileTwoOfThreeGatewaysFail(t *testing.T) {
	for name, fault := range map[string]*gatewayFault{
		"dead":           nil,
		"paused":         {isPaused: true},
		"withholding":    {isWithholding: true},
		"overloaded":     {refusal: api.NewRefusal(api.RefusalCode_REFUSAL_CODE_OVERLOADED, "")},
		"endless delay":  {refusal: &api.Refusal{Code: api.RefusalCode_REFUSAL_CODE_OVERLOADED, RetryAfterMs: 1 << 31}},
		"false limit":    {refusal: api.NewRefusal(api.RefusalCode_REFUSAL_CODE_SENDER_LIMIT, "")},
		"false refusal":  {refusal: api.NewRefusal(api.RefusalCode_REFUSAL_CODE_INVALID_SIGNATURE, "")},
		"malformed":      {alterProof: func(proven *api.ProvenReceipts) { proven.ReceiptProof = proven.GetReceiptProof()[1:] }},
		"bad positions":  {alterProof: func(proven *api.ProvenReceipts) { proven.ReceiptPositions[0] = 1 << 30 }},
		"huge positions": {alterProof: func(proven *api.ProvenReceipts) { proven.ReceiptPositions[0] = 1 << 31 }},
		"huge indexes":   {alterProof: func(proven *api.ProvenReceipts) { proven.Indexes[0] = 1 << 31 }},
		"other receipts": {alterProof: func(proven *api.ProvenReceipts) { slices.Reverse(proven.GetIndexes()) }},
		"altered": {
			alterProof: alterReceipts(func(proof *protocol.ReceiptProof) { proof.Receipts[0].Kind = protocol.ReceiptRejected }),
		},
	} {
		t.Run(name, func(t *testing.T) {
			runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
				for _, shard := range n.shards {
					for _, gateway := range shard.gateways[1:] {
						gateway.fault.Store(fault)
						if fault == nil {
							require.NoError(t, gateway.server.Close())
						}
					}
				}
				connected, recorder := n.newClient(client.Options{}), &resultRecorder{}
				for index := range uint64(200) {
					recorder.submitTransaction(t, connected, n.signTransfer(protocol.ShardID(index%2), index+1))
					time.Sleep(time.Duration(index%4/3) * 100 * time.Millisecond)
				}
				require.Equal(t, map[client.Status]int{client.StatusSettled: 200}, recorder.awaitResults(t))
				require.Equal(t, 100, recorder.debitedCount)
				require.Less(t, recorder.maxLatency, 5*time.Second)
			})
		})
	}
}

func TestPausedGatewayDelaysTransfersByUnderASecond(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		connected, recorder := n.newClient(client.Options{}), &resultRecorder{}
		for index := range uint64(400) {
			if index == 100 {
				n.shards[0].gateways[0].fault.Store(&gatewayFault{isPaused: true})
			}
			recorder.submitTransaction(t, connected, n.signTransfer(0, index+1))
			time.Sleep(20 * time.Millisecond)
		}
		require.Equal(t, map[client.Status]int{client.StatusSettled: 400}, recorder.awaitResults(t))
		require.Less(t, recorder.maxLatency, time.Second)
	})
}

func TestGatewayThatCensorsOneTransferDelaysItByUnderTwoSeconds(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		const transferCount = 1500
		connected, recorder := n.newClient(client.Options{}), &resultRecorder{}
		for index := range uint64(transferCount) {
			if index%400 == 100 { // The gateways take turns, so one of three such transfers goes to the faulty one.
				n.shards[0].gateways[0].fault.Store(&gatewayFault{censoredNonce: index + 1})
			}
			recorder.submitTransaction(t, connected, n.signTransfer(0, index+1))
			time.Sleep(20 * time.Millisecond)
		}
		require.Equal(t, map[client.Status]int{client.StatusSettled: transferCount}, recorder.awaitResults(t))
		require.Greater(t, recorder.maxLatency, time.Second, "no censored transfer went to the faulty gateway")
		require.Less(t, recorder.maxLatency, 2*time.Second)
	})
}

func TestBacklogAtAllGatewaysMovesNoTransferEarly(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		connected, recorder, nonce := n.newClient(client.Options{}), &resultRecorder{}, uint64(0)
		for delay := time.Duration(0); delay < 3*time.Second; delay += 100 * time.Millisecond {
			n.shards[0].setFaults(&gatewayFault{resultDelay: delay})
			for range 25 {
				nonce++
				recorder.submitTransaction(t, connected, n.signTransfer(0, nonce))
				time.Sleep(20 * time.Millisecond)
			}
		}
		require.Equal(t, map[client.Status]int{client.StatusSettled: int(nonce)}, recorder.awaitResults(t))
		_, elementCount := n.shards[0].countRequests()
		require.EqualValues(t, nonce, elementCount)
	})
}

func TestGatewayThatFallsBehindGetsOnlyProbesUntilItCatchesUp(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		connected, recorder, gateway, nonce := n.newClient(client.Options{}), &resultRecorder{}, n.shards[0].gateways[0], uint64(0)
		countReceived := func(resultDelay time.Duration, transferCount int) int64 {
			gateway.fault.Store(&gatewayFault{resultDelay: resultDelay})
			initialCount := gateway.elementCount.Load()
			for range transferCount {
				nonce++
				recorder.submitTransaction(t, connected, n.signTransfer(0, nonce))
				time.Sleep(20 * time.Millisecond)
			}
			return gateway.elementCount.Load() - initialCount
		}
		for delay := time.Duration(0); delay < time.Second; delay += 100 * time.Millisecond { // No step causes a timeout.
			countReceived(delay, 15)
		}
		require.Less(t, countReceived(time.Second, 150), int64(8))
		countReceived(0, 250)
		require.Greater(t, countReceived(0, 60), int64(15))
		require.Equal(t, map[client.Status]int{client.StatusSettled: int(nonce)}, recorder.awaitResults(t))
	})
}

func TestShortCertificationGapCausesNoResubmission(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		const gap = 1200 * time.Millisecond
		connected, recorder := n.newClient(client.Options{}), &resultRecorder{}
		time.AfterFunc(2*time.Second, func() { n.shards[0].isStalled.Store(true) })
		time.AfterFunc(2*time.Second+gap, func() { n.shards[0].isStalled.Store(false) })
		for index := range uint64(250) {
			recorder.submitTransaction(t, connected, n.signTransfer(0, index+1))
			time.Sleep(20 * time.Millisecond)
		}
		require.Equal(t, map[client.Status]int{client.StatusSettled: 250}, recorder.awaitResults(t))
		require.LessOrEqual(t, recorder.maxLatency, gap+2*blockInterval)
		_, elementCount := n.shards[0].countRequests()
		require.EqualValues(t, 250, elementCount)
	})
}

func TestEpochChangesAddNoLatency(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{EpochDuration: 2 * time.Second}, func(t *testing.T, n *mockNetwork) {
		time.Sleep(15 * time.Second)
		connected, recorder := n.newClient(client.Options{}), &resultRecorder{}
		for index := range uint64(200) {
			recorder.submitTransaction(t, connected, n.signTransfer(1, index+1))
			time.Sleep(33 * time.Millisecond)
		}
		require.Equal(t, map[client.Status]int{client.StatusSettled: 200}, recorder.awaitResults(t))
		require.LessOrEqual(t, recorder.maxLatency, 3*blockInterval)
	})
}

func (s *mockShard) countRequests() (streamCount, elementCount int64) {
	for _, gateway := range s.gateways {
		streamCount += gateway.streamCount.Load()
		elementCount += gateway.elementCount.Load()
	}
	return streamCount, elementCount
}

func TestTransfersResumeSoonAfterAnOutageOfAllGateways(t *testing.T) {
	for outage := 5 * time.Second; outage < 9*time.Second; outage += time.Second {
		runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
			setFaults := func(fault gatewayFault) {
				for _, gateway := range n.shards[0].gateways {
					gateway.fault.Store(&fault)
				}
			}
			setFaults(gatewayFault{submitBody: []byte("no response")})
			recorder := &resultRecorder{}
			recorder.submitTransaction(t, n.newClient(client.Options{}), n.signTransfer(0, 1))
			time.Sleep(outage)
			setFaults(gatewayFault{})
			resumedAt := time.Now()
			require.Equal(t, map[client.Status]int{client.StatusSettled: 1}, recorder.awaitResults(t))
			require.Less(t, time.Since(resumedAt), time.Second) // The clock is virtual.
		})
	}
}

func TestStalledShardCausesNoRetryStorm(t *testing.T) {
	const transferCount, stallSeconds = 20_000, 60
	for _, stalled := range []protocol.ShardID{0, 1} {
		runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
			shard := n.shards[stalled]
			connected := n.newClient(client.Options{})
			recorder := &resultRecorder{}
			shard.isStalled.Store(true)
			for nonce := range uint64(transferCount) {
				recorder.submitTransaction(t, connected, n.signTransfer(1, nonce+1))
			}
			time.Sleep(10 * time.Second)
			streamsBefore, elementsBefore := shard.countRequests()
			time.Sleep(stallSeconds * time.Second)
			streamCount, elementCount := shard.countRequests()
			require.Less(t, streamCount-streamsBefore, int64(2*stallSeconds))
			require.Less(t, elementCount-elementsBefore, int64(500*stallSeconds))
			recorder.mutex.Lock()
			require.Empty(t, recorder.statusCounts)
			require.Equal(t, transferCount*int(stalled), recorder.debitedCount)
			recorder.mutex.Unlock()

			shard.isStalled.Store(false)
			resumedAt := time.Now()
			require.Equal(t, map[client.Status]int{client.StatusSettled: transferCount}, recorder.awaitResults(t))
			require.Less(t, time.Since(resumedAt), time.Second)
		})
	}
}

func TestRetryAfterIsHonored(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		for _, gateway := range n.shards[0].gateways {
			gateway.fault.Store(&gatewayFault{refusal: &api.Refusal{Code: api.RefusalCode_REFUSAL_CODE_OVERLOADED, RetryAfterMs: 2000}})
			time.AfterFunc(10*time.Second, func() { gateway.fault.Store(nil) })
		}
		connected, recorder := n.newClient(client.Options{}), &resultRecorder{}
		recorder.submitTransaction(t, connected, n.signTransfer(0, 1))
		_, err := openAccount(connected, n.GetAccount(0, 1)).GetBalance(t.Context())
		require.NoError(t, err)
		require.Equal(t, map[client.Status]int{client.StatusSettled: 1}, recorder.awaitResults(t))
		streamCount, _ := n.shards[0].countRequests()
		require.LessOrEqual(t, streamCount, int64(gatewaysPerShard+10/2), "each gateway once, and then one request per delay")
		for _, gateway := range n.shards[0].gateways {
			for index := 1; index < len(gateway.streamTimes); index++ {
				require.GreaterOrEqual(t, gateway.streamTimes[index].Sub(gateway.streamTimes[index-1]), 2*time.Second)
			}
		}
	})
}

func TestPendingRefusalLeavesTheResultUnknown(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		for _, gateway := range n.shards[0].gateways {
			gateway.fault.Store(&gatewayFault{refusal: api.NewRefusal(api.RefusalCode_REFUSAL_CODE_PENDING, "")})
		}
		connected, recorder := n.newClient(client.Options{}), &resultRecorder{}
		recorder.submitTransaction(t, connected, n.signTransfer(0, 1))
		time.Sleep(10 * time.Second)
		connected.Close()
		require.Equal(t, map[client.Status]int{client.StatusUnknown: 1}, recorder.statusCounts)
	})
}

func TestCloseReportsTheLastKnownResults(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		connected, recorder := n.newClient(client.Options{MaxPending: 2}), &resultRecorder{}
		n.shards[1].isStalled.Store(true)
		recorder.submitTransaction(t, connected, n.signTransfer(1, 1))
		time.Sleep(time.Second)
		n.shards[0].isStalled.Store(true)
		recorder.submitTransaction(t, connected, n.signTransfer(0, 2))
		require.ErrorIs(t, executeTransaction(t, connected, n.signTransfer(0, 3)).Err, context.DeadlineExceeded, "MaxPending is reached")

		connected.Close()
		require.Equal(t, map[client.Status]int{client.StatusDebited: 1, client.StatusUnknown: 1}, recorder.statusCounts)
		require.ErrorIs(t, executeTransaction(t, connected, n.signTransfer(0, 3)).Err, client.ErrClosed)
	})
}
