package client

import (
	"context"
	"time"

	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
)

// callStart is what the client knew about the fee of a shard when a payment's call started.
type callStart struct {
	shard     protocol.ShardID
	startedAt time.Time
	epoch     uint64 // This epoch had begun.
	fee       uint64 // The newest verified one, if hasFee.
	hasFee    bool
}

// recordCallStart performs no network I/O. stored may be nil.
func (c *Client) recordCallStart(shard protocol.ShardID, stored *SigningState) callStart {
	start := callStart{shard: shard, startedAt: time.Now()}
	checkpoint, err := c.GetCheckpoint(shard)
	if err != nil {
		return start // The payment fails with the same error.
	}
	start.epoch = checkpoint.Document.Epoch
	if cached := c.tariffs[shard].Load(); cached != nil {
		start.epoch, start.fee, start.hasFee = max(start.epoch, cached.epoch), cached.Fee, true
	} else if stored != nil {
		start.fee, start.hasFee = stored.Fee, true
	}
	return start
}

// findDefaultFeeLimit returns the fee in force if its epoch had begun at start. Gateways prove only the current fee, so after a
// later epoch change the limit is at most the fee that was known at start, or 0 if none was.
func (c *Client) findDefaultFeeLimit(ctx context.Context, start callStart) (uint64, error) {
	tariff, err := c.getEpochTariff(ctx, start.shard)
	if err != nil {
		return 0, err
	}
	// The monotonic clock stops while the machine is suspended, and the wall clock can be set back.
	elapsed := max(time.Since(start.startedAt), time.Since(start.startedAt.Round(0)))
	if !start.hasFee {
		elapsed -= lightclient.DefaultMaxHeaderAge // A client's first read of the fee takes time.
	}
	if tariff.epoch <= start.epoch || tariff.beganBy <= c.estimateBlockTime(start.shard).Add(-elapsed) {
		return tariff.Fee, nil
	}
	return min(tariff.Fee, start.fee), nil
}
