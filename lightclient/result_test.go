package lightclient_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
)

func TestReceiptMatchesOnlyItsOwnQuestion(t *testing.T) {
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

func TestReceiptMatchesEverySigningOfItsPayment(t *testing.T) {
	f := newFixture(t, ledgertest.Options{})
	source := f.shards[0].Chain
	payee := source.GetAccount(2).Address
	sign := func(key string, nonce uint64, kind protocol.TransactionKind, amount uint64, validity time.Duration) *protocol.Transaction {
		content := protocol.TransactionContent{
			Network: f.network.ID, Kind: kind, Sender: f.owner.Address, Recipient: payee, Amount: amount, Nonce: nonce,
			ValidUntil: f.getTip().Time.Add(validity), HasMaxFee: true,
		}
		if kind == protocol.KindCancel {
			content.Recipient = content.Sender
		}
		content.PaymentKey, _ = protocol.HashPaymentKey(f.owner.Address, key)
		return content.Sign(f.owner.Key)
	}
	receipts := source.AppendTransactions(
		sign("paid", 0, protocol.KindTransfer, 5, time.Hour), sign("", 1, protocol.KindTransfer, 5, time.Hour),
		sign("cancelled", 0, protocol.KindCancel, 0, time.Hour), sign("imported", 1, protocol.KindImport, 5, time.Hour),
	).Receipts
	for _, test := range []struct {
		key           string
		nonce, amount uint64
		kind          protocol.TransactionKind
		expected      []lightclient.Status
	}{
		{key: "paid", amount: 5, expected: []lightclient.Status{lightclient.StatusSettled}},
		{key: "paid", amount: 6, expected: []lightclient.Status{lightclient.StatusConflict}},
		{key: "paid", kind: protocol.KindCancel, expected: []lightclient.Status{lightclient.StatusSettled}},
		{key: "other key", amount: 5},
		{key: "cancelled", amount: 5, expected: []lightclient.Status{lightclient.StatusNotExecuted}},
		{key: "imported", amount: 5, expected: []lightclient.Status{lightclient.StatusImported}},
		{key: "imported", amount: 6, expected: []lightclient.Status{lightclient.StatusConflict}},
		{nonce: 1, amount: 5, expected: []lightclient.Status{lightclient.StatusSettled}},
		{nonce: 1, amount: 6, expected: []lightclient.Status{lightclient.StatusNotExecuted}},
		{nonce: 2, amount: 5},
	} {
		var proved []lightclient.Status
		for index := range receipts {
			status := lightclient.ClassifyReceipt(sign(test.key, test.nonce, test.kind, test.amount, 2*time.Hour), &receipts[index])
			if status != lightclient.StatusUnknown {
				proved = append(proved, status)
			}
		}
		require.Equal(t, test.expected, proved, "%+v", test)
	}
}

func TestISO20022Codes(t *testing.T) {
	for status, code := range map[lightclient.Status]string{
		lightclient.StatusSettled: "ACCC", lightclient.StatusDebited: "ACSC", lightclient.StatusRejected: "RJCT",
		lightclient.StatusNotExecuted: "RJCT", lightclient.StatusRefused: "PDNG", lightclient.StatusUnknown: "PDNG",
		lightclient.StatusConflict: "PDNG",
	} {
		require.Equal(t, code, status.GetISO20022Code())
	}
}
