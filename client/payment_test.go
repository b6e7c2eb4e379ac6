package client_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/protocol"
)

// fewRecentKeys makes the ledger forget keys within a test.
const fewRecentKeys = 128

// openHost returns the payer's account on a client that shares nothing with others.
func (n *mockNetwork) openHost() *client.Account {
	return openAccount(n.newClient(client.Options{}), n.GetAccount(0, 1))
}

func (n *mockNetwork) newPayment(key string, destination protocol.ShardID) client.Payment {
	return client.Payment{Key: key, Recipient: n.GetAccount(destination, 2).Address, Amount: 10}
}

func (n *mockNetwork) readReceivedAmount(shard protocol.ShardID) uint64 {
	balance, err := openAccount(n.newClient(client.Options{}), n.GetAccount(shard, 2)).GetBalance(n.t.Context())
	require.NoError(n.t, err)
	return balance.Account.Balance - initialBalance
}

// forgetKeys pays from another account until the ledger has forgotten every earlier key.
func (n *mockNetwork) forgetKeys() {
	other := openAccount(n.newClient(client.Options{}), n.GetAccount(0, 3))
	for range 2 * fewRecentKeys / 32 {
		var group errgroup.Group
		for range 32 {
			group.Go(func() error {
				_, err := other.Pay(n.t.Context(), client.Payment{Recipient: other.GetAddress(), Amount: 1})
				return err
			})
		}
		require.NoError(n.t, group.Wait())
	}
}

func requirePayment(t *testing.T, account *client.Account, payment client.Payment, expected client.Status) client.Result {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer cancel()
	result, err := account.Pay(ctx, payment)
	require.Equal(t, expected, result.Status, "%v", err)
	require.Equal(t, expected.IsFinal(), err == nil, "%v", err)
	return result
}

func TestConcurrentHostsPayEachKeyOnceAndMergeNone(t *testing.T) {
	const keyCount = 300
	runOnNetwork(t, ledgertest.Options{RecentKeys: fewRecentKeys}, func(t *testing.T, n *mockNetwork) {
		hosts := []*client.Account{n.openHost(), n.openHost(), n.openHost()}
		var results [keyCount][3]client.Result
		var group errgroup.Group
		for index := range keyCount {
			payment := n.newPayment(fmt.Sprint("key-", index), protocol.ShardID(index%2))
			for hostIndex, host := range hosts {
				group.Go(func() (err error) {
					time.Sleep(time.Duration(index+hostIndex*hostIndex*index) * 5 * time.Millisecond)
					results[index][hostIndex], err = host.Pay(t.Context(), payment)
					return err
				})
			}
		}
		require.NoError(t, group.Wait())
		ids := map[protocol.Hash]bool{}
		for _, responses := range results {
			require.Equal(t, client.StatusSettled, responses[0].Status)
			require.Equal(t, [3]client.Result{responses[0], responses[0], responses[0]}, responses)
			ids[responses[0].ID] = true
		}
		require.Len(t, ids, keyCount)
		require.EqualValues(t, 10*keyCount, n.readReceivedAmount(0)+n.readReceivedAmount(1))
	})
}

func TestForgottenKeyDoesNotPayAgain(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{RecentKeys: fewRecentKeys}, func(t *testing.T, n *mockNetwork) {
		outdated, payment := n.openHost(), n.newPayment("invoice", 1)
		require.NoError(t, outdated.SyncKeys(t.Context()))
		first := requirePayment(t, n.openHost(), payment, client.StatusSettled)
		n.forgetKeys()
		for _, host := range []*client.Account{outdated, n.openHost()} {
			require.Equal(t, first, requirePayment(t, host, payment, client.StatusSettled))
			found, err := host.LookUpKey(t.Context(), "invoice")
			require.NoError(t, err)
			require.Equal(t, first, found)
		}
		areUsed, err := outdated.ListUsedKeys(t.Context(), []string{"invoice", "other"})
		require.NoError(t, err)
		require.Equal(t, []bool{true, false}, areUsed)
		require.EqualValues(t, 10, n.readReceivedAmount(1))
	})
}

