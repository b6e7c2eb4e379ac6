package client_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const feeEpochDuration = 20 * time.Second

var feeOptions = ledgertest.Options{Fee: 5, EpochDuration: feeEpochDuration}

// scheduleFee sets the fee of shard 0 from its next epoch on.
func (n *mockNetwork) scheduleFee(fee uint64) {
	n.shards[0].Update(func(chain *ledgertest.Chain) {
		parameters := n.Genesis.Parameters
		parameters.Fee = fee
		resolution := chain.ApproveResolution(protocol.ResolutionContent{Parameters: &parameters})
		chain.AppendTransactions(chain.SignOperation(chain.GetAccount(3), protocol.NewResolutionOperation(resolution)))
	})
}

// openRestartedHost returns the payer's account on a new client whose store has a signing state.
func (n *mockNetwork) openRestartedHost() *client.Account {
	wallet := n.newPhone()
	wallet.settlePayment(1)
	return openAccount(wallet.openClient(), n.GetAccount(0, 1))
}

// payDuringFeeRise starts a payment that the gateways defer until the fee has risen to fee.
func (n *mockNetwork) payDuringFeeRise(host *client.Account, fee uint64) client.Result {
	n.scheduleFee(fee)
	n.shards[0].setFaults(&gatewayFault{resultRefusal: api.NewRefusal(api.RefusalCode_REFUSAL_CODE_NOT_CAUGHT_UP, "")})
	time.AfterFunc(2*feeEpochDuration, func() { n.shards[0].setFaults(nil) })
	result, _ := host.Pay(n.t.Context(), n.newPayment("", 0))
	return result
}

func TestPendingPaymentKeepsItsDefaultFeeLimit(t *testing.T) {
	runOnNetwork(t, feeOptions, func(t *testing.T, n *mockNetwork) {
		host := n.openRestartedHost()
		result := n.payDuringFeeRise(host, 5000)
		requireRefusal(t, result.Err, api.RefusalCode_REFUSAL_CODE_FEE_ABOVE_LIMIT)
		require.EqualValues(t, 5000, requirePayment(t, host, n.newPayment(result.Key, 0), client.StatusSettled).Receipt.Fee)
	})
}

func TestStoredFeeIsNoLimitAfterALowerOneWasPaid(t *testing.T) {
	runOnNetwork(t, feeOptions, func(t *testing.T, n *mockNetwork) {
		host := n.openRestartedHost()
		n.scheduleFee(1)
		time.Sleep(feeEpochDuration + time.Second)
		requirePayment(t, host, n.newPayment("", 0), client.StatusSettled)
		requireRefusal(t, n.payDuringFeeRise(host, 4).Err, api.RefusalCode_REFUSAL_CODE_FEE_ABOVE_LIMIT)
	})
}

func TestStoredFeeOfAnEarlierEpochIsNoLimit(t *testing.T) {
	runOnNetwork(t, feeOptions, func(t *testing.T, n *mockNetwork) {
		host := n.openRestartedHost()
		n.scheduleFee(1)
		time.Sleep(feeEpochDuration + time.Second)
		requireRefusal(t, n.payDuringFeeRise(host, 4).Err, api.RefusalCode_REFUSAL_CODE_FEE_ABOVE_LIMIT)
	})
}

func TestNewClientIgnoresTheFeeOfALaggingGateway(t *testing.T) {
	runOnNetwork(t, feeOptions, func(t *testing.T, n *mockNetwork) {
		n.scheduleFee(700)
		for _, gateway := range n.shards[0].gateways[1:] {
			old, err := gateway.GetTariff(t.Context(), nil)
			require.NoError(t, err)
			gateway.fault.Store(&gatewayFault{laggingTariff: old.GetTariffProof()})
		}
		time.Sleep(feeEpochDuration + 15*time.Second)
		for range 10 {
			tariff, err := n.newClient(client.Options{}).GetTariff(t.Context(), 0)
			require.NoError(t, err)
			require.EqualValues(t, 700, tariff.Fee)
		}
	})
}

