package load

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/verification/benchmark"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
)

// maxConcurrentHandshakes bounds the connections that open at a time, so that they do not time out.
const maxConcurrentHandshakes = 1024

// clientSet holds the long-lived clients of one load process: one per region, and then one per firm.
type clientSet struct {
	network   *benchmark.Network
	firmCount int
	clients   []*client.Client     // Nil for one that the share does not use.
	routes    [][]protocol.ShardID // By client: the shards that it contacts, its own first.
}

// openClients returns the clients that the share needs, also with an error, so that the caller closes them.
func (g *Generator) openClients(hasFirmClients bool) (set *clientSet, err error) {
	set = &clientSet{network: &g.Scenario.Network}
	if hasFirmClients {
		set.firmCount = set.network.Firms
	}
	set.routes = make([][]protocol.ShardID, set.network.Shards+set.firmCount)
	for index := range g.share.Rows {
		row := &g.share.Rows[index]
		if set.addRoute(row.Sender, row.Sender); !row.IsPhone {
			set.addRoute(row.Sender, row.Recipient)
		}
	}
	for _, read := range g.share.Reads {
		set.addRoute(read.Account, read.Account)
	}
	for _, account := range g.share.Accounts {
		set.addRoute(account, account)
	}
	set.clients = make([]*client.Client, len(set.routes))
	for index, shards := range set.routes {
		if len(shards) > 0 && err == nil {
			set.clients[index], err = g.NewClient(int(shards[0]))
		}
	}
	return set, err
}

func (s *clientSet) getIndex(account uint32) int {
	if int(account) < s.firmCount {
		return s.network.Shards + int(account)
	}
	return s.network.GetShard(account)
}

func (s *clientSet) addRoute(account, counterparty uint32) {
	shards, shard := &s.routes[s.getIndex(account)], protocol.ShardID(s.network.GetShard(counterparty))
	if !slices.Contains(*shards, shard) {
		*shards = append(*shards, shard)
	}
}

// get returns the client that acts for account.
func (s *clientSet) get(account uint32) *client.Client { return s.clients[s.getIndex(account)] }

// getCheckpoint returns the newer of the checkpoints that the region's client and its busiest firm's have of shard.
func (s *clientSet) getCheckpoint(shard int) (*lightclient.Checkpoint, error) {
	newest, err := s.clients[shard].GetCheckpoint(protocol.ShardID(shard))
	for firm := shard; firm < s.firmCount && err == nil; firm += s.network.Shards {
		if sdk := s.get(uint32(firm)); sdk != nil {
			other, otherErr := sdk.GetCheckpoint(protocol.ShardID(shard))
			if otherErr == nil && other.Document.Epoch > newest.Document.Epoch {
				newest = other
			}
			break
		}
	}
	return newest, err
}

func (s *clientSet) prepare(ctx context.Context) error {
	var group errgroup.Group
	handshakes := semaphore.NewWeighted(maxConcurrentHandshakes)
	for index, sdk := range s.clients {
		if sdk != nil {
			group.Go(func() error {
				count := int64(min(maxConcurrentHandshakes, len(s.routes[index])*s.network.GatewaysPerShard))
				if err := handshakes.Acquire(ctx, count); err != nil {
					return err
				}
				defer handshakes.Release(count)
				return retryUntilDone(ctx, func() error { return sdk.Prepare(ctx, s.routes[index]...) })
			})
		}
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("connect to the gateways: %w", err)
	}
	return nil
}

// close accepts a nil set.
func (s *clientSet) close() {
	if s == nil {
		return
	}
	var closings sync.WaitGroup
	for _, sdk := range s.clients {
		if sdk != nil {
			closings.Go(sdk.Close)
		}
	}
	closings.Wait()
}