// Gateways that deny a receipt can only call the point stale. The index must then keep the client from raising it.
func TestGatewaysThatHideAReceiptCannotMakeAKeyPayAgain(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{RecentKeys: fewRecentKeys}, func(t *testing.T, n *mockNetwork) {
		outdated, generating := n.openHost(), n.openHost()
		require.NoError(t, outdated.SyncKeys(t.Context()))
		key, err := generating.GenerateKey(t.Context())
		require.NoError(t, err)
		payment := n.newPayment(key, 0)
		requirePayment(t, n.openHost(), payment, client.StatusSettled)
		n.forgetKeys()
		n.shards[0].Update(func(*ledgertest.Chain) { clear(n.shards[0].byKey) })
		for _, host := range []*client.Account{outdated, generating, n.openHost()} {
			require.ErrorContains(t, requirePayment(t, host, payment, client.StatusUnknown).Err, "has used the key")
		}
		require.EqualValues(t, 10, n.readReceivedAmount(0))
	})
}

func TestGeneratedKeyNeedsNoHistoryAfterOtherHostsHavePaid(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{RecentKeys: fewRecentKeys}, func(t *testing.T, n *mockNetwork) {
		host := n.openHost()
		requirePayment(t, host, n.newPayment("", 0), client.StatusSettled)
		n.useKeys(0, 3)
		n.forgetKeys()
		n.setFaults(gatewayFault{lacksKeys: true}, gatewayFault{lacksKeys: true}, gatewayFault{lacksKeys: true})
		require.NoError(t, host.RefreshKeyCount(t.Context()))
		requirePayment(t, host, n.newPayment("", 0), client.StatusSettled)
		_, err := host.Pay(t.Context(), n.newPayment("derived", 0))
		require.ErrorIs(t, err, client.ErrKeyHistory)
	})
}

func TestStalePointIsRenewed(t *testing.T) {
	for _, key := range []string{"named", ""} {
		runOnNetwork(t, ledgertest.Options{RecentKeys: fewRecentKeys}, func(t *testing.T, n *mockNetwork) {
			outdated := n.openHost()
			requirePayment(t, outdated, n.newPayment("first", 0), client.StatusSettled)
			time.Sleep(time.Second)
			requirePayment(t, n.openHost(), n.newPayment("second", 0), client.StatusSettled)
			n.forgetKeys()
			n.shards[0].gateways[0].fault.Store(&gatewayFault{refusal: api.NewRefusal(api.RefusalCode_REFUSAL_CODE_SENDER_LIMIT, "")})
			startedAt := time.Now()
			requirePayment(t, outdated, n.newPayment(key, 0), client.StatusSettled)
			require.Less(t, time.Since(startedAt), 3*time.Second)
			require.EqualValues(t, 30, n.readReceivedAmount(0))
		})
	}
}

func TestFalseStaleRefusalsEndOnlyIfAllGatewaysAgree(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		host, gateways := n.openHost(), n.shards[0].gateways
		fault := &gatewayFault{refusal: api.NewRefusal(api.RefusalCode_REFUSAL_CODE_STALE_POINT, "")}
		gateways[0].fault.Store(fault)
		gateways[1].fault.Store(fault)
		for index := range 10 {
			requirePayment(t, host, n.newPayment(fmt.Sprint(index), 0), client.StatusSettled)
		}
		gateways[2].fault.Store(fault)
		requirePayment(t, host, n.newPayment("last", 0), client.StatusRefused)
	})
}

func TestKeyWithOtherContentIsAConflict(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		payment := n.newPayment("invoice", 0)
		first := requirePayment(t, n.openHost(), payment, client.StatusSettled)
		for _, alter := range []func(*client.Payment){
			func(other *client.Payment) { other.Amount++ },
			func(other *client.Payment) { other.Reference = []byte("x") },
			func(other *client.Payment) { other.Recipient = n.GetAccount(1, 2).Address },
		} {
			other := payment
			alter(&other)
			result := requirePayment(t, n.openHost(), other, client.StatusConflict)
			require.ErrorIs(t, result.Err, client.ErrKeyConflict)
			require.Equal(t, first.Receipt, result.Receipt)
		}
		otherPayer := openAccount(n.newClient(client.Options{}), n.GetAccount(0, 3))
		require.NotEqual(t, first.ID, requirePayment(t, otherPayer, payment, client.StatusSettled).ID, "a key belongs to its account")
	})
}

