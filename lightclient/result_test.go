package lightclient_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/ledger/ledgertest"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
)

func TestReceiptAnswersOnlyItsOwnQuestion(t *testing.T) {
	f := newFixture(t, ledgertest.Options{})
	source, destination := f.shards[0].Chain, f.shards[1].Chain
	payer := f.owner
	payee := source.GetAccount(2)
	validUntil := f.getTip().Time.Add(protocol.MaxValidity)
	local := f.network.SignTransfer(payer, payee.Address, 5, 1, validUntil)
	remote := f.network.SignTransfer(payer, destination.GetAccount(1).Address, 5, 2, validUntil)
	overdraft := f.network.SignTransfer(payer, payee.Address, 2*initialBalance, 4, validUntil)
	transactions := map[string]*protocol.Transaction{
		"local": local, "remote": remote, "overdraft": overdraft,
		"conflict": f.network.SignTransfer(payer, payee.Address, 6, 1, validUntil),
		"skipped":  f.network.SignTransfer(payer, payee.Address, 5, 3, validUntil),
		"unsent":   f.network.SignTransfer(payer, payee.Address, 5, 5, validUntil),
		// The credit of local is a receipt of this sender with this nonce.
		"payee's": f.network.SignTransfer(payee, payer.Address, 5, 1, validUntil),
	}
	sliding := f.network.SignTransfer(payer, payee.Address, 1, 4+protocol.NonceWindow, validUntil)
	receipts := slices.Concat(source.AppendTransactions(local, remote, overdraft, sliding).Receipts,
		destination.ReceiveFrom(source).Receipts)
	proved := map[string][]lightclient.Status{}
	for name, transaction := range transactions {
		for index := range receipts {
			if status := lightclient.ClassifyReceipt(transaction, &receipts[index]); status != lightclient.StatusUnknown {
				proved[name] = append(proved[name], status)
			}
		}
	}
	require.Equal(t, map[string][]lightclient.Status{
		"local":     {lightclient.StatusSettled, lightclient.StatusSettled},
		"remote":    {lightclient.StatusDebited, lightclient.StatusSettled},
		"overdraft": {lightclient.StatusRejected},
		"conflict":  {lightclient.StatusNotExecuted},
		"skipped":   {lightclient.StatusNotExecuted},
	}, proved)
}

func TestExpiryNeedsALaterHeaderAndAnUnusedNonceInsideTheWindow(t *testing.T) {
	f := newFixture(t, ledgertest.Options{})
	sender := &lightclient.Balance{Account: protocol.Account{Address: f.owner.Address}, Header: protocol.Header{Time: 100}}
	isProved := func(account ledgertest.Account, nonce uint64, validUntil protocol.Timestamp) bool {
		return lightclient.IsExpiryProved(f.network.SignTransfer(account, f.owner.Address, 1, nonce, validUntil), sender)
	}
	sender.Account.Nonces.Use(2)
	require.True(t, isProved(f.owner, 1, 99))
	require.True(t, isProved(f.owner, 3, 99))
	require.False(t, isProved(f.owner, 2, 99), "the nonce is used")
	require.False(t, isProved(f.owner, 1, 100), "the header is not later")
	require.False(t, isProved(f.network.GetAccount(0, 2), 1, 99), "the state is another account's")
	sender.Account.Nonces.Use(2 + protocol.NonceWindow)
	require.False(t, isProved(f.owner, 2, 99), "the nonce has left the window")
}

func TestISO20022Codes(t *testing.T) {
	for status, code := range map[lightclient.Status]string{
		lightclient.StatusSettled: "ACCC", lightclient.StatusDebited: "ACSC", lightclient.StatusRejected: "RJCT",
		lightclient.StatusNotExecuted: "RJCT", lightclient.StatusRefused: "PDNG", lightclient.StatusUnknown: "PDNG",
	} {
		require.Equal(t, code, status.GetISO20022Code())
	}
}
