package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/protocol"
)

func TestOperationHasAFinalResultOnlyIfItsPayloadIsKnown(t *testing.T) {
	for _, test := range []struct {
		key             string
		nonce           uint64
		otherwiseStatus client.Status
	}{{"rotation", 0, client.StatusConflict}, {"", 1, client.StatusNotExecuted}} {
		runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
			owner, first := n.GetAccount(0, 1), n.openHost()
			executeOperation := func(host *client.Account, operation protocol.Operation) client.Result {
				time.Sleep(time.Second)
				content := operation.NewContent(n.ID, owner.Address, test.nonce, protocol.NewTimestamp(time.Now().Add(time.Minute)))
				content.HasMaxFee = true
				content.PaymentKey, _ = protocol.HashPaymentKey(owner.Address, test.key)
				result, err := host.Execute(t.Context(), content.Sign(owner.Key))
				require.Equal(t, result.Status.IsFinal(), err == nil)
				return result
			}
			keys := protocol.AccountKeys{Key: owner.Key.PublicKey()}
			rotation := protocol.NewSetAccountKeysOperation(keys)
			keys.RecoveryKey = n.DeriveKey("recovery").PublicKey()
			otherRotation := protocol.NewSetAccountKeysOperation(keys)

			executed := executeOperation(first, rotation)
			require.Equal(t, client.StatusSettled, executed.Status)
			require.Equal(t, executed, executeOperation(first, rotation))
			require.Equal(t, test.otherwiseStatus, executeOperation(first, otherRotation).Status)
			for _, operation := range []protocol.Operation{rotation, otherRotation} {
				result := executeOperation(n.openHost(), operation)
				require.Equal(t, client.StatusUnknown, result.Status)
				require.Equal(t, executed.Receipt, result.Receipt)
			}
			require.Equal(t, test.otherwiseStatus, executeOperation(n.openHost(), protocol.NewBondOperation(keys.Key, 5)).Status)
		})
	}
}

func TestExecutedOrderIsNeverReportedAsRejected(t *testing.T) {
	runOnNetwork(t, ledgertest.Options{}, func(t *testing.T, n *mockNetwork) {
		firm, ana, ben, cleo := n.GetAccount(0, 1), n.GetAccount(0, 2), n.DeriveKey("ben"), n.DeriveKey("cleo")
		stranger, officer := openAccount(n.newClient(client.Options{}), n.GetAccount(0, 3)), openAccount(n.newClient(client.Options{}), ana)
		submitOrder := func(submitter *client.Account, content protocol.OrderContent, approvers ...*protocol.PrivateKey) client.Result {
			order := protocol.Order{OrderContent: content}
			for _, approver := range approvers {
				order.Approve(approver)
			}
			result, err := submitter.ExecuteOrder(t.Context(), order)
			require.Equal(t, result.Status.IsFinal(), err == nil, "%v", err)
			return result
		}
		validUntil := protocol.NewTimestamp(time.Now().Add(time.Hour))
		setup := protocol.OrderContent{Network: n.ID, Account: firm.Address, Nonce: 1, ValidUntil: validUntil}
		invoice := setup
		invoice.Nonce, invoice.Recipient, invoice.Amount = 2, n.GetAccount(1, 2).Address, 25
		setup.SetOperation(protocol.NewSetQuorumOperation(protocol.QuorumSettings{
			Quorum: protocol.Union{Threshold: 2, Keys: []protocol.PublicKey{ana.Key.PublicKey(), ben.PublicKey(), cleo.PublicKey()}},
		}))
		require.Equal(t, client.StatusSettled, submitOrder(stranger, setup, firm.Key).Status)
		executed := submitOrder(stranger, invoice, ana.Key, ben)
		require.Equal(t, client.StatusSettled, executed.Status)

		require.Equal(t, executed, submitOrder(stranger, invoice, ana.Key, ben, cleo))
		for _, approvers := range [][]*protocol.PrivateKey{{ben, cleo}, {cleo}} {
			require.Equal(t, executed, submitOrder(officer, invoice, approvers...))
			require.Equal(t, client.StatusUnknown, submitOrder(stranger, invoice, approvers...).Status)
		}
		invoice.Amount++
		require.Equal(t, client.StatusNotExecuted, submitOrder(officer, invoice, ben, cleo).Status)
		require.EqualValues(t, 25, n.readReceivedAmount(1))

		cancellation := protocol.OrderContent{Network: n.ID, Account: firm.Address, Nonce: 2, ValidUntil: validUntil}
		cancellation.SetOperation(protocol.Operation{Kind: protocol.KindCancel})
		require.Equal(t, executed, submitOrder(officer, cancellation, ben, cleo), "a late cancellation has the executed order's result")
		require.Equal(t, client.StatusUnknown, submitOrder(stranger, cancellation, ben, cleo).Status)
		cancellation.Nonce++
		cancelled := submitOrder(officer, cancellation, ben, cleo)
		require.Equal(t, client.StatusNotExecuted, cancelled.Status)
		require.Equal(t, cancelled, submitOrder(officer, cancellation, ana.Key, ben))
	})
}