func TestFeeThatRisesInAnOutageIsNoDefaultLimit(t *testing.T) {
	runOnNetwork(t, feeOptions, func(t *testing.T, n *mockNetwork) {
		var isDown atomic.Bool
		isDown.Store(true)
		host := openAccount(n.newOutageClient(&isDown), n.GetAccount(0, 1))
		n.scheduleFee(5000)
		time.AfterFunc(feeEpochDuration+5*time.Second, func() { isDown.Store(false) })
		result := requirePayment(t, host, n.newPayment("invoice", 0), client.StatusRefused)
		requireRefusal(t, result.Err, api.RefusalCode_REFUSAL_CODE_FEE_ABOVE_LIMIT)
		requirePayment(t, host, n.newPayment("invoice", 0), client.StatusSettled)
	})
}

func TestUnchangedFeeIsTheDefaultLimitAfterAnOutage(t *testing.T) {
	runOnNetwork(t, feeOptions, func(t *testing.T, n *mockNetwork) {
		var isDown atomic.Bool
		host := openAccount(n.newOutageClient(&isDown), n.GetAccount(0, 1))
		requirePayment(t, host, n.newPayment("", 0), client.StatusSettled)
		time.Sleep(feeEpochDuration + time.Second)
		isDown.Store(true)
		time.AfterFunc(feeEpochDuration+5*time.Second, func() { isDown.Store(false) })
		requirePayment(t, host, n.newPayment("invoice", 0), client.StatusSettled)
	})
}

func TestTariffFromBeforeTheClosingBlockIsNotTheFeeInForce(t *testing.T) {
	runOnNetwork(t, feeOptions, func(t *testing.T, n *mockNetwork) {
		n.scheduleFee(700)
		var replayed []byte
		for proof := (protocol.TariffProof{}); ; time.Sleep(10 * time.Millisecond) {
			response, err := n.shards[0].gateways[0].GetTariff(t.Context(), nil)
			require.NoError(t, errors.Join(err, codec.Decode(response.GetTariffProof(), &proof)))
			if proof.Tariff.Fee == 700 {
				break
			}
			replayed = response.GetTariffProof()
		}
		for _, gateway := range n.shards[0].gateways[1:] {
			gateway.fault.Store(&gatewayFault{laggingTariff: replayed})
		}
		time.Sleep(5 * time.Second)
		for range 10 {
			connected := n.newClient(client.Options{})
			_, err := openAccount(connected, n.GetAccount(0, 1)).GetBalance(t.Context())
			require.NoError(t, err)
			tariff, err := connected.GetTariff(t.Context(), 0)
			require.NoError(t, err)
			require.EqualValues(t, 700, tariff.Fee)
		}
	})
}

func TestPaymentOutlastsGatewaysThatAreAnEpochBehind(t *testing.T) {
	runOnNetwork(t, feeOptions, func(t *testing.T, n *mockNetwork) {
		old, err := n.shards[0].gateways[0].GetTariff(t.Context(), nil)
		require.NoError(t, err)
		time.Sleep(feeEpochDuration + time.Second)
		host := n.openHost()
		_, err = host.GetBalance(t.Context())
		require.NoError(t, err)
		n.shards[0].setFaults(&gatewayFault{laggingTariff: old.GetTariffProof()})
		time.AfterFunc(5*time.Second, func() { n.shards[0].setFaults(nil) })
		requirePayment(t, host, n.newPayment("", 0), client.StatusSettled)
	})
}

func TestExpiredPaymentIsNotSignedAfterItsCallHasEnded(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{Fee: 5}, func(t *testing.T, n *mockNetwork) {
		host := n.openRestartedHost()
		n.shards[0].isStalled.Store(true)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		_, err := host.Pay(ctx, n.newPayment("invoice", 0))
		require.ErrorIs(t, err, context.DeadlineExceeded)
		time.Sleep(client.DefaultValidity + time.Minute)
		n.shards[0].isStalled.Store(false)
		time.Sleep(time.Minute)
		require.Zero(t, n.readReceivedAmount(0))
	})
}

