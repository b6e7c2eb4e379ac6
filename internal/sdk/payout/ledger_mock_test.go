package payout_test

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/nalora/nalora/api"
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
	balance, fee   uint64
	blockTime      protocol.Timestamp // Of the header that proves the balance.
	keyResults     map[string]client.Result
	importedNonces map[string]uint64
	nonceResults   map[uint64]client.Result
	paymentCounts  map[string]int // By reference.
	debits         []protocol.Receipt
	entries        []protocol.Receipt
	expiredCount   uint64 // The number of entries whose receipts a retention has deleted.
	// decideStatus returns the outcome of a row that has no result yet. If beforeReply fails, the reply is lost.
	decideStatus func() client.Status
	beforeReply  func() error
}

func newMockLedger() *mockLedger {
	ledger := &mockLedger{
		balance: 1 << 40, fee: fee, keyResults: map[string]client.Result{}, importedNonces: map[string]uint64{},
		nonceResults: map[uint64]client.Result{}, paymentCounts: map[string]int{}, beforeReply: func() error { return nil },
	}
	ledger.setStatus(client.StatusSettled)
	return ledger
}

func (l *mockLedger) setStatus(status client.Status) {
	l.decideStatus = func() client.Status { return status }
}

func (l *mockLedger) expireReceipts() { l.expiredCount = uint64(len(l.entries)) }

func (l *mockLedger) GetAddress() protocol.Address { return payerAddress }

func (l *mockLedger) GetBalance(context.Context) (*client.Balance, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	account := protocol.Account{Balance: l.balance, EntryCount: uint64(len(l.entries))}
	for nonce := range l.nonceResults {
		account.Nonces.Use(nonce)
	}
	return &client.Balance{Account: account, Header: protocol.Header{Time: l.blockTime}}, nil
}

func (l *mockLedger) AwaitBalance(ctx context.Context) (*client.Balance, error) {
	balance, err := l.GetBalance(ctx)
	balance.Header.Time = protocol.NewTimestamp(time.Now())
	return balance, err
}

func (l *mockLedger) SyncKeys(context.Context) error { return nil }

func (l *mockLedger) ReadStoredEntries(_ context.Context, afterSequence, lastSequence uint64, visitEntry func(*protocol.Receipt)) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for index := max(afterSequence, l.expiredCount); index < lastSequence; index++ {
		visitEntry(&l.entries[index])
	}
	return nil
}

func (l *mockLedger) isUsed(key string) bool {
	_, hasResult := l.keyResults[key]
	return hasResult || l.importedNonces[key] != 0
}

func (l *mockLedger) ListUsedKeys(_ context.Context, keys []string) (isUsed []bool, _ error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, key := range keys {
		isUsed = append(isUsed, l.isUsed(key))
	}
	return isUsed, nil
}

func (l *mockLedger) ListIndexedKeys(ctx context.Context, keys []string) ([]bool, error) {
	return l.ListUsedKeys(ctx, keys)
}

// findResult returns an unknown result if key has executed and its receipt has expired.
func (l *mockLedger) findResult(key string) (result client.Result, hasExecuted bool) {
	nonce := l.importedNonces[key]
	if nonce != 0 {
		result, hasExecuted = l.nonceResults[nonce]
	} else {
		result, hasExecuted = l.keyResults[key]
	}
	if !hasExecuted || result.Receipt.Sequence <= l.expiredCount {
		result = client.Result{Status: client.StatusUnknown, Nonce: nonce, Err: client.ErrNotFound}
	}
	return result, hasExecuted
}

func (l *mockLedger) LookUpKey(_ context.Context, key string) (client.Result, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	result, _ := l.findResult(key)
	return result, result.Err
}

func (l *mockLedger) LookUpKeys(ctx context.Context, keys []string, visitResult func(int, client.Result)) error {
	for index, key := range keys {
		result, _ := l.LookUpKey(ctx, key)
		visitResult(index, result)
	}
	return nil
}

func (l *mockLedger) ImportKey(_ context.Context, payment client.Payment) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.importedNonces[payment.Key] = payment.Nonce
	return l.beforeReply()
}

// executePayment gives payment the final status under its Nonce, or if that is 0 under its Key. With StatusNotExecuted, a payment
// without an amount is a cancellation, and any other has lost its nonce.
func (l *mockLedger) executePayment(payment client.Payment, status client.Status) client.Result {
	receipt := &protocol.Receipt{
		Kind:      protocol.ReceiptDebit,
		Operation: protocol.KindTransfer, Account: payerAddress, Counterparty: payment.Recipient, Time: protocol.NewTimestamp(time.Now()),
		Sequence: uint64(len(l.entries) + 1), Nonce: payment.Nonce, Amount: payment.Amount, Fee: l.fee, Reference: payment.Reference,
	}
	switch {
	case status == client.StatusRejected:
		receipt.Kind = protocol.ReceiptRejected
	case status == client.StatusNotExecuted && payment.Amount == 0:
		receipt.Kind, receipt.Operation = protocol.ReceiptCancelled, protocol.KindCancel
	case status == client.StatusNotExecuted:
		receipt.Kind, receipt.Fee = protocol.ReceiptVoid, 0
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
	l.entries = append(l.entries, *receipt)
	if status == client.StatusSettled && payment.Recipient != payerAddress {
		l.paymentCounts[string(payment.Reference)]++
		l.debits = append(l.debits, *receipt)
	}
	return result
}

// settlePayment returns the result of the key of payment. If it has none, the payment gets the status from decideStatus.
func (l *mockLedger) settlePayment(payment client.Payment, decideStatus func() client.Status) client.Result {
	if result, hasExecuted := l.findResult(payment.Key); hasExecuted {
		return result
	}
	if !payment.ValidUntil.IsZero() && time.Now().After(payment.ValidUntil) {
		return client.Result{Status: client.StatusRefused, Err: &client.RefusalError{Code: api.RefusalCode_REFUSAL_CODE_EXPIRED}}
	}
	status := client.StatusRefused
	if *payment.MaxFee >= l.fee {
		status = decideStatus()
	}
	if !status.IsFinal() {
		return client.Result{Status: status, Err: errors.New(string(status))}
	}
	payment.Nonce = l.importedNonces[payment.Key]
	return l.executePayment(payment, status)
}

func (l *mockLedger) Pay(_ context.Context, payment client.Payment) (client.Result, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	result := l.settlePayment(payment, func() client.Status { return client.StatusSettled })
	return result, result.Err
}

func (l *mockLedger) submitTransaction(payment client.Payment, decideStatus func() client.Status, callbacks client.Callbacks) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	result := l.settlePayment(payment, decideStatus)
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

func (l *mockLedger) SubmitPayment(_ context.Context, payment client.Payment, callbacks client.Callbacks) error {
	// beforeReply can replace l.decideStatus, so it is read under the mutex.
	return l.submitTransaction(payment, func() client.Status { return l.decideStatus() }, callbacks)
}

func (l *mockLedger) SubmitCancellation(_ context.Context, key string, maxFee uint64, callbacks client.Callbacks) error {
	decideStatus := func() client.Status { return client.StatusNotExecuted }
	return l.submitTransaction(client.Payment{Key: key, MaxFee: &maxFee}, decideStatus, callbacks)
}

func (l *mockLedger) sumFees() (sum uint64) {
	for index := range l.entries {
		sum += l.entries[index].Fee
	}
	return sum
}