func TestEqualPaymentsWithoutKeysAreSeparateAndNeedNoHistory(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{RecentKeys: fewRecentKeys}, func(t *testing.T, n *mockNetwork) {
		for _, gateway := range n.shards[0].gateways {
			gateway.fault.Store(&gatewayFault{lacksKeys: true})
		}
		host, payment := n.openHost(), n.newPayment("", 0)
		first := requirePayment(t, host, payment, client.StatusSettled)
		n.forgetKeys()
		require.NotEqual(t, first.Key, requirePayment(t, host, payment, client.StatusSettled).Key)
		requirePayment(t, n.openHost(), payment, client.StatusSettled)

		payment.Key = first.Key
		result := requirePayment(t, n.openHost(), payment, client.StatusRefused)
		require.ErrorIs(t, result.Err, client.ErrKeyHistory)
		require.Zero(t, result.ID, "nothing is signed without the history")
		require.EqualValues(t, 30, n.readReceivedAmount(0))
	})
}

func TestRejectionUsesTheKeyUp(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{Fee: 2}, func(t *testing.T, n *mockNetwork) {
		payment := n.newPayment("overdraft", 0)
		payment.Amount = initialBalance
		rejected := requirePayment(t, n.openHost(), payment, client.StatusRejected)
		funding := client.Payment{Recipient: n.GetAccount(0, 1).Address, Amount: 100}
		requirePayment(t, openAccount(n.newClient(client.Options{}), n.GetAccount(0, 3)), funding, client.StatusSettled)
		require.Equal(t, rejected, requirePayment(t, n.openHost(), payment, client.StatusRejected))
	})
}

func TestExpiryIsNotFinalAndCancellationIs(t *testing.T) {
	for _, identity := range []client.Payment{{Key: "invoice"}, {Nonce: 1}} {
		for _, isCancelledFirst := range []bool{false, true} {
			runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
				cancel := func() client.Result {
					result, err := n.openHost().CancelKey(t.Context(), identity.Key)
					if identity.Key == "" {
						result, err = n.openHost().CancelNonce(t.Context(), identity.Nonce)
					}
					require.NoError(t, err)
					return result
				}
				payment := n.newPayment(identity.Key, 1)
				payment.Nonce = identity.Nonce
				expired := payment
				expired.ValidUntil = time.Now()
				time.Sleep(2 * idleBlockInterval)
				requireRefusal(t, requirePayment(t, n.openHost(), expired, client.StatusRefused).Err, api.RefusalCode_REFUSAL_CODE_EXPIRED)

				expected := client.StatusSettled
				if isCancelledFirst {
					expected = client.StatusNotExecuted
					require.Equal(t, expected, cancel().Status)
				}
				result := requirePayment(t, n.openHost(), payment, expected)
				require.Equal(t, result, requirePayment(t, n.openHost(), expired, expected))
				require.Equal(t, result, cancel())
			})
		}
	}
}

func TestPaymentOutlastsAStallLongerThanItsValidity(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		n.shards[0].isStalled.Store(true)
		time.AfterFunc(client.DefaultValidity+time.Minute, func() { n.shards[0].isStalled.Store(false) })
		requirePayment(t, n.openHost(), n.newPayment("invoice", 0), client.StatusSettled)
		require.EqualValues(t, 10, n.readReceivedAmount(0))
	})
}

