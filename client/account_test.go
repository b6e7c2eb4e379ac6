package client_test

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/cli/wallet/proxy"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// payEachSecond makes entries 1 to count of account, with those amounts, and returns their times.
func payEachSecond(t *testing.T, n *mockNetwork, account *client.Account, count uint64) (times []time.Time) {
	for amount := range count {
		result, err := account.Pay(t.Context(), client.Payment{
			Recipient: n.GetAccount(1, 2).Address,
			Amount:    amount + 1,
			Reference: []byte("invoice"),
		})
		require.NoError(t, err)
		times = append(times, result.Receipt.Time.Time())
		time.Sleep(time.Second)
	}
	return times
}

func readAmounts(t *testing.T, account *client.Account, period client.Period) (amounts []uint64, _ error) {
	statement, err := account.ReadStatement(t.Context(), period, func(entry *protocol.Receipt) error {
		amounts = append(amounts, entry.Amount)
		return nil
	})
	if err == nil {
		require.EqualValues(t, len(amounts), statement.EntryCount)
	}
	return amounts, err
}

func listAmounts(first, last uint64) (amounts []uint64) {
	for amount := first; amount <= last; amount++ {
		amounts = append(amounts, amount)
	}
	return amounts
}

func TestStatementHoldsExactlyItsPeriod(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{EpochDuration: 7 * time.Second}, func(t *testing.T, n *mockNetwork) {
		connected := n.newClient(client.Options{})
		account := openAccount(connected, n.GetAccount(0, 1))
		times := payEachSecond(t, n, account, 20)
		for period, expected := range map[client.Period][]uint64{
			{}:                                 listAmounts(1, 20),
			{Start: times[3], End: times[15]}:  listAmounts(4, 15),
			{Start: times[19]}:                 {20},
			{End: times[0]}:                    nil,
			{Start: time.Now().Add(time.Hour)}: nil,
			{Start: times[3].Add(time.Millisecond), End: times[4]}: nil,
		} {
			amounts, err := readAmounts(t, account, period)
			require.NoError(t, err)
			require.Equal(t, expected, amounts)
		}
		amounts, err := readAmounts(t, openAccount(connected, n.GetAccount(0, 1000)), client.Period{})
		require.NoError(t, err)
		require.Empty(t, amounts)
		_, err = readAmounts(t, account, client.Period{Start: times[1], End: times[0]})
		require.ErrorContains(t, err, "expected a time after its start")
	})
}

func TestStatementCatchesEveryOmittedEntry(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		account := openAccount(n.newClient(client.Options{}), n.GetAccount(0, 1))
		gateways := n.shards[0].gateways
		period := client.Period{Start: payEachSecond(t, n, account, 18)[2]}
		for omitted := 2; omitted < 18; omitted++ {
			for _, gateway := range gateways {
				gateway.fault.Store(&gatewayFault{
					selectEntries: func(entries []receiptLocation) []receiptLocation { return slices.Delete(entries, omitted, omitted+1) },
				})
			}
			_, err := readAmounts(t, account, period)
			require.ErrorIs(t, err, lightclient.ErrIncomplete, "entry %d", omitted+1)

			gateways[omitted%gatewaysPerShard].fault.Store(nil)
			amounts, err := readAmounts(t, account, period)
			require.NoError(t, err)
			require.Equal(t, listAmounts(3, 18), amounts)
		}
		for _, gateway := range gateways {
			gateway.fault.Store(&gatewayFault{selectEntries: func(entries []receiptLocation) []receiptLocation { return entries[2:] }})
		}
		_, err := readAmounts(t, account, period)
		require.ErrorIs(t, err, lightclient.ErrIncomplete, "nothing proves that entry 3 is the first of the period")
	})
}