func TestCallerCanReuseItsBuffersAfterSubmitPayment(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		const paymentCount = 5
		host, results, buffer := n.openHost(), make(chan client.Result, paymentCount), make([]byte, 0, 16)
		callbacks := client.Callbacks{OnResult: func(result client.Result) { results <- result }}
		for range 2 {
			for index := range paymentCount {
				payment := n.newPayment(fmt.Sprint("march-", index), 0)
				payment.Reference = fmt.Append(buffer[:0], payment.Key)
				require.NoError(t, host.SubmitPayment(t.Context(), payment, callbacks))
			}
			for range paymentCount {
				result := <-results
				require.Equal(t, client.StatusSettled, result.Status)
				require.Equal(t, result.Key, string(result.Receipt.Reference))
			}
		}
		signed := protocol.TransactionContent{Payload: append(buffer[:0], "first"...)}.AttachSignature(protocol.Signature{})
		clear(buffer[:cap(buffer)])
		require.Equal(t, "first", string(signed.Payload))
	})
}

func TestIdleClientReadsTheFeeOfANewEpoch(t *testing.T) {
	runOnNetwork(t, feeOptions, func(t *testing.T, n *mockNetwork) {
		connected := n.newClient(client.Options{})
		n.scheduleFee(700)
		for _, expected := range []uint64{5, 700} {
			tariff, err := connected.GetTariff(t.Context(), 0)
			require.NoError(t, err)
			require.Equal(t, expected, tariff.Fee)
			time.Sleep(feeEpochDuration + time.Second)
		}
	})
}

func TestCancellationOfAPaymentToAnUnlistedShardIsDebited(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		requirePayment(t, n.openHost(), n.newPayment("invoice", 1), client.StatusSettled)
		partial := *n.config
		partial.Gateways = partial.Gateways[:gatewaysPerShard]
		n.config = &partial
		result, err := n.openHost().CancelKey(t.Context(), "invoice")
		require.Equal(t, client.StatusDebited, result.Status)
		require.ErrorContains(t, err, "no gateway is configured for shard 1")
	})
}

// lossySigner never responds to its first request.
type lossySigner struct {
	client.Signer
	requestCount atomic.Int64
}

func (s *lossySigner) Sign(ctx context.Context, message []byte) (protocol.Signature, error) {
	if s.requestCount.Add(1) == 1 {
		<-ctx.Done()
		return protocol.Signature{}, ctx.Err()
	}
	return s.Signer.Sign(ctx, message)
}

func TestUnansweredSignatureRequestFailsOnlyOneCall(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		owner := n.GetAccount(0, 1)
		signer := &lossySigner{Signer: client.NewKeySigner(owner.Key)}
		host := n.newClient(client.Options{}).OpenAccount(client.AccountConfig{Address: owner.Address, Signer: signer})
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		_, err := host.Pay(ctx, n.newPayment("invoice", 0))
		require.ErrorIs(t, err, context.DeadlineExceeded)
		time.Sleep(time.Minute)
		requirePayment(t, host, n.newPayment("invoice", 0), client.StatusSettled)
	})
}

func TestRepeatReplacesASigningThatOnlyOneGatewayCanRefuse(t *testing.T) {
	for _, fee := range []uint64{5, 6} { // Without a higher fee, the signing expires.
		runOnNetwork(t, feeOptions, func(t *testing.T, n *mockNetwork) {
			host := n.openHost()
			require.NoError(t, host.SyncKeys(t.Context()))
			n.scheduleFee(fee)
			deferral := &gatewayFault{resultRefusal: api.NewRefusal(api.RefusalCode_REFUSAL_CODE_NOT_CAUGHT_UP, "")}
			n.shards[0].setFaults(deferral)
			payWithin := func(timeout time.Duration) client.Status {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				result, _ := host.Pay(ctx, n.newPayment("invoice", 0))
				return result.Status
			}
			require.False(t, payWithin(time.Second).IsFinal())
			if time.Sleep(2 * feeEpochDuration); fee == feeOptions.Fee {
				time.Sleep(client.DefaultValidity)
			}
			n.shards[0].gateways[0].fault.Store(nil)
			require.Equal(t, client.StatusSettled, payWithin(time.Minute))
		})
	}
}
