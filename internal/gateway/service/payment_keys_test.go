package service

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const testRecentKeys = 4

// newKeyFixture returns a gateway of a shard that remembers testRecentKeys payment keys.
func newKeyFixture(t *testing.T) *fixture {
	return newFixture(t, func(options *ledgertest.Options) {
		options.RecentKeys, options.Currency = testRecentKeys, protocol.Currency{Code: "EUR", Decimals: 2}
	})
}

// newPayment returns a keyed transfer of account 1 with the newest key point, after applying each change to it.
func (f *fixture) newPayment(name string, changes ...func(*content)) content {
	payment := f.source.NewKeyedContent(f.source.GetAccount(1), name, f.source.GetAccount(7).Address, 10)
	payment.ValidUntil = f.source.State.Head().Header.Time.Add(time.Hour)
	for _, change := range changes {
		change(&payment)
	}
	return payment
}

func (f *fixture) signPayment(name string, changes ...func(*content)) *protocol.Transaction {
	return f.newPayment(name, changes...).Sign(f.source.GetAccount(1).Key)
}

// forgetKeys makes the shard forget every earlier key, and returns the keys that it used for that.
func (f *fixture) forgetKeys() (keys []protocol.PaymentKey) {
	for range testRecentKeys + 1 {
		payment := f.signPayment(fmt.Sprint("filler ", f.appliedHeight))
		f.commitTransactions(payment)
		keys = append(keys, payment.PaymentKey)
	}
	return keys
}

// rotateKey replaces the signing key of account 1, and returns the new one.
func (f *fixture) rotateKey() *protocol.PrivateKey {
	nextKey := f.network.DeriveKey("next")
	operation := protocol.NewSetAccountKeysOperation(protocol.AccountKeys{Key: nextKey.PublicKey()})
	f.commitTransactions(f.source.SignOperation(f.source.GetAccount(1), operation))
	return nextKey
}

func resetPoint(c *content) { c.KeyPoint = 0 }

func TestConcurrentSigningsOfOnePaymentGetOneReceipt(t *testing.T) {
	f := newKeyFixture(t)
	var signings []*protocol.Transaction
	var waits []func() []elementResponse
	for host := range protocol.Timestamp(3) {
		signings = append(signings, f.signPayment("invoice", func(c *content) { c.ValidUntil += host }))
		waits = append(waits, f.submit(signings[host]))
	}
	f.source.AppendBlock(f.receiveBatches(1))
	f.deliverBlocks()
	receipt := f.source.Results[f.appliedHeight].Receipts[0]
	for host, waitForResponses := range waits {
		require.Equal(t, []elementResponse{{receipt: receipt}}, waitForResponses())
		response, err := f.SubmitOne(f.ctx, &api.SubmitOneRequest{Transaction: signings[host].Bytes()})
		require.NoError(t, err)
		require.Equal(t, "settled", response.GetResult())
		require.Equal(t, receipt.PaymentKey.String(), response.GetReceipt().GetPaymentKey())
	}
	other := f.signPayment("invoice", func(c *content) { c.Amount++ })
	response, err := f.SubmitOne(f.ctx, &api.SubmitOneRequest{Transaction: other.Bytes()})
	require.NoError(t, err)
	require.Equal(t, "conflict", response.GetResult())
	require.Empty(t, f.batches)
}

func TestUsedKeyGetsItsReceiptAtAnyAgeAndBeforeAnyRefusal(t *testing.T) {
	f := newKeyFixture(t)
	first := f.signPayment("invoice")
	expected := []elementResponse{{receipt: f.commitTransactions(first).Receipts[0]}}
	for range 2 {
		require.Equal(t, expected, f.submit(first)())
		for _, change := range []func(*content){
			resetPoint,
			func(c *content) { c.KeyPoint, c.Amount = 0, 11 },
			func(c *content) { c.ValidUntil = f.network.Genesis.Time },
			func(c *content) { c.MaxFee = testFee - 1 },
			func(c *content) { c.KeyPoint++ },
		} {
			require.Equal(t, expected, f.submit(f.signPayment("invoice", change))())
		}
		f.forgetKeys()
	}
	require.Empty(t, f.batches)
}

func TestUnusedKeyGetsTheRefusalOfItsCause(t *testing.T) {
	f := newKeyFixture(t)
	f.forgetKeys()
	for expected, change := range map[string]func(*content){
		"STALE_POINT":     resetPoint,
		"NOT_CAUGHT_UP":   func(c *content) { c.KeyPoint++ },
		"FEE_ABOVE_LIMIT": func(c *content) { c.MaxFee = testFee - 1 },
		"EXPIRED":         func(c *content) { c.ValidUntil = f.network.Genesis.Time },
		"INVALID_NONCE":   func(c *content) { c.Nonce = 1 },
		"INVALID_PAYLOAD": func(c *content) { c.Kind, c.Nonce, c.PaymentKey = protocol.KindImport, 1, protocol.PaymentKey{} },
	} {
		require.Equal(t, []elementResponse{{refusal: expected}}, f.submit(f.signPayment("invoice", change))())
	}
	require.Empty(t, f.batches)
}

