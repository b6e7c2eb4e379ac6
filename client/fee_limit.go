package client

import (
	"context"
	"time"

	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
)

// callStart is what the client knew about the fee of a shard when a payment's call started.
type callStart struct {
	shard       protocol.ShardID
	startedAt   time.Time
	epoch       uint64 // This epoch had begun.
	fee         uint64 // The newest verified one, if hasFee.
	hasFee      bool
	feeEpoch    uint64 // Of fee, if hasFeeEpoch.
	hasFeeEpoch bool
	// isFeeCurrent states that the epoch of fee had not reached its scheduled end.
	isFeeCurrent bool
	stored       *SigningState // Nil if the client has read a tariff, or has no such state.
}

// callStartKey is the context key of the callStart of an account.
type callStartKey struct{ account *Account }

// StartCall returns a context under which the default fee limit of the account's payments and cancellations is the fee in force
// now. Use it for a request that waits for anything else before it pays. It performs no network I/O.
func (a *Account) StartCall(ctx context.Context) context.Context {
	return context.WithValue(ctx, callStartKey{a}, a.findCallStart(ctx))
}

// findCallStart returns the record of StartCall, or else a new one.
func (a *Account) findCallStart(ctx context.Context) callStart {
	if start, isRecorded := ctx.Value(callStartKey{a}).(callStart); isRecorded {
		return start
	}
	c, shard := a.client, a.config.Address.Shard
	start := callStart{shard: shard, startedAt: time.Now()}
	checkpoint, err := c.GetCheckpoint(shard)
	if err != nil {
		return start // The payment fails with the same error.
	}
	start.epoch = checkpoint.Document.Epoch
	if cached := c.tariffs[shard].Load(); cached != nil {
		start.isFeeCurrent = cached.epoch >= start.epoch && !c.mayHavePassed(shard, checkpoint.Document.EndsAt)
		start.epoch, start.fee, start.feeEpoch, start.hasFee = max(start.epoch, cached.epoch), cached.Fee, cached.epoch, true
		start.hasFeeEpoch = true
	} else if start.stored = a.loadSigningState(); start.stored != nil {
		start.fee, start.hasFee, start.isFeeCurrent = start.stored.Fee, true, !c.mayHavePassed(shard, start.stored.FeeEndsAt)
		start.feeEpoch, start.hasFeeEpoch = start.epoch, start.stored.FeeEndsAt == checkpoint.Document.EndsAt
	}
	return start
}

// findDefaultFeeLimit returns the fee in force if its epoch had begun at start. Gateways prove only the current fee, so after a
// later epoch change the limit is at most the fee that was known to be in force at start. If none was, it is 0, unless the fee equals
// the last one that the client knew.
func (c *Client) findDefaultFeeLimit(ctx context.Context, start callStart) (uint64, error) {
	tariff, err := c.getEpochTariff(ctx, start.shard)
	if err != nil {
		return 0, err
	}
	// The monotonic clock stops while the machine is suspended, and the wall clock can be set back.
	elapsed := max(time.Since(start.startedAt), time.Since(start.startedAt.Round(0)))
	lateness := tariff.beganBy.Time().Sub(c.estimateBlockTime(start.shard).Time().Add(-elapsed))
	// A read of the fee takes time, so an epoch that begins during it does not refuse the payment.
	isRecent := lateness <= lightclient.DefaultMaxHeaderAge
	switch {
	case tariff.epoch <= start.epoch || lateness <= 0 || (isRecent && !start.hasFee):
		return tariff.Fee, nil
	case isRecent || start.isFeeCurrent || (start.hasFee && start.fee == tariff.Fee) ||
		(start.hasFeeEpoch && tariff.epoch == start.feeEpoch+1):
		return min(tariff.Fee, start.fee), nil
	case tariff.epoch == start.epoch+1: // The call started in one of these two epochs.
		return min(tariff.Fee, c.findOfferedFee(start.shard, start.epoch)), nil
	}
	return 0, nil
}

// FindFeeLimit returns the fee limit of a payment without Payment.MaxFee under ctx, for a caller that shows it first.
func (a *Account) FindFeeLimit(ctx context.Context) (uint64, error) {
	return a.client.findDefaultFeeLimit(ctx, a.findCallStart(ctx))
}
