package cli_test

import (
	"encoding/json"
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/mobile"
)

// transferRefusingSigner ends a call of Pay between the storing and the signing, as a killed app does.
type transferRefusingSigner struct{ mobile.Signer }

func (s transferRefusingSigner) Sign(message []byte) ([]byte, error) {
	if strings.HasPrefix(string(message), "NTX") {
		return nil, errors.New("the app was killed")
	}
	return s.Signer.Sign(message)
}

type debitCounter struct{ atomic.Int32 }

func (c *debitCounter) OnDebited() { c.Add(1) }

func TestMobileWalletPaysResumesAndRefunds(t *testing.T) {
	user := newTerminal(t)
	network, err := client.LoadNetwork(user.startDevnet("--shards", "2", "--validators", "1", "--fee", "1").Network)
	require.NoError(t, err)
	networkJSON, err := json.Marshal(map[string]any{"genesis": network.Genesis, "gateways": network.Gateways})
	require.NoError(t, err)
	createSigner := func() mobile.Signer {
		words, err := mobile.GeneratePhrase()
		require.NoError(t, err)
		signer, err := mobile.CreatePhraseSigner(words)
		require.NoError(t, err)
		return signer
	}
	openWallet := func(shard int, signer mobile.Signer) *mobile.Wallet {
		options := &mobile.Options{NetworkJSON: string(networkJSON), StateDirectory: user.joinPath("app"), Shard: shard}
		wallet, err := mobile.OpenWallet(options, signer)
		require.NoError(t, err)
		t.Cleanup(wallet.Close)
		return wallet
	}
	signer := createSigner()
	killed, shop := openWallet(0, transferRefusingSigner{signer}), openWallet(1, createSigner())
	user.runCommand("wallet", "send", killed.GetAddress(), "1000")
	key, err := killed.GenerateKey()
	require.NoError(t, err)
	payment := mobile.Payment{Key: key, Recipient: shop.GetAddress(), Amount: 250, Reference: "März", MaxFee: 1}
	result, err := killed.Pay(&payment, nil)
	require.NoError(t, err)
	require.False(t, result.IsFinal)
	killed.Close()

	wallet, debits := openWallet(0, signer), &debitCounter{}
	_, err = wallet.Pay(&mobile.Payment{Key: key, Recipient: shop.GetAddress(), Amount: 251, MaxFee: 1}, nil)
	require.ErrorContains(t, err, "names another pending payment")
	for range 2 {
		pending, err := wallet.ListPendingPayments()
		require.NoError(t, err)
		require.Equal(t, 1, pending.GetCount())
		require.Equal(t, payment, *pending.GetPayment(0))
		result, err = wallet.Pay(pending.GetPayment(0), debits)
		require.NoError(t, err)
		require.Equal(t, mobile.Result{ID: result.ID, Key: key, Status: "settled", IsFinal: true, Fee: 1}, *result)
	}
	require.Positive(t, debits.Load())
	require.NoError(t, wallet.ForgetPayment(key))
	for _, invalid := range []*mobile.Payment{
		nil, {}, {Recipient: shop.GetAddress(), Amount: 1}, {Key: "a", Recipient: shop.GetAddress(), Amount: -1},
		{Key: "a", Recipient: shop.GetAddress(), Amount: 1, MaxFee: -1},
		{Key: "a", Recipient: shop.GetAddress(), Amount: 1, Reference: "\xff"},
	} {
		_, err := wallet.Pay(invalid, nil)
		require.Regexp(t, "^invalid_input: ", err, "%+v", invalid)
	}
	pending, err := wallet.ListPendingPayments()
	require.NoError(t, err)
	require.Zero(t, pending.GetCount())

	request, err := shop.CreateRequest(100, "order 1", 0)
	require.NoError(t, err)
	for range 2 {
		result, err = wallet.PayRequest(request.Link, 1, false, nil)
		require.NoError(t, err)
		require.Equal(t, "settled", result.Status)
	}
	refund, err := shop.Refund(result.ID, "return-1", 40, 1)
	require.NoError(t, err)
	require.Equal(t, "settled", refund.Status)
	user.waitUntil("the balance includes the refund", func() bool {
		balance, err := wallet.GetBalance()
		require.NoError(t, err)
		return balance.EntryCount == 4
	})
	entries, err := wallet.ListEntries(1, 4)
	require.NoError(t, err)
	for index, expected := range []int64{1000, -251, -101, 40} {
		require.Equal(t, expected, entries.GetEntry(index).BalanceChange)
	}
	require.Nil(t, entries.GetEntry(4))

	hold, err := wallet.Authorize(&mobile.AuthorizationTerms{
		Key: "hold", Type: "hold", CaptureKey: shop.GetPublicKey(), Amount: 50, MaxFee: 1, Payees: shop.GetAddress(),
	})
	require.NoError(t, err)
	given, err := wallet.ListAuthorizations()
	require.NoError(t, err)
	require.Equal(t, hold.AuthorizationID, given.GetAuthorization(0).ID)
	verified, err := shop.GetAuthorization(hold.AuthorizationID)
	require.NoError(t, err)
	require.EqualValues(t, 50, verified.Guaranteed)
	capture := &mobile.Capture{AuthorizationID: hold.AuthorizationID, Number: 1, MaxFee: 1}
	capture.AddLeg("", 20, "part")
	captured, err := shop.Capture(capture, nil)
	require.NoError(t, err)
	proof, err := shop.ExportProof(captured.LegIDs)
	require.NoError(t, err)
	proved, err := wallet.VerifyProof(proof)
	require.NoError(t, err)
	require.EqualValues(t, 19, proved.Amount)
	balance, err := wallet.GetBalance()
	require.NoError(t, err)
	require.Contains(t, []int64{30, 50}, balance.Reserved) // Its gateway can lag the shop's.
	require.ErrorContains(t, wallet.Release(hold.AuthorizationID), "invalid_input")
	require.NoError(t, shop.Release(hold.AuthorizationID))
}
