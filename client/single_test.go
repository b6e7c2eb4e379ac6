package client_test

import (
	"context"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/internal/testnet/latency"
	"github.com/nalora/nalora/protocol"
)

// phone is a wallet that starts a new client for each payment, and keeps only its store.
type phone struct {
	network   *mockNetwork
	store     *client.FileStore
	link      latency.Dialer
	dialCount atomic.Int64
}

func (n *mockNetwork) newPhone() *phone {
	return &phone{network: n, store: client.NewFileStore(n.t.TempDir())}
}

func (p *phone) openClient() *client.Client {
	connected, err := client.New(p.network.config, client.Options{
		Checkpoints: p.store,
		DialGateway: func(ctx context.Context, gateway client.Gateway, address string) (net.Conn, error) {
			p.dialCount.Add(1)
			return p.link.DialThrough(ctx, func() (net.Conn, error) { return p.network.dialGateway(ctx, gateway, address) })
		},
	})
	require.NoError(p.network.t, err)
	p.network.t.Cleanup(connected.Close)
	return connected
}

// paymentCost is what one payment of a phone took.
type paymentCost struct {
	dialCount, requestCount int64
	duration                time.Duration
}

func (p *phone) settlePayment(destination protocol.ShardID) (client.Result, paymentCost) {
	n, connected := p.network, p.openClient()
	defer connected.Close()
	dialCount, requestCount, startedAt := p.dialCount.Load(), n.countHTTPRequests(), time.Now()
	result := requirePayment(n.t, openAccount(connected, n.GetAccount(0, 1)), n.newPayment("", destination), client.StatusSettled)
	return result, paymentCost{p.dialCount.Load() - dialCount, n.countHTTPRequests() - requestCount, time.Since(startedAt)}
}

func (n *mockNetwork) countHTTPRequests() (count int64) {
	for _, shard := range n.shards {
		for _, gateway := range shard.gateways {
			count += gateway.requestCount.Load()
		}
	}
	return count
}

func (s *mockShard) setFaults(fault *gatewayFault) {
	for _, gateway := range s.gateways {
		gateway.fault.Store(fault)
	}
}

func TestPhoneNeedsOneConnectionAndOneRequestFromItsSecondPaymentOn(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{Fee: 2, RecentKeys: fewRecentKeys}, func(t *testing.T, n *mockNetwork) {
		const roundTrip = 300 * time.Millisecond
		wallet := n.newPhone()
		wallet.settlePayment(0)
		wallet.link.Delay = roundTrip / 2
		for _, destination := range []protocol.ShardID{0, 1, 0} {
			n.forgetKeys()
			_, cost := wallet.settlePayment(destination)
			require.Equal(t, []int64{1, 1}, []int64{cost.dialCount, cost.requestCount})
			require.LessOrEqual(t, cost.duration, 2*roundTrip+2*blockInterval) // The mock has no TLS, and its clock is virtual.
		}
	})
}

func TestPhoneLearnsTheDestinationsCommitteeFromItsOwnGateway(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{EpochDuration: time.Minute}, func(t *testing.T, n *mockNetwork) {
		time.Sleep(3*time.Minute + 10*time.Second)
		wallet := n.newPhone()
		wallet.settlePayment(0)
		result, cost := wallet.settlePayment(1)
		require.NotNil(t, result.Credit)
		require.EqualValues(t, 1, cost.requestCount)
	})
}

func TestRefusalBringsTheNewFee(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{Fee: 10}, func(t *testing.T, n *mockNetwork) {
		wallet := n.newPhone()
		wallet.store.SaveSigningState(n.ID, n.GetAccount(0, 1).Address, client.SigningState{Fee: 9, FeeEndsAt: math.MaxInt64})
		result, cost := wallet.settlePayment(0)
		require.EqualValues(t, 10, result.Receipt.Fee)
		require.Equal(t, []int64{1, 2}, []int64{cost.dialCount, cost.requestCount})
		endsAt := n.Genesis.Parameters.ComputeEpochEnd(n.Genesis.Time, n.Genesis.Time)
		expected := &client.SigningState{Fee: 10, KeyCount: 1, FeeEndsAt: endsAt}
		require.Equal(t, expected, wallet.store.LoadSigningState(n.ID, n.GetAccount(0, 1).Address))

		wallet.store.SaveSigningState(n.ID, n.GetAccount(0, 1).Address, client.SigningState{Fee: 9, KeyCount: 1})
		limited := n.newPayment("", 0)
		limited.MaxFee = new(uint64(9))
		result = requirePayment(t, openAccount(wallet.openClient(), n.GetAccount(0, 1)), limited, client.StatusRefused)
		requireRefusal(t, result.Err, api.RefusalCode_REFUSAL_CODE_FEE_ABOVE_LIMIT)
	})
}