func TestPaymentNeverCostsMoreThanTheFeeAtItsSigning(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{Fee: 10, EpochDuration: 5 * time.Second}, func(t *testing.T, n *mockNetwork) {
		host, payment := n.openHost(), n.newPayment("invoice", 0)
		signed, err := host.SignPayment(t.Context(), payment)
		require.NoError(t, err)
		n.shards[0].Update(func(chain *ledgertest.Chain) {
			parameters := n.Genesis.Parameters
			parameters.Fee = 5000
			resolution := chain.ApproveResolution(protocol.ResolutionContent{Parameters: &parameters})
			chain.AppendTransactions(chain.SignOperation(chain.GetAccount(3), protocol.NewResolutionOperation(resolution)))
		})
		time.Sleep(6 * time.Second)
		_, err = host.Execute(t.Context(), signed)
		requireRefusal(t, err, api.RefusalCode_REFUSAL_CODE_FEE_ABOVE_LIMIT)
		limited := payment
		limited.MaxFee = new(uint64(4999))
		requireRefusal(t, requirePayment(t, host, limited, client.StatusRefused).Err, api.RefusalCode_REFUSAL_CODE_FEE_ABOVE_LIMIT)
		require.EqualValues(t, 5000, requirePayment(t, host, payment, client.StatusSettled).Receipt.Fee)
	})
}

func TestLookupOfUnusedImportsDoesNotWaitForAFrozenGateway(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		host, payment := n.openHost(), n.newPayment("row", 0)
		payment.Nonce = 2
		require.NoError(t, host.ImportKey(t.Context(), payment))
		n.shards[0].gateways[0].fault.Store(&gatewayFault{isPaused: true})
		startedAt := time.Now()
		var results []client.Result
		require.NoError(t, host.LookUpKeys(t.Context(), []string{"row"}, func(_ int, result client.Result) {
			results = append(results, result)
		}))
		require.Less(t, time.Since(startedAt), 20*time.Second)
		require.Equal(t, client.StatusUnknown, results[0].Status)
		require.Equal(t, payment.Nonce, results[0].Nonce)
	})
}

func TestImportedKeyHasTheResultOfItsNonce(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		old := n.openHost()
		paid, unpaid, displaced := n.newPayment("", 1), n.newPayment("", 0), n.newPayment("", 0)
		paid.Nonce, unpaid.Nonce, displaced.Nonce = 1, 2, 1
		first := requirePayment(t, old, paid, client.StatusSettled)
		paid.Key, unpaid.Key, displaced.Key = "paid", "unpaid", "displaced"
		for _, payment := range []client.Payment{paid, unpaid, displaced, paid} {
			require.NoError(t, old.ImportKey(t.Context(), payment))
		}
		paid.Nonce++
		require.ErrorIs(t, old.ImportKey(t.Context(), paid), client.ErrKeyConflict)

		paid.Nonce, unpaid.Nonce, displaced.Nonce = 0, 0, 0
		for _, test := range []struct {
			payment  client.Payment
			expected client.Status
		}{{paid, client.StatusSettled}, {unpaid, client.StatusSettled}, {displaced, client.StatusNotExecuted}} {
			result := requirePayment(t, n.openHost(), test.payment, test.expected)
			require.Equal(t, test.payment.Key == "paid", result.ID == first.ID)
			found, err := n.openHost().LookUpKey(t.Context(), test.payment.Key)
			require.NoError(t, err)
			cancelled, err := n.openHost().CancelKey(t.Context(), test.payment.Key)
			require.NoError(t, err)
			require.Equal(t, []client.Status{test.expected, test.expected}, []client.Status{found.Status, cancelled.Status})
		}
		paid.Amount++
		requirePayment(t, n.openHost(), paid, client.StatusConflict)
		require.Equal(t, []uint64{10, 10}, []uint64{n.readReceivedAmount(0), n.readReceivedAmount(1)})
	})
}

func TestAccountFindsOnlyItsOwnPaymentsByID(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		connected := n.newClient(client.Options{})
		for destination := range protocol.ShardID(2) {
			id := requirePayment(t, n.openHost(), n.newPayment("", destination), client.StatusSettled).ID
			for _, party := range []ledgertest.Account{n.GetAccount(0, 1), n.GetAccount(destination, 2)} {
				_, err := openAccount(connected, party).LookUpID(t.Context(), id)
				require.NoError(t, err)
			}
			result, err := openAccount(connected, n.GetAccount(destination, 3)).LookUpID(t.Context(), id)
			require.ErrorIs(t, err, client.ErrNotFound)
			require.Equal(t, client.StatusUnknown, result.Status)
		}
	})
}

