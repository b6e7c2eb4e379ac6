package lightclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nalora/nalora/internal/sdk/failover"
	"github.com/nalora/nalora/protocol"
)

// Defaults of Config.
const (
	DefaultWitnesses    = 2
	DefaultMaxHeaderAge = 10 * time.Second
	DefaultHedgeDelay   = 1500 * time.Millisecond
	DefaultQueryTimeout = 30 * time.Second
)

// maxQueryRounds bounds the repetitions of runWithQueryTimeout, because with short epochs a catch-up always advances.
const maxQueryRounds = 4

// NoWitnesses is the value of Config.Witnesses that accepts a new epoch from a single gateway.
const NoWitnesses = -1

// Config describes a network and what the client requires of it. Genesis and Gateways are mandatory.
type Config struct {
	Genesis  *protocol.Genesis  // The root of trust of a shard without a checkpoint.
	Network  protocol.NetworkID // Genesis.ComputeNetworkID(), to spare that computation.
	Gateways []*Gateway         // They must not be shared with another Client.
	Store    Store              // If nil, checkpoints live in memory.
	Mode     protocol.ChainMode // The default is protocol.ChainHops.
	// Witnesses is the number of other operators that must confirm a new epoch.
	Witnesses    int
	MaxHeaderAge time.Duration    // A balance under an older header is stale.
	HedgeDelay   time.Duration    // A query asks one more gateway after this time without a response.
	QueryTimeout time.Duration    // Bounds one query with its retries. It starts again if a slow catch-up has advanced.
	Now          func() time.Time // The default is time.Now.
	// CheckClock, if not nil, returns an error if Now seems wrong. A failed query includes it. It decides nothing.
	CheckClock func() error
	// IsResponding, if not nil, reports whether gateways seem slow and not absent to a query that has waited so far. It only postpones
	// a search for gateways.
	IsResponding func(waited time.Duration) bool
	// Discovery, if not nil, keeps the gateways current.
	Discovery Discovery
}

// Client verifies the shards of one network. It is safe for concurrent use.
type Client struct {
	config   Config
	gateways atomic.Pointer[gatewaySet]
	mutex    sync.Mutex
	shards   []*shardState // Each is nil until its first use.
}

// New returns a client. It performs no I/O.
func New(config Config) (*Client, error) {
	if config.Genesis == nil {
		return nil, errors.New("lightclient: Config.Genesis is nil")
	}
	config.Mode = cmp.Or(config.Mode, protocol.ChainHops)
	if config.Mode.PageEpochs() == 0 {
		return nil, fmt.Errorf("lightclient: Config.Mode is %q, expected %q or %q", config.Mode, protocol.ChainHops, protocol.ChainStrict)
	}
	if config.Discovery == nil {
		config.Discovery = noDiscovery{}
	}
	if config.Network == (protocol.NetworkID{}) {
		config.Network = config.Genesis.ComputeNetworkID()
	}
	if config.Now == nil {
		config.Now = time.Now
	}
	if config.IsResponding == nil {
		config.IsResponding = func(time.Duration) bool { return false }
	}
	if config.CheckClock == nil {
		config.CheckClock = func() error { return nil }
	}
	config.Witnesses = max(0, cmp.Or(config.Witnesses, DefaultWitnesses))
	config.MaxHeaderAge = cmp.Or(config.MaxHeaderAge, DefaultMaxHeaderAge)
	config.HedgeDelay = cmp.Or(config.HedgeDelay, DefaultHedgeDelay)
	config.QueryTimeout = cmp.Or(config.QueryTimeout, DefaultQueryTimeout)
	c := &Client{config: config, shards: make([]*shardState, len(config.Genesis.Shards))}
	if err := c.SetGateways(config.Gateways); err != nil {
		return nil, err
	}
	return c, nil
}

