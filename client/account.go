package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// DefaultValidity is the time for which a transaction without a ValidUntil can execute.
const DefaultValidity = 10 * time.Minute

var (
	// ErrReadOnly means that an Account with a delegation was asked to sign for the account.
	ErrReadOnly = errors.New("a delegate can only read")
	// ErrNoNonceAllocator means that an Account without AccountConfig.Nonces was asked to reserve a nonce.
	ErrNoNonceAllocator = errors.New("cannot reserve a nonce: AccountConfig.Nonces is nil, expected an allocator such as NewFileAllocator")
)

// AccountConfig describes an account and how to sign for it. Address and Signer are mandatory.
type AccountConfig struct {
	Address protocol.Address
	Signer  Signer
	// Delegation, if not nil, makes the Account a reader whose Signer holds Delegation.Delegate.
	Delegation *protocol.Delegation
	// Nonces is needed to reserve a nonce; see NewFileAllocator. If it is nil, the Account can only read and
	// send payments that have a Nonce.
	Nonces NonceAllocator
}

// Account pays from one address and reads its data. It is safe for concurrent use.
type Account struct {
	client      *Client
	config      AccountConfig
	highestUsed atomic.Pointer[uint64] // Nil until it is read from the ledger.

	tokenMutex sync.Mutex
	tokens     map[protocol.Scope]*protocol.ReadToken
}

// OpenAccount performs no I/O.
func (c *Client) OpenAccount(config AccountConfig) *Account {
	return &Account{client: c, config: config, tokens: map[protocol.Scope]*protocol.ReadToken{}}
}

// GetAddress returns the account's address.
func (a *Account) GetAddress() protocol.Address { return a.config.Address }

// GetBalance is Client.GetBalance for this account.
func (a *Account) GetBalance(ctx context.Context) (*Balance, error) {
	token, err := a.IssueToken(ctx, protocol.ScopeBalance)
	if err != nil {
		return nil, err
	}
	return a.client.GetBalance(ctx, token)
}

// ReserveNonces returns the first of count consecutive unused nonces. Use them soon: the ledger accepts
// no nonce more than protocol.NonceWindow above the highest used one, and voids those as far below it.
// Without AccountConfig.Nonces the error is ErrNoNonceAllocator.
func (a *Account) ReserveNonces(ctx context.Context, count uint64) (first uint64, err error) {
	if a.config.Nonces == nil {
		return 0, ErrNoNonceAllocator
	}
	if count == 0 || count > protocol.NonceWindow {
		return 0, fmt.Errorf("%w: count is %d, expected 1 to %d", protocol.ErrInvalidNonce, count, protocol.NonceWindow)
	}
	highestUsed := a.highestUsed.Load()
	if highestUsed == nil {
		balance, err := acceptStale(a.GetBalance(ctx))
		if err != nil {
			return 0, fmt.Errorf("read the highest used nonce: %w", err)
		}
		highestUsed = &balance.Account.Nonces.Highest
		a.highestUsed.Store(highestUsed)
	}
	return a.config.Nonces.ReserveNonces(ctx, count, *highestUsed)
}

// Payment is an unsigned transfer.
type Payment struct {
	Recipient protocol.Address
	Amount    uint64 // In minor units.
	Reference []byte // At most protocol.MaxReferenceBytes, which reach the payee.
	// Nonce is reserved from AccountConfig.Nonces if it is 0. At most one transaction ever executes under a nonce,
	// so a payment whose nonce is stored with it can be signed and sent again at any time.
	Nonce      uint64
	ValidUntil time.Time // The default is DefaultValidity from now.
}

// SignPayment validates and signs payment. It sends nothing.
func (a *Account) SignPayment(ctx context.Context, payment Payment) (*protocol.Transaction, error) {
	validUntil := cmp.Or(payment.ValidUntil, time.Now().Add(DefaultValidity))
	return a.signContent(ctx, protocol.TransactionContent{
		Network: a.client.network.ID, Sender: a.config.Address, Recipient: payment.Recipient, Amount: payment.Amount,
		Nonce: payment.Nonce, ValidUntil: protocol.NewTimestamp(validUntil), Payload: payment.Reference,
	})
}

// signContent reserves a nonce only for valid content, so that bad input changes nothing.
func (a *Account) signContent(ctx context.Context, content protocol.TransactionContent) (_ *protocol.Transaction, err error) {
	if a.config.Delegation != nil {
		return nil, ErrReadOnly
	}
	content.Key = a.config.Signer.PublicKey()
	withNonce := content
	withNonce.Nonce = max(1, content.Nonce)
	if err := withNonce.Validate(a.client.network.ID, len(a.client.network.Genesis.Shards)); err != nil {
		return nil, err
	}
	if content.ValidUntil < 0 || time.Until(content.ValidUntil.Time()) > protocol.MaxValidity {
		return nil, fmt.Errorf("valid_until is %s, expected a time after 1970 and at most %s from now",
			content.ValidUntil.Time().Format(time.RFC3339), protocol.MaxValidity)
	}
	if content.Nonce == 0 {
		if content.Nonce, err = a.ReserveNonces(ctx, 1); err != nil {
			return nil, err
		}
	}
	signed, err := signMessage(ctx, a.config.Signer, codec.Encode(&content))
	if err != nil {
		return nil, err
	}
	return content.AttachSignature(signed), nil
}

// Execute is Client.Execute for a transaction of this account.
func (a *Account) Execute(ctx context.Context, transaction *protocol.Transaction) (Result, error) {
	result, err := a.client.Execute(ctx, Submission{Transaction: transaction, Sender: a})
	if result.Status == StatusNotExecuted {
		a.highestUsed.Store(nil) // Another process may have used this account's nonces.
	}
	return result, err
}

// Pay signs payment and waits for its result. The error is nil exactly if the result is final, so check
// Result.Status. After an error, repeat the payment with Nonce set to Result.Nonce: it then executes at
// most once, and the result is that of whichever signing executed.
func (a *Account) Pay(ctx context.Context, payment Payment) (Result, error) {
	transaction, err := a.SignPayment(ctx, payment)
	if err != nil {
		return Result{Status: StatusRefused, Nonce: payment.Nonce, Err: err}, err
	}
	result, _ := a.Execute(ctx, transaction)
	if payment.Nonce != 0 {
		result = a.ResolveRepeat(ctx, payment, result)
	}
	return result, result.Err
}

// ExecuteOperation is Pay for a transaction other than a transfer. To rotate keys, pass
// protocol.NewSetAccountKeysOperation, and open the account with the new Signer once that is settled.
// It requires AccountConfig.Nonces.
func (a *Account) ExecuteOperation(ctx context.Context, operation protocol.Operation) (Result, error) {
	validUntil := protocol.NewTimestamp(time.Now().Add(DefaultValidity))
	transaction, err := a.signContent(ctx, operation.NewContent(a.client.network.ID, a.config.Address, 0, validUntil))
	if err != nil {
		return Result{Status: StatusRefused, Err: err}, err
	}
	return a.Execute(ctx, transaction)
}
