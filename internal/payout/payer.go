package payout

import (
	"context"

	"github.com/nalora/nalora/client"
)

type accountPayer struct {
	*client.Account
	connection *client.Client
}

// NewPayer returns the Payer of an account of connection.
func NewPayer(connection *client.Client, account *client.Account) Payer {
	return &accountPayer{Account: account, connection: connection}
}

func (p *accountPayer) SendPayment(ctx context.Context, payment client.Payment, onResult func(client.Result, bool)) error {
	transaction, err := p.SignPayment(ctx, payment)
	if err != nil {
		return err
	}
	return p.connection.Submit(ctx, client.Submission{
		Transaction: transaction,
		OnDebited:   func(result client.Result) { onResult(result, false) },
		OnResult:    func(result client.Result) { onResult(result, true) },
	})
}
