package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
)

// DefaultMaxPending is the default of Options.MaxPending.
const DefaultMaxPending = 1 << 20

// Options configure a Client. The zero value is valid.
type Options struct {
	// Checkpoints keeps what the client trusts across restarts: see NewFileStore. Without it, every
	// new client starts from the genesis.
	Checkpoints lightclient.Store
	Mode        protocol.ChainMode // The default is protocol.ChainHops.
	// Witnesses is the number of other operators that must confirm a new epoch: 0 for the network's
	// setting or else lightclient.DefaultWitnesses, or lightclient.NoWitnesses.
	Witnesses    int
	MaxHeaderAge time.Duration // See lightclient.Config, also for the next two.
	HedgeDelay   time.Duration
	QueryTimeout time.Duration
	MaxPending   int // Submit blocks while this many transactions have no result.
	// DialGateway, a func(ctx context.Context, gateway Gateway, address string) (net.Conn, error), replaces the TCP dialer.
	// address is the host and port of gateway.URL.
	DialGateway dialFunc
	// DialDatagrams, a func of the same type, replaces the dialer of the UDP sockets with which a client sends a single payment in
	// one round trip. A client with DialGateway and without it sends no datagrams, and neither does one with DisableDatagrams.
	DialDatagrams    dialDatagramFunc
	DisableDatagrams bool
	// TLSConfig, a *tls.Config, configures https gateways, for example with a private authority's RootCAs. Nil trusts the system's.
	TLSConfig *tlsConfig
}

// Client is a connection to one network. It is safe for concurrent use, and shares nothing with other clients.
type Client struct {
	network      *Network
	verifier     *lightclient.Client
	store        lightclient.Store
	options      Options
	gateways     atomic.Pointer[gatewaySet]
	discovery    discovery
	tickets      *ticketBook
	witnessCount int // As in lightclient.Config.
	refusals     refusalBackoff
	operations   operationLog
	unfinished   unfinishedPayments // Of Execute.
	capacity     *semaphore.Weighted
	workers      sync.WaitGroup
	ctx          context.Context // Ends with Close.
	cancel       context.CancelCauseFunc

	tariffs     []atomic.Pointer[epochTariff] // By shard.
	tariffCalls singleflight.Group
	blockTimes  []atomic.Int64 // By shard: the highest verified protocol.Timestamp of a tariff or balance.

	shards []atomic.Pointer[shardLanes] // Each is nil until its first batch, and is set under the mutex.

	mutex  sync.Mutex
	lanes  map[*lane]struct{} // The open ones.
	single *singleTransfer    // The pending one, or nil. Only a client that cannot batch has several.
}

// New returns a client. It reads the stored gateway list and contacts no gateway; connections open on first use.
func New(network *Network, options Options) (*Client, error) {
	tickets := newTicketBook(network.ID, &options)
	if options.DialGateway == nil {
		options.DialGateway = dialTCP
	}
	shardCount := len(network.Genesis.Shards)
	c := &Client{
		store: options.Checkpoints, options: options, unfinished: unfinishedPayments{byTerms: map[paymentTerms]*paymentProgress{}},
		tickets: tickets, witnessCount: cmp.Or(options.Witnesses, network.Witnesses),
		network: network, shards: make([]atomic.Pointer[shardLanes], shardCount), lanes: map[*lane]struct{}{},
		tariffs: make([]atomic.Pointer[epochTariff], shardCount), blockTimes: make([]atomic.Int64, shardCount),
		capacity: semaphore.NewWeighted(int64(cmp.Or(max(0, options.MaxPending), DefaultMaxPending))),
	}
	c.ctx, c.cancel = context.WithCancelCause(context.Background())
	c.discovery.client = c
	c.operations.files, _ = options.Checkpoints.(*FileStore)
	gateways, err := c.discovery.loadGateways()
	if err != nil {
		return nil, err
	}
	c.gateways.Store(gateways)
	config := lightclient.Config{
		Gateways: listSources(gateways.all), Discovery: &c.discovery, IsResponding: c.discovery.isResponding,
		Genesis: network.Genesis, Network: network.ID, Store: options.Checkpoints, Mode: options.Mode,
		Witnesses:    c.witnessCount,
		MaxHeaderAge: options.MaxHeaderAge, HedgeDelay: options.HedgeDelay, QueryTimeout: options.QueryTimeout, CheckClock: c.CheckClock,
	}
	if c.verifier, err = lightclient.New(config); err != nil {
		return nil, err
	}
	return c, nil
}

