package client

import (
	"slices"
	"strings"
	"time"

	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
)

// gatewaySet holds the connections to the gateways that a client uses. It is immutable.
type gatewaySet struct {
	all     []*connection
	byShard [][]*connection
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

// newGatewaySet keeps the connections of previous, which can be nil, with their health.
func (c *Client) newGatewaySet(gateways []Gateway, previous *gatewaySet) *gatewaySet {
	set := &gatewaySet{all: make([]*connection, len(gateways)), byShard: make([][]*connection, len(c.shards))}
	for index, gateway := range gateways {
		if previous != nil {
			set.all[index] = previous.findConnection(gateway)
		}
		if set.all[index] == nil {
			set.all[index] = c.newConnection(gateway)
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
		c.mutex.Lock()
		defer c.mutex.Unlock()
		for open := range c.lanes {
			c.workers.Go(func() { open.update(func(now time.Time) { open.machine.SetGateways(now, open.listGateways()) }) })
		}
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
