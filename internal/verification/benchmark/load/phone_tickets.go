package load

import (
	"context"
	"fmt"
	"net"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/testnet/latency"
	"github.com/nalora/nalora/internal/verification/benchmark"
	"github.com/nalora/nalora/internal/verification/benchmark/workload"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
)

// A returning phone has a ticket for its gateway, and one for each witness of its last epoch change. It copies one of
// ticketSampleCount samples, so it needs no earlier payment.
const ticketSampleCount, ticketsPerPhone = 8, 1 + lightclient.DefaultWitnesses

// phoneTickets is the client.TicketStore of one phone.
type phoneTickets struct {
	homeShard protocol.ShardID
	data      []byte
}

func (t *phoneTickets) LoadTickets(_ protocol.NetworkID, shard protocol.ShardID) []byte {
	if shard != t.homeShard {
		return nil
	}
	return t.data
}

func (t *phoneTickets) SaveTickets(_ protocol.NetworkID, shard protocol.ShardID, data []byte) {
	if shard == t.homeShard {
		t.data = data
	}
}

// sampleTickets contacts the gateways of each shard that has a phone of this process.
func (g *Generator) sampleTickets(ctx context.Context) error {
	var group errgroup.Group
	for index := range g.share.Rows {
		row := &g.share.Rows[index]
		if shard := g.Scenario.Network.GetShard(row.Sender); row.IsPhone && g.phones.tickets[shard] == nil {
			samples := make([][]byte, ticketSampleCount)
			g.phones.tickets[shard] = samples
			for sample := range samples {
				group.Go(func() (err error) {
					samples[sample], err = g.fetchTickets(ctx, row, sample)
					return err
				})
			}
		}
	}
	return group.Wait()
}

// fetchTickets returns what the phone of row has stored after a request to each of the gateways from position first on.
func (g *Generator) fetchTickets(ctx context.Context, row *workload.Row, first int) ([]byte, error) {
	store, err := g.newPhoneStore(&workload.Row{Sender: row.Sender, PhoneKind: benchmark.PhoneFirstContact})
	if err != nil {
		return nil, err
	}
	shard, network := store.homeShard, *g.phones.network
	gateways := slices.DeleteFunc(slices.Clone(network.Gateways), func(gateway client.Gateway) bool { return gateway.Shard != shard })
	options := client.Options{
		Checkpoints: store, Witnesses: lightclient.NoWitnesses, TLSConfig: g.authority.NewClientConfig(),
		DialGateway: g.newDialer(int(shard), g.phones.link),
	}
	g.configureDatagrams(&workload.Row{Sender: row.Sender}, &options)
	for offset := range min(ticketsPerPhone, len(gateways)) {
		gateway := gateways[(g.record.Index*ticketSampleCount+first+offset)%len(gateways)]
		network.PinGateways, network.Gateways = true, slices.DeleteFunc(slices.Clone(g.phones.network.Gateways),
			func(other client.Gateway) bool { return other.Shard == shard && other != gateway })
		sdk, err := client.New(&network, options)
		if err != nil {
			return nil, err
		}
		err = retryUntilDone(ctx, func() error { _, err := sdk.GetHeader(ctx, shard); return err })
		if sdk.Close(); err != nil {
			return nil, fmt.Errorf("get a ticket of %s: %w", gateway.URL, err)
		}
	}
	return store.data, nil
}

// configureDatagrams sets the datagram options of the native phone that sends row.
func (g *Generator) configureDatagrams(row *workload.Row, options *client.Options) {
	link := g.phones.link
	if row.PhoneKind == benchmark.PhoneUDPBlocked {
		link.IsLost = func() bool { return true }
	}
	options.DisableDatagrams = g.hasLyingGateways()
	options.DialDatagrams = g.newDatagramDialer(g.Scenario.Network.GetShard(row.Sender), link)
}

// hasLyingGateways disables datagrams, because the proxy of a lying gateway has no UDP port.
func (e Environment) hasLyingGateways() bool {
	return slices.ContainsFunc(e.Scenario.Faults, func(fault benchmark.Fault) bool { return fault.Type == benchmark.FaultFalsify })
}

func (e Environment) newDatagramDialer(homeShard int, link latency.Dialer) dialFunc {
	return func(ctx context.Context, gateway client.Gateway, address string) (net.Conn, error) {
		return e.addRegionDelay(homeShard, gateway, link).DialDatagrams(ctx, address)
	}
}
