package client

import (
	"context"
	"fmt"
	"strconv"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// epochTariff is a verified tariff with the epoch in which it applies. A tariff changes only between epochs.
type epochTariff struct {
	protocol.Tariff
	epoch uint64
}

// GetTariff returns the verified fee and currency of shard. It reads them once per epoch.
func (c *Client) GetTariff(ctx context.Context, shard protocol.ShardID) (protocol.Tariff, error) {
	checkpoint, err := c.verifier.GetCheckpoint(shard)
	if err != nil {
		return protocol.Tariff{}, err
	}
	if cached := c.tariffs[shard].Load(); cached != nil && cached.epoch >= checkpoint.Document.Epoch {
		return cached.Tariff, nil
	}
	select {
	case call := <-c.tariffCalls.DoChan(strconv.Itoa(int(shard)), func() (any, error) { return c.fetchTariff(shard) }):
		if tariff, _ := call.Val.(*epochTariff); call.Err == nil {
			return tariff.Tariff, nil
		}
		err = call.Err
	case <-ctx.Done():
		err = context.Cause(ctx)
	}
	return protocol.Tariff{}, fmt.Errorf("read the fee of shard %d: %w", shard, err)
}

func (c *Client) fetchTariff(shard protocol.ShardID) (*epochTariff, error) {
	fetchFrom := func(ctx context.Context, source *lightclient.Gateway) (*epochTariff, error) {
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

// acceptTariff verifies proof, and makes it the tariff of the shard of source.
func (c *Client) acceptTariff(ctx context.Context, source *lightclient.Gateway, proof *protocol.TariffProof) (*epochTariff, error) {
	if err := proof.VerifyInclusion(len(c.shards)); err != nil {
		return nil, err
	}
	if err := c.verifier.VerifyHeader(ctx, source, &proof.Header); err != nil {
		return nil, err
	}
	tariff := &epochTariff{Tariff: proof.Tariff, epoch: proof.Header.Header.Epoch}
	if proof.Header.Header.IsClosing() {
		tariff.epoch++
	}
	c.tariffs[source.Shard].Store(tariff)
	c.recordBlockTime(source.Shard, proof.Header.Header.Time)
	return tariff, nil
}

// forgetTariff makes the next payment read the fee again, after a refusal suggests that it or the block time has changed.
func (c *Client) forgetTariff(shard protocol.ShardID) { c.tariffs[shard].Store(nil) }

func (c *Client) hasTariff(shard protocol.ShardID) bool {
	return int(shard) < len(c.tariffs) && c.tariffs[shard].Load() != nil
}