// Close reports the last known result of every pending transaction, waits for those callbacks, and
// closes all connections. It withdraws nothing. A callback must not call it.
// If a response has just announced a newer gateway list, it first waits up to a second for that download.
func (c *Client) Close() {
	c.discovery.awaitDownloads(c.ctx, closeWaitTimeout)
	c.mutex.Lock()
	c.cancel(ErrClosed)
	for open := range c.lanes {
		c.workers.Go(open.closeLane)
	}
	clear(c.lanes)
	c.mutex.Unlock()
	c.workers.Wait()
	c.tickets.saveChanges()
}

// findLanes returns nil unless shard is valid, and the client has sent it a batch.
func (c *Client) findLanes(shard protocol.ShardID) *shardLanes {
	if int(shard) >= len(c.shards) {
		return nil
	}
	return c.shards[shard].Load()
}

// startWorker runs work on a goroutine that Close waits for, and reports false if the client is closed.
func (c *Client) startWorker(work func()) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.ctx.Err() != nil {
		return false
	}
	c.workers.Go(work)
	return true
}

// GetNetwork returns the network that the client was created with.
func (c *Client) GetNetwork() *Network { return c.network }

// GetCheckpoint returns what the client trusts about shard. The caller must not modify it.
func (c *Client) GetCheckpoint(shard protocol.ShardID) (*lightclient.Checkpoint, error) {
	return c.verifier.GetCheckpoint(shard)
}

// GetHeader returns a recent verified header of shard. It does not check the header's age.
func (c *Client) GetHeader(ctx context.Context, shard protocol.ShardID) (*protocol.Header, error) {
	return c.verifier.GetHeader(ctx, shard)
}

// Prepare catches up with shards and connects to all their gateways, so that the first transactions
// are as fast as later ones. Without it, the client connects only to the gateways that it uses.
// It fails only if a shard has no working gateway.
func (c *Client) Prepare(ctx context.Context, shards ...protocol.ShardID) error {
	var group errgroup.Group
	for _, shard := range shards {
		group.Go(func() error {
			if _, err := c.openLanes(shard, shard); err != nil {
				return err
			}
			for _, opened := range c.getConnections(shard) {
				opened.startMultiplexing()
				c.startWorker(func() { _, _ = opened.FetchHeader(c.ctx) }) // A later request reports any failure.
			}
			if _, err := c.GetHeader(ctx, shard); err != nil {
				return fmt.Errorf("shard %d: %w", shard, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// Balance is the verified state of an account, with the header that proves it.
type Balance = lightclient.Balance

// GetBalance returns the current state of the account of token. On a stalled shard the error is a
// *lightclient.StaleError, which holds the last verified state.
func (c *Client) GetBalance(ctx context.Context, token *protocol.ReadToken) (*Balance, error) {
	balance, err := c.verifier.GetBalance(ctx, token)
	if verified, _ := acceptStale(balance, err); verified != nil {
		c.recordBlockTime(token.Address.Shard, verified.Header.Time)
	}
	return balance, err
}

// acceptStale converts the results of GetBalance for a caller that can use a state of any age.
func acceptStale(balance *Balance, err error) (*Balance, error) {
	if stale, isStale := errors.AsType[*lightclient.StaleError](err); isStale {
		return stale.Balance, nil
	}
	return balance, err
}
