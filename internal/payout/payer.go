package payout

import (
	"context"

	"github.com/nalora/nalora/client"
)

// maxConcurrentLookups bounds the lookups of earlier signings, which are needed after a key rotation.
const maxConcurrentLookups = 16

type accountPayer struct {
	*client.Account
	connection  *client.Client
	lookupSlots chan struct{}
}

// NewPayer returns the Payer of an account of connection.
func NewPayer(connection *client.Client, account *client.Account) Payer {
	return &accountPayer{Account: account, connection: connection, lookupSlots: make(chan struct{}, maxConcurrentLookups)}
}

func (p *accountPayer) SendPayment(ctx context.Context, payment client.Payment, onResult func(client.Result, bool)) error {
	transaction, err := p.SignPayment(ctx, payment)
	if err != nil {
		return err
	}
	return p.connection.Submit(ctx, client.Submission{
		Transaction: transaction, Sender: p.Account,
		OnDebited: func(result client.Result) { onResult(result, false) },
		OnResult: func(result client.Result) {
			if result.Status != client.StatusNotExecuted || result.Receipt == nil {
				onResult(result, true)
				return
			}
			go func() { // A callback must not block.
				p.lookupSlots <- struct{}{}
				defer func() { <-p.lookupSlots }()
				onResult(p.ResolveRepeat(ctx, payment, result), true)
			}()
		},
	})
}