func TestStatementAcceptsExpiredEntryOnlyIfItIsTheNewestAndPrecedesThePeriod(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		account := openAccount(n.newClient(client.Options{}), n.GetAccount(0, 1))
		times := payEachSecond(t, n, account, 3)
		keepEntries := func(count int) {
			for _, gateway := range n.shards[0].gateways {
				gateway.fault.Store(&gatewayFault{
					hasExpiredEntries: true, selectEntries: func(entries []receiptLocation) []receiptLocation { return entries[:count] },
				})
			}
		}
		keepEntries(3)
		amounts, err := readAmounts(t, account, client.Period{Start: times[2].Add(time.Millisecond)})
		require.NoError(t, err)
		require.Empty(t, amounts)
		_, err = readAmounts(t, account, client.Period{Start: times[1]})
		require.ErrorIs(t, err, lightclient.ErrIncomplete)
		keepEntries(2)
		_, err = readAmounts(t, account, client.Period{Start: times[2]})
		require.ErrorContains(t, err, "the newest entry of")
	})
}

func TestGatewayThatSendsEntriesSlowlyIsReplaced(t *testing.T) {
	const entryCount, entryDelay = 30, 3900 * time.Millisecond
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		payEachSecond(t, n, openAccount(n.newClient(client.Options{}), n.GetAccount(0, 1)), entryCount)
		for _, gateway := range n.shards[0].gateways[1:] {
			gateway.fault.Store(&gatewayFault{entryDelay: entryDelay})
		}
		for range 10 { // A new client asks the gateways in a new random order.
			startedAt := time.Now()
			amounts, err := readAmounts(t, openAccount(n.newClient(client.Options{}), n.GetAccount(0, 1)), client.Period{})
			require.NoError(t, err)
			require.Equal(t, listAmounts(1, entryCount), amounts)
			require.Less(t, time.Since(startedAt), gatewaysPerShard*entryDelay, "ReadStatement")

			startedAt = time.Now()
			account, errDone := openAccount(n.newClient(client.Options{}), n.GetAccount(0, 1)), errors.New("done")
			require.ErrorIs(t, account.FollowEntries(t.Context(), 0, func(entry *protocol.Receipt) error {
				if entry.Sequence == entryCount {
					return errDone
				}
				return nil
			}), errDone)
			require.Less(t, time.Since(startedAt), gatewaysPerShard*entryDelay, "FollowEntries")
		}

		n.shards[0].gateways[0].fault.Store(&gatewayFault{entryDelay: entryDelay})
		amounts, err := readAmounts(t, openAccount(n.newClient(client.Options{}), n.GetAccount(0, 1)), client.Period{})
		require.NoError(t, err, "every gateway is slow")
		require.Equal(t, listAmounts(1, entryCount), amounts)
		time.Sleep(entryDelay) // The last handler ends.
	})
}

func TestFeedResumesAndOutlastsWithholdingGateways(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{EpochDuration: 7 * time.Second, Stakes: []uint64{1}}, func(t *testing.T, n *mockNetwork) {
		connected := n.newClient(client.Options{})
		payer := openAccount(connected, n.GetAccount(0, 1))
		payee := openAccount(n.newClient(client.Options{}), n.GetAccount(1, 2))
		payEachSecond(t, n, payer, 5)
		require.ErrorContains(t, payee.FollowEntries(t.Context(), 6, nil), "the account has 5 entries")
		go func() {
			time.Sleep(time.Hour) // Several tokens expire.
			for _, gateway := range n.shards[1].gateways[1:] {
				gateway.fault.Store(&gatewayFault{isWithholding: true})
			}
			_, _ = payer.Pay(t.Context(), client.Payment{Recipient: payee.GetAddress(), Amount: 6, Reference: []byte("invoice")})
		}()
		var amounts []uint64
		errDone := errors.New("done")
		require.ErrorIs(t, payee.FollowEntries(t.Context(), 2, func(entry *protocol.Receipt) error {
			require.Equal(t, "invoice", string(entry.Reference))
			amounts = append(amounts, entry.Amount)
			if entry.Amount == 6 {
				return errDone
			}
			return nil
		}), errDone)
		require.Equal(t, listAmounts(3, 6), amounts)
	})
}

