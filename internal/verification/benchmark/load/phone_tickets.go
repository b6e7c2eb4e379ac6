package load

import (
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"sync"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/verification/benchmark"
	"github.com/nalora/nalora/internal/verification/benchmark/workload"
	"github.com/nalora/nalora/protocol"
)

// maxTicketSamples bounds the stored tickets of one shard.
const maxTicketSamples = 1024

// ticketSamples holds what first contacts have stored. Each returning phone starts from one sample, so it needs no earlier payment.
type ticketSamples struct {
	mutex   sync.Mutex
	byShard map[protocol.ShardID][][]byte
}

// phoneTickets is the client.TicketStore of one phone.
type phoneTickets struct {
	samples     *ticketSamples
	homeShard   protocol.ShardID
	isReturning bool // It is cleared while its shard has no sample.
}

func (t *phoneTickets) LoadTickets(_ protocol.NetworkID, shard protocol.ShardID) []byte {
	if shard != t.homeShard {
		return nil
	}
	t.samples.mutex.Lock()
	defer t.samples.mutex.Unlock()
	samples := t.samples.byShard[shard]
	if t.isReturning = t.isReturning && len(samples) > 0; !t.isReturning {
		return nil
	}
	return samples[rand.N(len(samples))]
}

func (t *phoneTickets) SaveTickets(_ protocol.NetworkID, shard protocol.ShardID, data []byte) {
	t.samples.mutex.Lock()
	defer t.samples.mutex.Unlock()
	if t.isReturning || shard != t.homeShard {
		return
	}
	if samples := t.samples.byShard[shard]; len(samples) < maxTicketSamples {
		t.samples.byShard[shard] = append(samples, data)
	} else {
		samples[rand.N(len(samples))] = data
	}
}

// configureDatagrams sets the datagram options of the native phone that sends row. The proxy of a lying gateway has no UDP port.
func (g *Generator) configureDatagrams(row *workload.Row, options *client.Options) {
	link, homeShard := g.phones.link, g.Scenario.Network.GetShard(row.Sender)
	options.DisableDatagrams = slices.ContainsFunc(g.Scenario.Faults, func(fault benchmark.Fault) bool {
		return fault.Type == benchmark.FaultFalsify
	})
	if row.PhoneKind == benchmark.PhoneUDPBlocked {
		link.IsLost = func() bool { return true }
	}
	options.DialDatagrams = func(ctx context.Context, gateway client.Gateway, address string) (net.Conn, error) {
		return g.addRegionDelay(homeShard, gateway, link).DialDatagrams(ctx, address)
	}
}
