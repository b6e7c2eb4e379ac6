package lightclient

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nalora/nalora/internal/sdk/failover"
	"github.com/nalora/nalora/protocol"
)

// SearchDelay is the time without a result after which a request has Discovery search for other gateways.
const SearchDelay = 3 * time.Second

// maxSearchDelay replaces SearchDelay while the gateways are only slow. It leaves a third of DefaultQueryTimeout to other gateways.
const maxSearchDelay = 20 * time.Second

var errGatewaysReplaced = errors.New("the gateway list was replaced")

// Discovery obtains newer gateways, and passes them to Client.SetGateways. Each method bounds its own duration.
type Discovery interface {
	// SearchGateways is called when the current gateways fail. It returns when the search or ctx ends.
	SearchGateways(ctx context.Context)
	// AwaitAnnouncedGateways returns when the lists that responses have announced so far are downloaded, or ctx ends.
	AwaitAnnouncedGateways(ctx context.Context)
}

type noDiscovery struct{}

func (noDiscovery) SearchGateways(context.Context)         {}
func (noDiscovery) AwaitAnnouncedGateways(context.Context) {}

// searchUnlessProgressing searches for gateways once a query has waited for SearchDelay. The search costs each of a crowd of waking
// wallets three more connections, so it is postponed while witnesses are being asked or the gateways are responding.
func (s *shardState) searchUnlessProgressing(ctx context.Context) {
	failover.AwaitLocalDelay(ctx)
	for waited := SearchDelay; ctx.Err() == nil; waited += SearchDelay {
		isExplained := s.unconfirmedPageCount.Load() > 0 || s.config.IsResponding(waited)
		if !isExplained || waited > maxSearchDelay {
			s.config.Discovery.SearchGateways(ctx)
			return
		}
		failover.Sleep(ctx, SearchDelay)
	}
}

// gatewaySet is an immutable set of sources and witnesses.
type gatewaySet struct {
	all     []*Gateway
	byShard [][]*Gateway
	ctx     context.Context // Ends when another set replaces this one.
	cancel  context.CancelFunc
}

// SetGateways replaces Config.Gateways. Running queries and confirmations start again with gateways. A gateway that
// remains must keep its pointer.
func (c *Client) SetGateways(gateways []*Gateway) error {
	set := &gatewaySet{all: gateways, byShard: make([][]*Gateway, len(c.shards))}
	for _, gateway := range gateways {
		if int(gateway.Shard) >= len(c.shards) {
			return fmt.Errorf("gateway %s: %w %d", gateway, protocol.ErrUnknownShard, gateway.Shard)
		}
		set.byShard[gateway.Shard] = append(set.byShard[gateway.Shard], gateway)
	}
	set.ctx, set.cancel = context.WithCancel(context.Background())
	if previous := c.gateways.Swap(set); previous != nil {
		previous.cancel()
	}
	return nil
}

// runWithGateways calls request with the current gateways. If they are replaced before it returns, it cancels that call and
// repeats it.
func (c *Client) runWithGateways(ctx context.Context, request func(context.Context, *gatewaySet) error) error {
	for {
		set := c.gateways.Load()
		requestCtx, cancel := context.WithCancelCause(ctx)
		stopWatching := context.AfterFunc(set.ctx, func() { cancel(errGatewaysReplaced) })
		err := request(requestCtx, set)
		stopWatching()
		cancel(nil)
		if c.gateways.Load() == set {
			return err
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
	}
}
