package host

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nalora/nalora/internal/testnet/devnet"
	"github.com/nalora/nalora/internal/verification/benchmark"
	"github.com/nalora/nalora/internal/verification/benchmark/record"
	"github.com/nalora/nalora/protocol"
)

const (
	// supplyNonceBase lies above the nonces of replace faults, and within the first nonce window.
	supplyNonceBase = 200_000
	// holderIndex derives the key of an account on each shard that the load never names.
	holderIndex = -1
)

// changeSupply issues and redeems on every shard, once per load.supply_interval.
func (r *runner) changeSupply(ctx context.Context) error {
	if r.Scenario.Load.SupplyInterval.Duration == 0 {
		return nil
	}
	var group errgroup.Group
	r.record.Supplies = make([]record.Supply, r.Scenario.Network.Shards)
	for shard := range r.record.Supplies {
		group.Go(func() error {
			if err := r.changeShardSupply(ctx, shard, &r.record.Supplies[shard]); err != nil {
				return fmt.Errorf("issue and redeem on shard %d: %w", shard, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func (r *runner) changeShardSupply(ctx context.Context, shard int, supply *record.Supply) error {
	sdk, err := r.environment.NewClient(shard)
	if err != nil {
		return err
	}
	defer sdk.Close()
	ownerKey := r.findNode(benchmark.Process{Role: benchmark.RoleValidator, Shard: shard}).Keys.Owner
	holderKey := devnet.DeriveAccountKey(r.network.Spec.Seed, holderIndex)
	holder, fee := protocol.NewAddress(protocol.ShardID(shard), holderKey.PublicKey()), r.Scenario.Network.Fee
	executeAction := func(kind protocol.ActionKind, amount uint64, senderKey *protocol.PrivateKey) error {
		nonce := supplyNonceBase + uint64(len(supply.Issues)+len(supply.Redemptions))
		resolution := r.approveResolution(protocol.ResolutionContent{
			Network: r.environment.Network.ID, Shard: holder.Shard, Nonce: nonce,
			ValidUntil: protocol.NewTimestamp(time.Now().Add(operationValidity)),
			Action:     &protocol.AccountAction{Kind: kind, Account: holder, Amount: amount, Reference: fmt.Sprint("bank-", nonce)},
		})
		sender := protocol.NewAddress(holder.Shard, senderKey.PublicKey())
		content := protocol.NewResolutionOperation(resolution).NewContent(resolution.Network, sender, nonce, resolution.ValidUntil)
		content.HasMaxFee, content.MaxFee = true, fee
		return settleTransaction(ctx, sdk, "the resolution to "+string(kind), content.Sign(senderKey))
	}
	interval, endMicros := r.Scenario.Load.SupplyInterval.Microseconds(), r.Scenario.Duration.Microseconds()
	for micros := int64(0); micros < endMicros && r.clock.WaitUntil(ctx, micros); micros = max(micros+interval, r.clock.Now()) {
		redeemed := 1000 + uint64(len(supply.Issues))
		issued := 3*redeemed + fee
		if err := executeAction(protocol.ActionIssue, issued, ownerKey); err != nil {
			return err
		}
		supply.Issues = append(supply.Issues, issued)
		if err := executeAction(protocol.ActionRedeem, redeemed, holderKey); err != nil {
			return err
		}
		supply.Redemptions = append(supply.Redemptions, redeemed)
	}
	supply.FinalBalance, err = r.environment.ReadCurrentBalance(ctx, sdk, holder, holderKey)
	supply.IsRead = err == nil
	return err
}
