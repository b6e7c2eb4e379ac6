package cli_test

import (
	"cmp"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/sdk/jsonview"
	"github.com/nalora/nalora/protocol"
)

// ledgerHistory is the verified statements of a payer that has only paid under keys, and of its payees. Its checks use none of
// the client's settlement code.
type ledgerHistory struct {
	closing       *client.Balance                           // The payer's.
	entries       map[protocol.PaymentKey]*protocol.Receipt // The payer's.
	credits       map[protocol.Hash]*protocol.Receipt       // By transaction ID.
	payeeBalances map[protocol.Address]uint64
}

func readLedgerHistory(t *testing.T, payer *client.Account, payees []*client.Account) *ledgerHistory {
	history := &ledgerHistory{
		entries: map[protocol.PaymentKey]*protocol.Receipt{}, credits: map[protocol.Hash]*protocol.Receipt{},
		payeeBalances: map[protocol.Address]uint64{},
	}
	period := client.Period{End: time.Now()}
	statement, err := payer.ReadStatement(t.Context(), period, func(entry *protocol.Receipt) error {
		if earlier := history.entries[entry.PaymentKey]; earlier != nil {
			return fmt.Errorf("violation: entries %d and %d have one key", earlier.Sequence, entry.Sequence)
		}
		history.entries[entry.PaymentKey] = new(*entry)
		return nil
	})
	require.NoError(t, err)
	history.closing = statement.Current
	for _, payee := range payees {
		statement, err := payee.ReadStatement(t.Context(), period, func(entry *protocol.Receipt) error {
			if history.credits[entry.TransactionID] != nil {
				return fmt.Errorf("violation: transaction %s is credited twice", entry.TransactionID)
			}
			history.credits[entry.TransactionID] = new(*entry)
			return nil
		})
		require.NoError(t, err)
		history.payeeBalances[payee.GetAddress()] = statement.Current.Account.Balance
	}
	return history
}

func getContent(entry *protocol.Receipt) paymentContent {
	return paymentContent{entry.Counterparty, entry.Amount, string(entry.Reference)}
}

// checkBalances requires one equal credit per debit, one fee per entry, and the balances that follow from those.
func (h *ledgerHistory) checkBalances(t *testing.T, openingBalance uint64) {
	expectedBalance, expectedPayeeBalances, debitCount := openingBalance, map[protocol.Address]uint64{}, 0
	for _, entry := range h.entries {
		expectedBalance -= faultFee
		if entry.Kind != protocol.ReceiptDebit {
			continue
		}
		debitCount++
		expectedBalance -= entry.Amount
		expectedPayeeBalances[entry.Counterparty] += entry.Amount
		credit := h.credits[entry.TransactionID]
		require.NotNil(t, credit, "violation: entry %d has no credit", entry.Sequence)
		require.Equal(t, getContent(entry), paymentContent{credit.Account, credit.Amount, string(credit.Reference)},
			"violation: the credit")
	}
	require.Equal(t, debitCount, len(h.credits), "violation: the number of credits")
	require.Equal(t, expectedBalance, h.closing.Account.Balance, "violation: the payer's balance")
	require.Equal(t, expectedPayeeBalances, h.payeeBalances, "violation: the payees' balances")
}

// buildFinalResult returns the only true final response for the key of entry.
func (h *ledgerHistory) buildFinalResult(key string, entry *protocol.Receipt) jsonview.Result {
	result := jsonview.Result{
		Key: key, ID: entry.TransactionID, Nonce: entry.Nonce, IsFinal: true, ISO20022: "RJCT", Fee: faultFee, Time: entry.Time.Time(),
		PaymentKeyHash: entry.PaymentKey,
	}
	if entry.Kind == protocol.ReceiptCancelled {
		result.Status, result.Reason = client.StatusNotExecuted, "cancelled"
		return result
	}
	result.Sender, result.Recipient, result.Amount, result.Text = entry.Account, entry.Counterparty, entry.Amount, string(entry.Reference)
	if entry.Kind == protocol.ReceiptRejected {
		result.Status, result.Reason = client.StatusRejected, "insufficient_funds"
	} else {
		result.Status, result.ISO20022, result.Time = client.StatusSettled, "ACCC", h.credits[entry.TransactionID].Time.Time()
	}
	return result
}

// checkCalls requires that each key's entry is what one of its calls asked for, and that every response is true.
// It returns the number of responses of each kind.
func (h *ledgerHistory) checkCalls(t *testing.T, calls []*proxyCall) (responseCounts map[string]int) {
	responseCounts, isRequested := map[string]int{}, map[protocol.PaymentKey]bool{}
	for _, call := range calls {
		key, err := protocol.HashPaymentKey(h.closing.Account.Address, call.Key)
		require.NoError(t, err)
		entry := h.entries[key]
		require.NotNil(t, entry, "violation: %s has no entry", call.Key)
		isCancelled, hasContent := entry.Kind == protocol.ReceiptCancelled, getContent(entry) == call.Content
		isRequested[key] = isRequested[key] || (isCancelled && call.Kind == callCancel) || (hasContent && call.Kind == callPay)
		isConflict := call.Kind == callPay && !isCancelled && !hasContent
		for _, response := range call.Responses {
			responseCounts[fmt.Sprint(call.Kind, ": ", cmp.Or(string(response.Status), response.ErrorCode, "no response"))]++
			if !h.isTrueResponse(call.Key, entry, isConflict, response) {
				require.Fail(t, "violation: a false response", "call %+v\nresponse %+v\nentry %+v", call, response, entry)
			}
		}
	}
	for key, entry := range h.entries {
		require.True(t, isRequested[key], "violation: no call asked for entry %d", entry.Sequence)
		require.Equal(t, entry.Amount >= overdraftAmount, entry.Kind == protocol.ReceiptRejected,
			"violation: the kind of entry %d", entry.Sequence)
	}
	return responseCounts
}

// isTrueResponse takes the entry of key, and whether that has other content than the request.
func (h *ledgerHistory) isTrueResponse(key string, entry *protocol.Receipt, isConflict bool, response proxyResponse) bool {
	switch response.StatusCode {
	case http.StatusOK:
		return !isConflict && response.Result == h.buildFinalResult(key, entry)
	case http.StatusConflict:
		return isConflict
	case http.StatusAccepted:
		isDebited := !isConflict && entry.Kind == protocol.ReceiptDebit && response.ID == entry.TransactionID
		return !response.IsFinal && (response.Status == client.StatusUnknown || response.Status == client.StatusRefused ||
			(response.Status == client.StatusDebited && isDebited))
	case 0, http.StatusNotFound, http.StatusTooManyRequests, http.StatusServiceUnavailable:
		return response.Status == ""
	}
	return false
}
