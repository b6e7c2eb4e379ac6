package payout_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/protocol"
)

const fee = 3

var (
	payerAddress = protocol.NewAddress(0, protocol.PublicKey{2})
	recipient    = protocol.NewAddress(1, protocol.PublicKey{1})
)

// mockLedger gives each payment key, and each nonce that a key was imported for, one final result.
type mockLedger struct {
	mutex          sync.Mutex
	balance        uint64
	blockTime      protocol.Timestamp // Of the header that proves the balance.
	keyResults     map[string]client.Result
	importedNonces map[string]uint64
	nonceResults   map[uint64]client.Result
	paymentCounts  map[string]int // By reference.
	debits         []protocol.Receipt
	// decideStatus returns the outcome of a payment that has no result yet. If beforeReply fails, the reply is lost.
	decideStatus func() client.Status
	beforeReply  func() error
}

func newMockLedger() *mockLedger {
	ledger := &mockLedger{
		balance: 1 << 40, keyResults: map[string]client.Result{}, importedNonces: map[string]uint64{},
		nonceResults: map[uint64]client.Result{}, paymentCounts: map[string]int{}, beforeReply: func() error { return nil },
	}
	ledger.setStatus(client.StatusSettled)
	return ledger
}

func (l *mockLedger) setStatus(status client.Status) {
	l.decideStatus = func() client.Status { return status }
}

func (l *mockLedger) GetBalance(context.Context) (*client.Balance, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	account := protocol.Account{Balance: l.balance, EntryCount: uint64(len(l.debits))}
	for nonce := range l.nonceResults {
		account.Nonces.Use(nonce)
	}
	return &client.Balance{Account: account, Header: protocol.Header{Time: l.blockTime}}, nil
}

func (l *mockLedger) FollowEntries(_ context.Context, afterSequence uint64, visitEntry func(*protocol.Receipt) error) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, debit := range l.debits[afterSequence:] {
		if err := visitEntry(&debit); err != nil {
			return err
		}
	}
	return errors.New("the feed would wait for another entry")
}

func (l *mockLedger) ListUsedKeys(_ context.Context, keys []string) (isUsed []bool, _ error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, key := range keys {
		_, hasResult := l.keyResults[key]
		isUsed = append(isUsed, hasResult || l.importedNonces[key] != 0)
	}
	return isUsed, nil
}

func (l *mockLedger) findResult(key string) (result client.Result, isFound bool) {
	if nonce := l.importedNonces[key]; nonce != 0 {
		result, isFound = l.nonceResults[nonce]
	} else {
		result, isFound = l.keyResults[key]
	}
	return result, isFound
}

func (l *mockLedger) LookUpKey(_ context.Context, key string) (client.Result, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if result, isFound := l.findResult(key); isFound {
		return result, nil
	}
	return client.Result{Status: client.StatusUnknown, Nonce: l.importedNonces[key], Err: client.ErrNotFound}, client.ErrNotFound
}

func (l *mockLedger) ImportKey(_ context.Context, payment client.Payment) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.importedNonces[payment.Key] = payment.Nonce
	return l.beforeReply()
}

// executePayment executes payment under its Nonce, or if that is 0 under its Key.
func (l *mockLedger) executePayment(payment client.Payment) client.Result {
	status := l.decideStatus()
	if !status.IsFinal() {
		return client.Result{Status: status}
	}
	receipt := &protocol.Receipt{
		Kind: map[client.Status]protocol.ReceiptKind{
			client.StatusSettled:     protocol.ReceiptDebit,
			client.StatusRejected:    protocol.ReceiptRejected,
			client.StatusNotExecuted: protocol.ReceiptCancelled,
		}[status],
		Operation: protocol.KindTransfer, Account: payerAddress, Counterparty: payment.Recipient, Time: protocol.NewTimestamp(time.Now()),
		Sequence: uint64(len(l.debits) + 1), Nonce: payment.Nonce, Amount: payment.Amount, Fee: fee, Reference: payment.Reference,
	}
	if payment.Nonce == 0 {
		receipt.Nonce = protocol.KeyedNonceBase + uint64(len(l.keyResults)) + 1
		receipt.PaymentKey, _ = protocol.HashPaymentKey(payerAddress, payment.Key)
	}
	result := client.Result{ID: protocol.Hash{1}, Nonce: receipt.Nonce, Status: status, Receipt: receipt}
	if payment.Nonce == 0 {
		l.keyResults[payment.Key] = result
	} else {
		l.nonceResults[payment.Nonce] = result
	}
	if status == client.StatusSettled {
		l.paymentCounts[string(payment.Reference)]++
		l.debits = append(l.debits, *receipt)
	}
	return result
}

func (l *mockLedger) SubmitPayment(_ context.Context, payment client.Payment, callbacks client.Callbacks) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if payment.MaxFee == nil || *payment.MaxFee != fee {
		return fmt.Errorf("the fee limit is not %d", fee)
	}
	result, isFound := l.findResult(payment.Key)
	if !isFound {
		payment.Nonce = l.importedNonces[payment.Key]
		result = l.executePayment(payment)
	}
	if debited := result; result.Status == client.StatusSettled && result.Nonce%2 == 0 {
		debited.Status = client.StatusDebited
		callbacks.OnDebited(debited)
	}
	if err := l.beforeReply(); err != nil {
		return err
	}
	callbacks.OnResult(result)
	return nil
}