func TestKeyCountThatAnotherDeviceHasOutdatedPaysOnce(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{RecentKeys: fewRecentKeys}, func(t *testing.T, n *mockNetwork) {
		wallet := n.newPhone()
		wallet.settlePayment(0)
		n.newPhone().settlePayment(0)
		n.forgetKeys()
		wallet.settlePayment(0)
		require.EqualValues(t, 30, n.readReceivedAmount(0))
		require.EqualValues(t, 3, wallet.store.LoadSigningState(n.ID, n.GetAccount(0, 1).Address).KeyCount)
	})
}

func TestPhoneAsksTheDestinationIfTheRelayFails(t *testing.T) {
	forgeCertificate := alterReceipts(func(proof *protocol.ReceiptProof) { proof.Header.Certified.Header.Time++ })
	for name, addFault := range map[string]func(*mockNetwork){
		"no relay":    func(n *mockNetwork) { n.shards[0].setFaults(&gatewayFault{lacksRelay: true}) },
		"withholding": func(n *mockNetwork) { n.shards[1].gateways[0].fault.Store(&gatewayFault{isWithholding: true}) },
		"forged":      func(n *mockNetwork) { n.shards[1].gateways[0].fault.Store(&gatewayFault{alterProof: forgeCertificate}) },
	} {
		t.Run(name, func(t *testing.T) {
			runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
				wallet := n.newPhone()
				wallet.settlePayment(0)
				addFault(n)
				result, cost := wallet.settlePayment(1)
				require.Equal(t, result.ID, result.Credit.TransactionID)
				require.GreaterOrEqual(t, cost.requestCount, int64(2))
				require.Less(t, cost.duration, 3000*time.Millisecond)
			})
		})
	}
}

func TestPhoneSettlesWhileTwoOfThreeGatewaysFail(t *testing.T) {
	for name, fault := range map[string]*gatewayFault{
		"paused":        {isPaused: true},
		"withholding":   {isWithholding: true},
		"overloaded":    {refusal: api.NewRefusal(api.RefusalCode_REFUSAL_CODE_OVERLOADED, "")},
		"false refusal": {refusal: api.NewRefusal(api.RefusalCode_REFUSAL_CODE_INVALID_SIGNATURE, "")},
		"false fee":     {resultRefusal: api.NewRefusal(api.RefusalCode_REFUSAL_CODE_FEE_ABOVE_LIMIT, "")},
		"malformed":     {submitBody: []byte("no response")},
		"altered":       {alterProof: alterReceipts(func(proof *protocol.ReceiptProof) { proof.Receipts[0].Fee++ })},
	} {
		t.Run(name, func(t *testing.T) {
			runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
				const paymentCount = 12
				wallet := n.newPhone()
				wallet.settlePayment(0)
				for _, gateway := range n.shards[0].gateways[1:] {
					gateway.fault.Store(fault)
				}
				for range paymentCount {
					_, cost := wallet.settlePayment(0)
					require.Less(t, cost.duration, 2200*time.Millisecond)
				}
				n.shards[0].setFaults(nil)
				require.EqualValues(t, 10*(1+paymentCount), n.readReceivedAmount(0))
			})
		})
	}
}

func TestGatewayDelaysOnlyTheRequestsToItself(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		for _, gateway := range n.shards[0].gateways[1:] {
			gateway.fault.Store(&gatewayFault{refusal: &api.Refusal{Code: api.RefusalCode_REFUSAL_CODE_OVERLOADED, RetryAfterMs: 1 << 31}})
		}
		for nonce := range uint64(30) { // A third of the random orders start with both refusing gateways.
			startedAt := time.Now()
			require.Equal(t, client.StatusSettled, executeTransaction(t, n.newClient(client.Options{}), n.signTransfer(0, nonce+1)).Status)
			require.Less(t, time.Since(startedAt), time.Second)
		}
	})
}