func (c *Client) openShard(id protocol.ShardID) (_ *shardState, err error) {
	if err := id.Validate(len(c.shards)); err != nil {
		return nil, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.shards[id] == nil {
		c.shards[id], err = c.loadShard(id)
	}
	return c.shards[id], err
}

// GetCheckpoint returns the current checkpoint of shard. The caller must not modify it.
func (c *Client) GetCheckpoint(shard protocol.ShardID) (*Checkpoint, error) {
	state, err := c.openShard(shard)
	if err != nil {
		return nil, err
	}
	return state.getCheckpoint(), nil
}

// VerifyHeader checks that the shard of source finalized certified. If the header is from a later epoch
// than the checkpoint, it first catches up through source. Each header's signatures are verified once.
func (c *Client) VerifyHeader(ctx context.Context, source *Gateway, certified *protocol.CertifiedHeader) error {
	shard, err := c.openShard(source.Shard)
	if err != nil {
		return err
	}
	return shard.verifyHeader(ctx, source, certified)
}

// Query returns the first result that sendRequest obtains from a gateway of shard. sendRequest must
// verify what it fetches, and may run concurrently for several gateways.
func Query[T any](
	ctx context.Context, c *Client, shard protocol.ShardID, sendRequest func(context.Context, *Gateway) (T, error),
) (result T, err error) {
	state, err := c.openShard(shard)
	if err != nil {
		return result, err
	}
	return runWithQueryTimeout(ctx, state, func(ctx context.Context) (T, error) { return runQuery(ctx, state, sendRequest) })
}

// runWithQueryTimeout calls query with Config.QueryTimeout. It repeats a query that has failed after a slow catch-up, or because an
// epoch has ended during it, for as long as the catch-up advances: the query's time went into work that the next one need not repeat.
func runWithQueryTimeout[T any](ctx context.Context, s *shardState, query func(context.Context) (T, error)) (T, error) {
	for round := 1; ; round++ {
		startedAt, stepCount := time.Now(), s.catchUpStepCount.Load()
		queryCtx, cancel := context.WithTimeout(ctx, s.config.QueryTimeout)
		result, err := query(queryCtx)
		cancel()
		_, isLocal := errors.AsType[*StoreError](err)
		isRepeatable := time.Since(startedAt) >= witnessTimeout || errors.Is(err, ErrRetired)
		if err == nil || isLocal || ctx.Err() != nil || s.checkHalted() != nil || round == maxQueryRounds ||
			!isRepeatable || s.catchUpStepCount.Load() == stepCount {
			return result, err
		}
	}
}

func runQuery[T any](
	ctx context.Context, state *shardState, sendRequest func(context.Context, *Gateway) (T, error),
) (result T, err error) {
	c, shard := state.client, state.id
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	plan := failover.Plan[*Gateway, T]{
		HedgeDelay: c.config.HedgeDelay,
		SendRequest: func(ctx context.Context, source *Gateway) (T, error) {
			result, err := sendRequest(ctx, source)
			if storeErr, isLocal := errors.AsType[*StoreError](err); isLocal {
				abort(storeErr)
			}
			return result, err
		},
		IsProgressing: func() bool { return c.IsAwaitingWitnesses(shard) },
	}
	defer time.AfterFunc(SearchDelay, func() { state.searchUnlessProgressing(ctx) }).Stop()
	result, err = failover.RetryTransient(ctx, func() (result T, err error) {
		if err := state.checkHalted(); err != nil {
			return result, err
		}
		err = c.runWithGateways(ctx, func(ctx context.Context, gateways *gatewaySet) (err error) {
			attempt := plan
			attempt.Endpoints = gateways.byShard[shard]
			if result, err = attempt.RequestFirst(ctx); err != nil && ctx.Err() == nil && state.checkHalted() == nil {
				c.config.Discovery.SearchGateways(ctx)
			}
			return err
		})
		return result, cmp.Or(state.checkHalted(), err)
	})
	if storeErr, isLocal := errors.AsType[*StoreError](context.Cause(ctx)); isLocal {
		return *new(T), cmp.Or[error](state.checkHalted(), storeErr)
	}
	if err != nil {
		err = errors.Join(err, c.config.CheckClock())
	}
	return result, err
}

// GetHeader returns the newest header that one gateway of shard proves. It does not check the header's age.
func (c *Client) GetHeader(ctx context.Context, shard protocol.ShardID) (*protocol.Header, error) {
	return Query(ctx, c, shard, func(ctx context.Context, source *Gateway) (*protocol.Header, error) {
		certified, err := source.Provider.FetchHeader(ctx)
		if err != nil {
			return nil, err
		}
		return &certified.Header, c.VerifyHeader(ctx, source, certified)
	})
}