func TestPayeeFindsNoTransactionThatPaidNothing(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		payer, payee := n.openHost(), openAccount(n.newClient(client.Options{}), n.GetAccount(0, 2))
		overdraft, imported := n.newPayment("overdraft", 0), n.newPayment("imported", 0)
		overdraft.Amount, imported.Nonce = 2*initialBalance, 1
		requirePayment(t, payer, overdraft, client.StatusRejected)
		require.NoError(t, payer.ImportKey(t.Context(), imported))
		statement, err := payer.ReadStatement(t.Context(), client.Period{}, func(entry *protocol.Receipt) error {
			_, err := payee.LookUpID(t.Context(), entry.TransactionID)
			require.ErrorIs(t, err, client.ErrNotFound, entry.Kind)
			_, err = payer.LookUpID(t.Context(), entry.TransactionID)
			return err
		})
		require.NoError(t, err)
		require.EqualValues(t, 2, statement.EntryCount)
	})
}

func TestPaymentSettlesWhileBlockTimeIsADayAhead(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		running := n.openHost()
		requirePayment(t, running, n.newPayment("before", 1), client.StatusSettled)
		n.shards[0].Update(func(chain *ledgertest.Chain) {
			chain.AppendBlockAt(protocol.NewTimestamp(time.Now().Add(24*time.Hour)), protocol.Body{})
		})
		requirePayment(t, running, n.newPayment("running host", 1), client.StatusSettled)
		requirePayment(t, n.openHost(), n.newPayment("new host", 1), client.StatusSettled)
	})
}

// newOutageClient returns a client whose connections are refused while isDown is set.
func (n *mockNetwork) newOutageClient(isDown *atomic.Bool) *client.Client {
	dialGateway := func(ctx context.Context, target client.Gateway, address string) (net.Conn, error) {
		if isDown.Load() {
			return nil, errors.New("connection refused")
		}
		return n.dialGateway(ctx, target, address)
	}
	connected, err := client.New(n.config, client.Options{DialGateway: dialGateway})
	require.NoError(n.t, err)
	n.t.Cleanup(connected.Close)
	return connected
}

func TestPaymentWaitsForAGatewayBeforeItsFirstSigning(t *testing.T) {
	for name, payment := range map[string]client.Payment{
		"fee":       {Nonce: 1},
		"key count": {MaxFee: new(uint64(1000))},
		"key index": {MaxFee: new(uint64(1000)), Key: "invoice"},
	} {
		t.Run(name, func(t *testing.T) {
			runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
				var isDown atomic.Bool
				isDown.Store(true)
				connected := n.newOutageClient(&isDown)
				account := openAccount(connected, n.GetAccount(0, 1))
				payment.Recipient, payment.Amount = n.GetAccount(1, 2).Address, 10

				ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
				defer cancel()
				_, err := account.Pay(ctx, payment)
				require.ErrorIs(t, err, context.DeadlineExceeded)
				require.ErrorContains(t, err, "connection refused")

				time.AfterFunc(time.Minute, func() { isDown.Store(false) })
				startedAt := time.Now()
				requirePayment(t, account, payment, client.StatusSettled)
				require.Less(t, time.Since(startedAt), time.Minute+3*time.Second)
				require.EqualValues(t, 10, n.readReceivedAmount(1))
			})
		})
	}
}

func TestPaymentOutlastsSilentGatewaysBeforeItsFirstSigning(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		n.shards[0].setFaults(&gatewayFault{isPaused: true})
		time.AfterFunc(40*time.Second, func() { n.shards[0].setFaults(nil) })
		requirePayment(t, n.openHost(), n.newPayment("invoice", 0), client.StatusSettled)
	})
}

func TestCloseEndsAPaymentThatWaitsForAGateway(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		var isDown atomic.Bool
		isDown.Store(true)
		connected := n.newOutageClient(&isDown)
		time.AfterFunc(5*time.Second, connected.Close)
		result := requirePayment(t, openAccount(connected, n.GetAccount(0, 1)), n.newPayment("invoice", 0), client.StatusRefused)
		require.ErrorIs(t, result.Err, client.ErrClosed)
	})
}
