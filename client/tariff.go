package client

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// overdueTariffLifetime is the time for which a tariff is reused if its epoch is past its scheduled end, as in a stall.
const overdueTariffLifetime = 100 * time.Millisecond

// epochTariff is a verified tariff with the epoch in which it applies. A tariff changes only between epochs.
type epochTariff struct {
	protocol.Tariff
	epoch      uint64
	beganBy    protocol.Timestamp // The epoch began at this block time or earlier.
	readAt     time.Time
	isDisputed bool // A refusal suggests that it is outdated.
}

// offeredTariff is a proof whose certificate under document may be unchecked, and whose epoch may have ended.
type offeredTariff struct {
	proof    *protocol.TariffProof
	document *protocol.StakeDocument
}

// findOfferedFee returns the fee of epoch if a gateway has proved it, even if no witnesses confirmed that it was current, or else 0.
func (c *Client) findOfferedFee(shard protocol.ShardID, epoch uint64) uint64 {
	for _, gateway := range c.getConnections(shard) {
		if offered := gateway.offeredTariff.Load(); offered != nil && offered.document.Epoch == epoch &&
			offered.proof.Header.Verify(c.network.ID, offered.document) == nil {
			return offered.proof.Tariff.Fee
		}
	}
	return 0
}

// GetTariff returns the verified fee and currency of shard. It reads them once per epoch.
func (c *Client) GetTariff(ctx context.Context, shard protocol.ShardID) (protocol.Tariff, error) {
	tariff, err := c.getEpochTariff(ctx, shard)
	if err != nil {
		return protocol.Tariff{}, err
	}
	return tariff.Tariff, nil
}

func (c *Client) getEpochTariff(ctx context.Context, shard protocol.ShardID) (*epochTariff, error) {
	checkpoint, err := c.verifier.GetCheckpoint(shard)
	if err != nil {
		return nil, err
	}
	if cached := c.tariffs[shard].Load(); cached != nil && !cached.isDisputed && cached.epoch >= checkpoint.Document.Epoch &&
		(!c.mayHavePassed(shard, checkpoint.Document.EndsAt) || time.Since(cached.readAt) < overdueTariffLifetime) {
		return cached, nil
	}
	epoch := checkpoint.Document.Epoch
	select {
	case call := <-c.tariffCalls.DoChan(strconv.Itoa(int(shard)), func() (any, error) { return c.fetchTariff(shard, epoch) }):
		if tariff, _ := call.Val.(*epochTariff); call.Err == nil {
			return tariff, nil
		}
		err = call.Err
	case <-ctx.Done():
		err = context.Cause(ctx)
	}
	return nil, fmt.Errorf("read the fee of shard %d: %w", shard, err)
}

// mayHavePassed reports whether a verified block of shard, the local clock or the gateways' clocks have reached blockTime.
func (c *Client) mayHavePassed(shard protocol.ShardID, blockTime protocol.Timestamp) bool {
	return max(c.estimateBlockTime(shard), protocol.NewTimestamp(time.Now()), protocol.NewTimestamp(c.estimateGatewayTime())) >= blockTime
}

func (c *Client) fetchTariff(shard protocol.ShardID, epoch uint64) (*epochTariff, error) {
	fetchFrom := func(ctx context.Context, source *lightclient.Gateway) (*epochTariff, error) {
		opened, _ := source.Provider.(*connection)
		if state, err := opened.queryEpoch(ctx, epoch, withTariff); err != nil {
			return nil, err
		} else if c.recordChain(source, state.resumption); state.tariff != nil {
			return c.acceptTariff(ctx, source, state.tariff)
		}
		response, err := getService(source).GetTariff(ctx, &api.GetTariffRequest{})
		if err != nil {
			return nil, convertError(err)
		}
		var proof protocol.TariffProof
		if err := codec.Decode(response.GetTariffProof(), &proof); err != nil {
			return nil, err
		}
		return c.acceptTariff(ctx, source, &proof)
	}
	return lightclient.Query(c.ctx, c.verifier, shard, fetchFrom)
}

// acceptTariff verifies proof, and makes it the tariff of the shard of source, unless the client has one of a later epoch.
func (c *Client) acceptTariff(ctx context.Context, source *lightclient.Gateway, proof *protocol.TariffProof) (*epochTariff, error) {
	if err := proof.VerifyInclusion(len(c.shards)); err != nil {
		return nil, err
	}
	header := &proof.Header.Header
	if trusted, err := c.GetCheckpoint(source.Shard); err == nil && header.Epoch == trusted.Document.Epoch && !header.IsClosing() {
		source.Provider.(*connection).offeredTariff.Store(&offeredTariff{proof, &trusted.Document})
	}
	if err := c.verifier.VerifyHeader(ctx, source, &proof.Header); err != nil {
		return nil, err
	}
	tariff := &epochTariff{Tariff: proof.Tariff, epoch: header.Epoch, beganBy: header.Time, readAt: time.Now()}
	if header.IsClosing() {
		tariff.epoch++
	}
	checkpoint, _ := c.GetCheckpoint(source.Shard)
	if tariff.epoch < checkpoint.Document.Epoch { // The parent of the closing header is accepted at any age.
		return nil, fmt.Errorf("%w: the tariff is of epoch %d, expected %d", lightclient.ErrBehind, tariff.epoch, checkpoint.Document.Epoch)
	}
	if checkpoint.Document.Epoch == tariff.epoch && checkpoint.Closing != nil {
		tariff.beganBy = checkpoint.Closing.Time
	}
	c.recordBlockTime(source.Shard, header.Time)
	for {
		if cached := c.tariffs[source.Shard].Load(); cached != nil && cached.epoch > tariff.epoch {
			return cached, nil
		} else if c.tariffs[source.Shard].CompareAndSwap(cached, tariff) {
			return tariff, nil
		}
	}
}

// forgetTariff makes the next payment read the fee again, after a refusal suggests that it or the block time has changed.
func (c *Client) forgetTariff(shard protocol.ShardID) {
	if cached := c.tariffs[shard].Load(); cached != nil {
		disputed := *cached
		disputed.isDisputed = true
		c.tariffs[shard].CompareAndSwap(cached, &disputed)
	}
}