func TestStalledShardGetsFewRequestsFromAPhone(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		const stall = 5 * time.Minute
		wallet := n.newPhone()
		wallet.settlePayment(0)
		n.shards[0].isStalled.Store(true)
		time.AfterFunc(stall, func() { n.shards[0].isStalled.Store(false) })
		_, cost := wallet.settlePayment(0)
		require.LessOrEqual(t, cost.requestCount, int64(6+stall/(30*time.Second)))
		require.Less(t, cost.duration, stall+time.Second)
	})
}

func TestPhoneHoldsTwoRequestsInAStalledShard(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		wallet := n.newPhone()
		wallet.settlePayment(0)
		n.shards[0].isStalled.Store(true)
		var openCounts []int64
		go func() {
			time.Sleep(10 * time.Second)
			for range 100 {
				time.Sleep(time.Second)
				var count int64
				for _, gateway := range n.shards[0].gateways {
					count += gateway.openRequestCount.Load()
				}
				openCounts = append(openCounts, count)
			}
			n.shards[0].isStalled.Store(false)
		}()
		wallet.settlePayment(0)
		require.EqualValues(t, 2, slices.Max(openCounts), openCounts)
		require.Positive(t, slices.Min(openCounts), openCounts)
	})
}

// newSlowLink returns a link with round trips of 3 s that loses 5% of its segments.
func newSlowLink() latency.Dialer {
	var mutex sync.Mutex
	random := rand.New(rand.NewPCG(1, 2))
	return latency.Dialer{Delay: 1500 * time.Millisecond, IsLost: func() bool {
		mutex.Lock()
		defer mutex.Unlock()
		return random.Float64() < 0.05
	}}
}

func TestEveryPaymentSettlesOverASlowLossyLink(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		const paymentCount = 30
		wallet := n.newPhone()
		wallet.settlePayment(0)
		wallet.link = newSlowLink()
		for index := range paymentCount {
			_, cost := wallet.settlePayment(protocol.ShardID(index % 2))
			require.Less(t, cost.duration, time.Minute)
		}
		require.EqualValues(t, 10*(1+paymentCount), n.readReceivedAmount(0)+n.readReceivedAmount(1))
	})
}

func TestBatchesSettleOverASlowLossyLink(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		const transferCount = 60
		wallet, recorder := n.newPhone(), &resultRecorder{}
		wallet.link = newSlowLink()
		connected := wallet.openClient()
		for index := range uint64(transferCount) {
			recorder.submitTransaction(t, connected, n.signTransfer(protocol.ShardID(index%2), index+1))
			time.Sleep(time.Duration(index%4/3) * 4 * time.Second)
		}
		require.Equal(t, map[client.Status]int{client.StatusSettled: transferCount}, recorder.awaitResults(t))
	})
}

func TestFirstContactNeedsOneConnectionAndOneRead(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{Fee: 2}, func(t *testing.T, n *mockNetwork) {
		result, cost := n.newPhone().settlePayment(0)
		require.EqualValues(t, 2, result.Receipt.Fee)
		require.Equal(t, []int64{1, 2}, []int64{cost.dialCount, cost.requestCount})
	})
}

func TestFirstPaymentReadsTheTariffThatAnAccountResponseOmits(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{Fee: 2}, func(t *testing.T, n *mockNetwork) {
		n.shards[0].setFaults(&gatewayFault{omitsTariff: true})
		result, _ := n.newPhone().settlePayment(0)
		require.EqualValues(t, 2, result.Receipt.Fee)
	})
}

func TestSecondHostOfABusyAccountPaysWithoutItsKeys(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{RecentKeys: fewRecentKeys}, func(t *testing.T, n *mockNetwork) {
		const busyKeyCount = 1 << 14
		n.useKeys(0, busyKeyCount)
		wallet, host := n.newPhone(), n.openHost()
		for round := range 2 { // The first round has no count, and the second a stale one.
			n.shards[0].setFaults(&gatewayFault{lacksKeys: true})
			requirePayment(t, host, n.newPayment("", 0), client.StatusSettled)
			wallet.settlePayment(0)
			n.shards[0].setFaults(nil)
			n.useKeys(busyKeyCount+round*4*fewRecentKeys, busyKeyCount+(round+1)*4*fewRecentKeys)
			time.Sleep(2 * time.Second)
		}
	})
}
