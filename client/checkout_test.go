package client_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
)

// openOnNewHost opens account in a client of its own, which shares no state with any other.
func (n *mockNetwork) openOnNewHost(shard protocol.ShardID, index int) *client.Account {
	return openAccount(n.newClient(client.Options{}), n.GetAccount(shard, index))
}

func requireSettled(t *testing.T) func(client.Result, error) client.Result {
	return func(result client.Result, err error) client.Result {
		require.NoError(t, err)
		require.Equal(t, client.StatusSettled, result.Status)
		return result
	}
}

func TestRequestStatusOutlastsStallsAndTheTrackersWindow(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{EpochDuration: 24 * time.Hour}, func(t *testing.T, n *mockNetwork) {
		ctx, shop, customer := t.Context(), n.openOnNewHost(1, 2), n.openOnNewHost(0, 1)
		tracker, requests := shop.NewRequestTracker(), make([]*protocol.PaymentRequest, 3)
		for index := range requests {
			var err error
			requests[index], err = shop.CreateRequest(ctx, client.RequestTerms{Amount: 5, ValidFor: time.Minute})
			require.NoError(t, err)
		}
		paid, late, unpaid := requests[0], requests[1], requests[2]
		requireState := func(tracker *client.RequestTracker, request *protocol.PaymentRequest, expected client.RequestState) {
			t.Helper()
			status, err := tracker.GetStatus(ctx, request)
			require.NoError(t, err)
			require.Equal(t, expected, status.State)
			require.Empty(t, status.OtherPayments)
		}
		requireSettled(t)(customer.PayRequest(ctx, paid, client.RequestPaymentOptions{}))
		requireState(tracker, paid, client.RequestPaid)
		requireState(tracker, late, client.RequestOpen)

		n.shards[1].isStalled.Store(true)
		payCtx, cancel := context.WithTimeout(ctx, 20*time.Second)
		defer cancel()
		result, _ := n.openOnNewHost(0, 1).PayRequest(payCtx, late, client.RequestPaymentOptions{})
		require.Equal(t, client.StatusDebited, result.Status)
		requireState(shop.NewRequestTracker(), paid, client.RequestPaid)
		_, err := tracker.GetStatus(ctx, late)
		require.ErrorAs(t, err, new(*lightclient.StaleError), "a stalled shard does not prove a request unpaid")

		n.shards[0].isStalled.Store(true)
		time.Sleep(61 * time.Minute)
		n.shards[0].isStalled.Store(false)
		n.shards[1].isStalled.Store(false)
		time.Sleep(2 * time.Second)
		for _, tracker := range []*client.RequestTracker{tracker, shop.NewRequestTracker(), customer.NewRequestTracker()} {
			requireState(tracker, paid, client.RequestPaid)
			requireState(tracker, late, client.RequestPaid)
			requireState(tracker, unpaid, client.RequestExpired)
		}
	})
}

func TestMissingReceiptStopsARefundAndARequestsNextAttempt(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		ctx, shop, customer := t.Context(), n.openOnNewHost(0, 2), n.openOnNewHost(0, 1)
		request, err := shop.CreateRequest(ctx, client.RequestTerms{Amount: 50})
		require.NoError(t, err)
		original := requireSettled(t)(customer.PayRequest(ctx, request, client.RequestPaymentOptions{}))
		_, _, err = shop.Refund(ctx, client.Refund{OriginalID: original.ID, ID: "first", Amount: 40})
		require.NoError(t, err)
		n.shards[0].Update(func(*ledgertest.Chain) { clear(n.shards[0].byKey) })

		refunded, _, refundErr := n.openOnNewHost(0, 2).Refund(ctx, client.Refund{OriginalID: original.ID, ID: "second", Amount: 40})
		repeated, repeatErr := n.openOnNewHost(0, 1).PayRequest(ctx, request, client.RequestPaymentOptions{})
		require.Equal(t, []client.Status{client.StatusUnknown, client.StatusUnknown}, []client.Status{refunded.Status, repeated.Status})
		require.ErrorContains(t, refundErr, "no gateway has returned its receipt")
		require.NotErrorIs(t, errors.Join(refundErr, repeatErr), client.ErrNotFound)
		balance, err := shop.GetBalance(ctx)
		require.NoError(t, err)
		require.EqualValues(t, initialBalance+10, balance.Account.Balance)
	})
}

