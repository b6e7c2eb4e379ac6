package client

import (
	"context"
	"sync"
	"time"

	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
)

// otherGatewayTimeout bounds the wait for a shard's other gateways after one has proved an old state.
const otherGatewayTimeout = time.Second

// isHeaderOld reports whether a shard that certifies blocks has one after blockTime, by the local clock and by the gateways'.
func (c *Client) isHeaderOld(blockTime protocol.Timestamp) bool {
	return min(time.Since(blockTime.Time()), c.estimateGatewayTime().Sub(blockTime.Time())) > lightclient.DefaultMaxHeaderAge
}

// askAllGateways calls sendRequest concurrently for the gateways of shard, until one returns true or otherGatewayTimeout ends.
func (c *Client) askAllGateways(ctx context.Context, shard protocol.ShardID, sendRequest func(context.Context, *lightclient.Gateway) bool) {
	ctx, cancel := context.WithTimeout(ctx, otherGatewayTimeout)
	defer cancel()
	var requests sync.WaitGroup
	for _, source := range listSources(c.getConnections(shard)) {
		requests.Go(func() {
			if sendRequest(ctx, source) {
				cancel()
			}
		})
	}
	requests.Wait()
}

// GetNewestHeader is GetHeader, except that it also asks the other gateways if the first header is over 10 s old.
func (c *Client) GetNewestHeader(ctx context.Context, shard protocol.ShardID) (*protocol.Header, error) {
	newest, err := c.GetHeader(ctx, shard)
	if err != nil || !c.isHeaderOld(newest.Time) {
		return newest, err
	}
	var mutex sync.Mutex
	c.askAllGateways(ctx, shard, func(ctx context.Context, source *lightclient.Gateway) bool {
		certified, err := source.Provider.FetchHeader(ctx)
		if err != nil || c.verifier.VerifyHeader(ctx, source, certified) != nil {
			return false
		}
		mutex.Lock()
		defer mutex.Unlock()
		if certified.Header.Height > newest.Height {
			newest = &certified.Header
		}
		return !c.isHeaderOld(newest.Time)
	})
	return newest, nil
}