func TestLookups(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		connected := n.newClient(client.Options{})
		account, transaction := openAccount(connected, n.GetAccount(0, 1)), n.signTransfer(1, 1)
		_, err := connected.LookUpID(t.Context(), 0, transaction.ID)
		require.ErrorIs(t, err, client.ErrNotFound)

		n.shards[1].isStalled.Store(true)
		require.Equal(t, client.StatusDebited, executeTransaction(t, connected, transaction).Status)
		result, err := connected.LookUpID(t.Context(), 0, transaction.ID)
		require.NoError(t, err)
		require.Equal(t, client.StatusDebited, result.Status)

		time.AfterFunc(time.Minute, func() { n.shards[1].isStalled.Store(false) })
		repeated := client.Payment{Recipient: transaction.Recipient, Amount: 1, Nonce: 1}
		settled, err := account.Pay(t.Context(), repeated)
		require.NoError(t, err)
		require.Equal(t, executeTransaction(t, connected, transaction), settled)
		result, err = account.LookUpNonce(t.Context(), 1)
		require.NoError(t, err)
		require.Equal(t, settled, result)
		result, err = connected.LookUpID(t.Context(), 1, transaction.ID)
		require.NoError(t, err)
		require.Equal(t, settled.Credit, result.Credit)

		repeated.Amount++
		result, err = account.Pay(t.Context(), repeated)
		require.NoError(t, err)
		require.Equal(t, client.StatusNotExecuted, result.Status)

		other := executeTransaction(t, connected, n.signTransfer(0, 2))
		for _, gateway := range n.shards[0].gateways {
			gateway.fault.Store(&gatewayFault{alterProof: func(proven *api.ProvenReceipts) {
				location := n.shards[0].byID[other.ID]
				proven.ReceiptProof = codec.Encode(n.shards[0].Chain.ProveReceipts(location.height, location.index))
			}})
		}
		_, err = connected.LookUpID(t.Context(), 0, transaction.ID)
		require.ErrorContains(t, err, "match another request")
		_, err = account.LookUpNonce(t.Context(), 1)
		require.ErrorContains(t, err, "match another request")
	})
}

func TestSameShardCreditDoesNotReplaceTheDebit(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{Fee: 2}, func(t *testing.T, n *mockNetwork) {
		transaction := n.signTransfer(0, 1)
		expected := executeTransaction(t, n.newClient(client.Options{}), transaction)
		for _, gateway := range n.shards[0].gateways[1:] {
			gateway.fault.Store(&gatewayFault{alterProof: func(proven *api.ProvenReceipts) {
				debit := n.shards[0].byID[transaction.ID]
				proven.ReceiptProof = codec.Encode(n.shards[0].Chain.ProveReceipts(debit.height, debit.index+1))
			}})
		}
		for range 10 { // A new client asks the gateways in a new random order.
			require.Equal(t, expected, executeTransaction(t, n.newClient(client.Options{}), transaction), "Execute")
			result, err := n.newClient(client.Options{}).LookUpID(t.Context(), 0, transaction.ID)
			require.NoError(t, err)
			require.Equal(t, expected, result, "LookUpID")
		}
	})
}

func TestDelegationRotationAndRecovery(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		connected, address := n.newClient(client.Options{}), n.GetAccount(0, 1).Address
		openWithKey := func(name string) *client.Account {
			return openAccount(connected, ledgertest.Account{Address: address, Key: n.DeriveKey(name)})
		}
		setKeys := func(account *client.Account, name string) client.Status {
			keys := protocol.AccountKeys{Key: n.DeriveKey(name).PublicKey(), RecoveryKey: n.DeriveKey("recovery").PublicKey()}
			result, _ := account.ExecuteOperation(t.Context(), protocol.NewSetAccountKeysOperation(keys))
			return result.Status
		}
		owner, auditorKey := openAccount(connected, n.GetAccount(0, 1)), n.DeriveKey("auditor")
		delegation, err := owner.SignDelegation(t.Context(), auditorKey.PublicKey(), protocol.ScopeBalance, time.Now().Add(time.Hour))
		require.NoError(t, err)
		auditor := connected.OpenAccount(client.AccountConfig{
			Address:    address,
			Signer:     client.NewKeySigner(auditorKey),
			Delegation: delegation,
		})
		payEachSecond(t, n, owner, 1)
		_, err = auditor.GetBalance(t.Context())
		require.NoError(t, err)
		_, err = readAmounts(t, auditor, client.Period{})
		requireRefusal(t, err, api.RefusalCode_REFUSAL_CODE_INVALID_TOKEN)
		_, err = auditor.Pay(t.Context(), client.Payment{Recipient: address, Amount: 1})
		require.ErrorIs(t, err, client.ErrReadOnly)

		require.Equal(t, client.StatusSettled, setKeys(owner, "second"))
		_, err = auditor.GetBalance(t.Context())
		requireRefusal(t, err, api.RefusalCode_REFUSAL_CODE_INVALID_TOKEN)
		require.Equal(t, client.StatusRefused, setKeys(openWithKey("second"), "third"))
		require.Equal(t, client.StatusSettled, setKeys(openWithKey("recovery"), "third"))
		payEachSecond(t, n, openWithKey("third"), 1)
	})
}