// Calls end at random points and leave their signings pending, while both shards stall in turn.
func TestAbandonedRefundsNeverExceedTheOriginal(t *testing.T) {
	const originalAmount, refundCount = 100, 12
	for seed := range uint64(4) {
		runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
			hosts := []*client.Account{n.openOnNewHost(1, 2), n.openOnNewHost(1, 2), n.openOnNewHost(1, 2)}
			payment := client.Payment{Recipient: hosts[0].GetAddress(), Amount: originalAmount}
			original := requireSettled(t)(n.openOnNewHost(0, 1).Pay(t.Context(), payment))
			var calls sync.WaitGroup
			calls.Go(func() {
				for round := range 6 {
					n.shards[round%2].isStalled.Store(true)
					time.Sleep(700 * time.Millisecond)
					n.shards[round%2].isStalled.Store(false)
					time.Sleep(120 * time.Millisecond)
				}
			})
			var results [2 * refundCount]client.Result
			for index := range results {
				calls.Go(func() {
					random, number := rand.New(rand.NewPCG(seed, uint64(index))), index%refundCount
					refund := client.Refund{OriginalID: original.ID, ID: fmt.Sprint(number), Amount: uint64(5 + 2*number)}
					for range 1000 {
						ctx, cancel := context.WithTimeout(t.Context(), time.Duration(1+random.IntN(400))*time.Millisecond)
						result, _, err := hosts[random.IntN(len(hosts))].Refund(ctx, refund)
						if cancel(); err == nil || errors.Is(err, client.ErrRefundLimit) {
							results[index] = result
							return
						}
					}
					assert.Fail(t, "the refund has no final result")
				})
			}
			calls.Wait()
			time.Sleep(time.Minute)
			var settledAmount uint64
			for index, result := range results[:refundCount] {
				require.Equal(t, result.ID, results[refundCount+index].ID, "seed %d, refund %d", seed, index)
				if result.Status == client.StatusSettled {
					settledAmount += result.Receipt.Amount
				}
			}
			require.LessOrEqual(t, settledAmount, uint64(originalAmount))
			require.Greater(t, settledAmount, uint64(originalAmount-5-2*refundCount))
			balance, err := hosts[0].GetBalance(t.Context())
			require.NoError(t, err)
			require.Equal(t, initialBalance+originalAmount-settledAmount, balance.Account.Balance)
		})
	}
}

func TestProofSpansSeveralPagesOfEpochsAndRefusesRetiredKeys(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{EpochDuration: time.Second}, func(t *testing.T, n *mockNetwork) {
		n.shards[1].isStalled.Store(true)
		time.Sleep(1100 * time.Second)
		customer, payee := n.openOnNewHost(0, 1), n.GetAccount(0, 2).Address
		paid := requireSettled(t)(customer.Pay(t.Context(), client.Payment{Recipient: payee, Amount: 5}))
		proof, err := customer.ExportProof(t.Context(), paid.ID)
		require.NoError(t, err)
		require.Len(t, proof.Chains, 2)
		verifier := n.newClient(client.Options{})
		receipt, err := verifier.VerifyProof(t.Context(), proof)
		require.NoError(t, err)
		require.Equal(t, paid.ID, receipt.TransactionID)

		n.shards[0].Update(func(*ledgertest.Chain) { // The committee of epoch 0 signs another first block.
			branch := n.NewChain(t, 0)
			branch.AppendTransactions(branch.SignTransfer(branch.GetAccount(1), payee, 999))
			proof = &protocol.PaymentProof{Receipt: *branch.ProveReceipts(1, 0)}
		})
		_, err = proof.Verify(n.Genesis)
		require.NoError(t, err)
		_, err = verifier.VerifyProof(t.Context(), proof)
		require.ErrorIs(t, err, protocol.ErrInvalidProof)
	})
}
