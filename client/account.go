package client

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nalora/nalora/protocol"
)

// maxPendingPayments bounds the signed payments of one Account that have no debit yet. It sustains 60,000 per second
// at a latency of 0.5 s. More would only lengthen the validators' queue, in which other senders wait behind a burst.
const maxPendingPayments = 1 << 15

// ErrReadOnly means that an Account with a delegation was asked to sign for the account.
var ErrReadOnly = errors.New("a delegate can only read")

// AccountConfig describes an account and how to sign for it. Address and Signer are mandatory.
type AccountConfig struct {
	Address protocol.Address
	Signer  Signer
	// Delegation, if not nil, makes the Account a reader whose Signer holds Delegation.Delegate.
	Delegation *protocol.Delegation
}

// Account pays from one address and reads its data. It is safe for concurrent use. Open an address once per
// Client, because each Account keeps its own index of the payment keys.
type Account struct {
	client *Client
	config AccountConfig
	keys   keyHistory
	// signingSlots delays signing until a transaction can be sent, because its point ages while it waits.
	signingSlots *semaphore.Weighted
	countSlot    *semaphore.Weighted // Is held while the key count is read.
	unfinished   unfinishedPayments

	signingOnce  sync.Once
	signingState atomic.Pointer[SigningState]

	tokenSlot  *semaphore.Weighted // Is held while a token is signed.
	tokenMutex sync.Mutex
	tokens     map[protocol.Scope]cachedToken
}

// OpenAccount performs no I/O.
func (c *Client) OpenAccount(config AccountConfig) *Account {
	return &Account{
		client: c, config: config, signingSlots: semaphore.NewWeighted(maxPendingPayments),
		countSlot: semaphore.NewWeighted(1), tokenSlot: semaphore.NewWeighted(1), tokens: map[protocol.Scope]cachedToken{},
		unfinished: unfinishedPayments{byTerms: map[paymentTerms]*paymentProgress{}},
	}
}

// GetClient returns the client that has opened the account.
func (a *Account) GetClient() *Client { return a.client }

// GetAddress returns the account's address.
func (a *Account) GetAddress() protocol.Address { return a.config.Address }

// GetBalance is Client.GetBalance for this account.
func (a *Account) GetBalance(ctx context.Context) (balance *Balance, err error) {
	err = a.readWithToken(func() error {
		balance, err = a.readBalance(ctx)
		return err
	})
	return balance, err
}

func (a *Account) readBalance(ctx context.Context) (*Balance, error) {
	token, err := a.IssueToken(ctx, protocol.ScopeBalance)
	if err != nil {
		return nil, err
	}
	balance, err := a.client.GetBalance(ctx, token)
	if verified, _ := acceptStale(balance, err); verified != nil {
		a.keys.recordCount(verified.Account.PaymentKeys.Count, time.Now())
	}
	return balance, err
}