type failingSigner struct{ client.Signer }

func (failingSigner) Sign(context.Context, []byte) (protocol.Signature, error) {
	return protocol.Signature{}, context.DeadlineExceeded
}

func TestInvalidPaymentFailsBeforeAnyRequest(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		connected, owner := n.newClient(client.Options{}), n.GetAccount(0, 1)
		// Every request of an account needs a signature, so this signer would turn any I/O into another error.
		signer := failingSigner{client.NewKeySigner(owner.Key)}
		account := connected.OpenAccount(client.AccountConfig{Address: owner.Address, Signer: signer})
		for expected, payment := range map[string]client.Payment{
			"invalid amount":              {Recipient: owner.Address},
			"unknown shard":               {Recipient: protocol.Address{Shard: 9}, Amount: 1},
			"reference has 65":            {Recipient: owner.Address, Amount: 1, Reference: make([]byte, 65)},
			"valid_until":                 {Recipient: owner.Address, Amount: 1, ValidUntil: time.Now().Add(25 * time.Hour)},
			"it has 256 bytes":            {Recipient: owner.Address, Amount: 1, Key: strings.Repeat("k", 256)},
			"together with a payment key": {Recipient: owner.Address, Amount: 1, Key: "k", Nonce: 1},
			"belong to payment keys":      {Recipient: owner.Address, Amount: 1, Nonce: protocol.KeyedNonceBase + 1},
		} {
			_, err := account.Pay(t.Context(), payment)
			require.ErrorContains(t, err, expected)
		}
		_, err := account.CancelKey(t.Context(), "")
		require.ErrorIs(t, err, protocol.ErrInvalidPaymentKey)
		_, err = account.Pay(t.Context(), client.Payment{Recipient: owner.Address, Amount: 1, Nonce: 1})
		require.ErrorIs(t, err, context.DeadlineExceeded)
	})
}

// openLaggingPayee returns an account with two entries, which for one second no gateway shows in its balance.
func openLaggingPayee(t *testing.T, n *mockNetwork) *client.Account {
	payee := openAccount(n.newClient(client.Options{}), n.GetAccount(0, 2))
	token, err := payee.IssueToken(t.Context(), protocol.ScopeBalance)
	require.NoError(t, err)
	time.Sleep(2 * idleBlockInterval)
	view, err := n.shards[0].FetchAccount(t.Context(), token, 0, 0)
	require.NoError(t, err)
	for _, gateway := range n.shards[0].gateways {
		gateway.fault.Store(&gatewayFault{laggingView: view})
		time.AfterFunc(time.Second, func() { gateway.fault.Store(nil) })
	}
	payer := n.newClient(client.Options{})
	executeTransaction(t, payer, n.signTransfer(0, 1))
	executeTransaction(t, payer, n.signTransfer(0, 2))
	return payee
}

func TestFeedResumesAtGatewaysThatLagBehindItsLastEntry(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		errDone := errors.New("done")
		require.ErrorIs(t, openLaggingPayee(t, n).FollowEntries(t.Context(), 1, func(*protocol.Receipt) error { return errDone }), errDone)
	})
}

func TestProxyFeedResumesAtGatewaysThatLagBehindItsLastEntry(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		handler := proxy.NewHandler(proxy.Config{Account: openLaggingPayee(t, n), Token: "token", Timeout: time.Minute})
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		request := httptest.NewRequestWithContext(ctx, http.MethodGet, "/v1/feed?after=1", nil)
		response := httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer token")
		require.PanicsWithValue(t, http.ErrAbortHandler, func() { handler.ServeHTTP(response, request) }, "the feed runs until ctx ends")
		require.Contains(t, response.Body.String(), `"sequence":2`)
	})
}
