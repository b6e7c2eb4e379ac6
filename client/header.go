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

// GetNewestHeader is GetHeader, except that it also asks the other gateways if the first header is over 10 s old.
func (c *Client) GetNewestHeader(ctx context.Context, shard protocol.ShardID) (*protocol.Header, error) {
	newest, err := c.GetHeader(ctx, shard)
	if err != nil || !c.isHeaderOld(newest.Time) {
		return newest, err
	}
	ctx, cancel := context.WithTimeout(ctx, otherGatewayTimeout)
	defer cancel()
	var mutex sync.Mutex
	var requests sync.WaitGroup
	for _, source := range listSources(c.getConnections(shard)) {
		requests.Go(func() {
			certified, err := source.Provider.FetchHeader(ctx)
			if err != nil || c.verifier.VerifyHeader(ctx, source, certified) != nil {
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			if certified.Header.Height > newest.Height {
				newest = &certified.Header
			}
			if !c.isHeaderOld(newest.Time) {
				cancel()
			}
		})
	}
	requests.Wait()
	return newest, nil
}
