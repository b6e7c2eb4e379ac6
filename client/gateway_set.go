package client

import (
	"math/bits"
	"slices"
	"strings"

	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
)

// gatewaySet holds the connections to the gateways that a client uses. It is immutable.
type gatewaySet struct {
	all      []*connection
	byShard  [][]*connection
	replaced chan struct{} // Closed when another set replaces this one.
}

func (s *gatewaySet) findConnection(gateway Gateway) *connection {
	gateway.URL = strings.TrimSuffix(gateway.URL, "/")
	for _, opened := range s.byShard[gateway.Shard] {
		if opened.gateway == gateway {
			return opened
		}
	}
	return nil
}

// newGatewaySet keeps the connections of previous, which can be nil, with their bits and their health.
func (c *Client) newGatewaySet(gateways []Gateway, previous *gatewaySet) *gatewaySet {
	set := &gatewaySet{
		all: make([]*connection, len(gateways)), byShard: make([][]*connection, len(c.shards)), replaced: make(chan struct{}),
	}
	usedBits := make([]uint64, len(c.shards))
	if previous != nil {
		for index, gateway := range gateways {
			if set.all[index] = previous.findConnection(gateway); set.all[index] != nil {
				usedBits[gateway.Shard] |= set.all[index].bit
			}
		}
	}
	for index, gateway := range gateways {
		if set.all[index] == nil {
			set.all[index] = c.newConnection(gateway, 1<<bits.TrailingZeros64(^usedBits[gateway.Shard]))
			usedBits[gateway.Shard] |= set.all[index].bit
		}
		set.byShard[gateway.Shard] = append(set.byShard[gateway.Shard], set.all[index])
	}
	return set
}

// replaceGateways moves all requests to gateways, which are valid. It requires the mutex of c.discovery.
func (c *Client) replaceGateways(gateways []Gateway) {
	previous := c.gateways.Load()
	if set := c.newGatewaySet(gateways, previous); !slices.Equal(set.all, previous.all) {
		_ = c.verifier.SetGateways(listSources(set.all)) // It fails only for an invalid shard.
		c.gateways.Store(set)
		close(previous.replaced)
	}
}

func (c *Client) getConnections(shard protocol.ShardID) []*connection {
	return c.gateways.Load().byShard[shard]
}

func listSources(connections []*connection) []*lightclient.Gateway {
	sources := make([]*lightclient.Gateway, len(connections))
	for index, opened := range connections {
		sources[index] = &opened.source
	}
	return sources
}

// ListGateways returns the gateways that the client uses now: those of its newest gateway list, or else of its Network.
func (c *Client) ListGateways() (gateways []Gateway) {
	for _, opened := range c.gateways.Load().all {
		gateways = append(gateways, opened.gateway)
	}
	return gateways
}