func TestOnlyTheCurrentSigningKeyLearnsWhetherAPaymentKeyIsUsed(t *testing.T) {
	f := newKeyFixture(t)
	old := f.signPayment("old")
	oldReceipt := f.commitTransactions(old).Receipts[0]
	f.forgetKeys()
	recentReceipt := f.commitTransactions(f.signPayment("recent")).Receipts[0]
	nextKey := f.rotateKey()
	for name, expected := range map[string]elementResponse{
		"old": {receipt: oldReceipt}, "recent": {receipt: recentReceipt}, "unused": {refusal: "STALE_POINT"},
	} {
		payment := f.newPayment(name, resetPoint)
		responses := f.submit(forgeSignature(payment.Sign(nextKey)), payment.Sign(f.source.GetAccount(2).Key),
			payment.Sign(f.source.GetAccount(1).Key), payment.Sign(nextKey))()
		wrongKey := elementResponse{refusal: "WRONG_KEY"}
		require.Equal(t, []elementResponse{{refusal: "INVALID_SIGNATURE"}, wrongKey, wrongKey, expected}, responses, name)
	}
	require.Equal(t, []elementResponse{{receipt: oldReceipt}}, f.submit(old)(), "the executed bytes prove their ID")
	_, err := f.GetKeyReceipt(f.ctx, &api.GetKeyReceiptRequest{Token: f.newToken(1), PaymentKey: old.PaymentKey.String()})
	requireRefusal(t, "INVALID_TOKEN", err)
	_, err = f.ListPaymentKeys(f.ctx, &api.ListPaymentKeysRequest{Token: f.newToken(1), Count: 1})
	requireRefusal(t, "INVALID_TOKEN", err)
}

func TestPendingSigningOfARevokedKeyGetsNoReceipt(t *testing.T) {
	f := newKeyFixture(t)
	waitForResponses := f.submit(f.signPayment("invoice"))
	f.receiveBatches(1)
	nextKey := f.rotateKey()
	require.NotEmpty(t, f.commitTransactions(f.newPayment("invoice").Sign(nextKey)).Receipts)
	require.Equal(t, []elementResponse{{refusal: "WRONG_KEY"}}, waitForResponses())
}

func TestKeyedReceiptIsFoundByKeyAndByItsAssignedNonce(t *testing.T) {
	f := newKeyFixture(t)
	payment := f.signPayment("invoice")
	expected := f.commitTransactions(payment).Receipts[:1]
	byKey, err := f.GetKeyReceipt(f.ctx, &api.GetKeyReceiptRequest{Token: f.newToken(1), PaymentKey: payment.PaymentKey.String()})
	require.NoError(t, err)
	require.Equal(t, expected, f.verifyReceipts(byKey.GetReceiptProof()))
	byNonce, err := f.GetNonceReceipt(f.ctx, &api.GetNonceReceiptRequest{Token: f.newToken(1), Nonce: expected[0].Nonce})
	require.NoError(t, err)
	require.Equal(t, expected, f.verifyReceipts(byNonce.GetReceiptProof()))

	_, err = f.GetNonceReceipt(f.ctx, &api.GetNonceReceiptRequest{Token: f.newToken(1), Nonce: expected[0].Nonce + 1})
	requireRefusal(t, "NOT_FOUND", err)
	_, err = f.GetKeyReceipt(f.ctx, &api.GetKeyReceiptRequest{Token: f.newToken(7), PaymentKey: payment.PaymentKey.String()})
	requireRefusal(t, "NOT_FOUND", err)
	_, err = f.GetKeyReceipt(f.ctx, &api.GetKeyReceiptRequest{Token: f.newToken(1), PaymentKey: "invoice"})
	requireRefusal(t, "MALFORMED", err)
}

func TestListPaymentKeysReturnsExactlyTheRequestedRange(t *testing.T) {
	f := newKeyFixture(t)
	keys, token := f.forgetKeys(), f.newToken(1)
	response, err := f.ListPaymentKeys(f.ctx, &api.ListPaymentKeysRequest{Token: token, AfterCount: 3, Count: 2})
	require.NoError(t, err)
	require.Equal(t, append(keys[3][:], keys[4][:]...), response.GetPaymentKeys())
	account := f.source.GetAccount(1)
	balanceToken := codec.Encode(protocol.NewReadToken(f.newGrant(account, protocol.ScopeBalance), account.Key))
	for request, expected := range map[*api.ListPaymentKeysRequest]string{
		{Token: token}: "MALFORMED",
		{Token: token, Count: api.MaxPageKeys + 1}:           "MALFORMED",
		{Token: token, AfterCount: 3, Count: 3}:              "NOT_FOUND",
		{Token: token, AfterCount: math.MaxUint64, Count: 2}: "NOT_FOUND",
		{Token: f.newToken(100), Count: 1}:                   "NOT_FOUND",
		{Token: balanceToken, Count: 1}:                      "INVALID_TOKEN",
	} {
		_, err := f.ListPaymentKeys(f.ctx, request)
		requireRefusal(t, expected, err)
	}
}

func TestTariffIsProvedAndShownInTheStatus(t *testing.T) {
	f := newKeyFixture(t)
	response, err := f.GetTariff(f.ctx, &api.GetTariffRequest{})
	require.NoError(t, err)
	var proof protocol.TariffProof
	require.NoError(t, codec.Decode(response.GetTariffProof(), &proof))
	f.verifyHeader(&proof.Header)
	require.NoError(t, proof.VerifyInclusion(len(f.network.Genesis.Shards)))
	require.Equal(t, protocol.Tariff{Fee: testFee, Currency: f.network.Genesis.Currency}, proof.Tariff)
	status, err := f.GetStatus(f.ctx, &api.GetStatusRequest{})
	require.NoError(t, err)
	for _, currency := range []*api.Currency{response.GetCurrency(), status.GetCurrency()} {
		require.Equal(t, "EUR", currency.GetCode())
		require.EqualValues(t, 2, currency.GetDecimals())
	}
}
