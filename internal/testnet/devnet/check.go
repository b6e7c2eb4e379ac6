package devnet

import (
	"context"
	"fmt"
	"time"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/protocol"
)

const checkAmount = 1000

// CheckedTransfer is a transfer that a client verified as settled.
type CheckedTransfer struct {
	ID            protocol.Hash    `json:"id"`
	Source        protocol.ShardID `json:"source_shard"`
	LatencyMillis int64            `json:"latency_ms"`
}

// Check is the outcome of paying a new account on shard 0 and reading its balance.
type Check struct {
	Recipient protocol.Address  `json:"recipient"`
	Transfers []CheckedTransfer `json:"transfers"` // From shard 0, and from shard 1 if there is one.
	Balance   uint64            `json:"balance,string"`
	Height    uint64            `json:"height"` // Of the header that proves Balance.
}

// RunCheck settles a same-shard and a cross-shard transfer, and verifies the resulting balance as a light client.
func (l *Local) RunCheck(ctx context.Context) (*Check, error) {
	key := protocol.GeneratePrivateKey()
	check := &Check{Recipient: protocol.NewAddress(0, key.PublicKey())}
	for source := range protocol.ShardID(min(2, l.Network.Spec.ShardCount)) {
		startTime := time.Now()
		result, err := l.Faucet.Pay(ctx, source, check.Recipient, checkAmount)
		if err != nil {
			return nil, fmt.Errorf("transfer from shard %d to shard 0: %w", source, err)
		}
		check.Transfers = append(check.Transfers, CheckedTransfer{
			ID:            result.ID,
			Source:        source,
			LatencyMillis: time.Since(startTime).Milliseconds(),
		})
	}
	balance, err := l.Client.OpenAccount(client.AccountConfig{Address: check.Recipient, Signer: client.NewKeySigner(key)}).GetBalance(ctx)
	if err != nil {
		return nil, fmt.Errorf("read the balance of %s: %w", check.Recipient, err)
	}
	check.Balance, check.Height = balance.Account.Balance, balance.Header.Height
	if expected := uint64(checkAmount * len(check.Transfers)); check.Balance != expected {
		return nil, fmt.Errorf("verified balance of %s is %d, expected %d", check.Recipient, check.Balance, expected)
	}
	return check, nil
}
