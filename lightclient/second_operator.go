package lightclient

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nalora/nalora/internal/sdk/failover"
	"github.com/nalora/nalora/protocol"
)

// unverifiedView is a response to Provider.FetchAccount, with the checkpoint that the request named.
type unverifiedView struct {
	*protocol.AccountView
	source     *Gateway
	checkpoint *Checkpoint
}

// queryTwoOperators is queryBalance with a concurrent read from a gateway of another operator, and returns the newer balance.
// A block that a quorum signed with fast clocks looks current when real time reaches it, and only a higher header shows its age.
// For half of Config.MaxHeaderAge after that, the client's minimum height replaces the second read.
func (c *Client) queryTwoOperators(ctx context.Context, shard *shardState, token *protocol.ReadToken) (*Balance, error) {
	shard.mutex.Lock()
	startedAt, comparedAt := c.config.Now(), shard.comparedAt
	shard.mutex.Unlock()
	if c.config.Witnesses == 0 || startedAt.Sub(comparedAt).Abs() < c.config.MaxHeaderAge/2 {
		return c.queryBalance(ctx, shard, token, func(*Gateway) {})
	}
	secondCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	var once sync.Once
	views, headers := make(chan unverifiedView, 1), make(chan *protocol.Header, 1)
	balance, err := c.queryBalance(ctx, shard, token, func(source *Gateway) {
		once.Do(func() {
			minHeight := shard.getCheckpoint().Height // The first read raises it.
			go func() { views <- shard.fetchFromOtherOperator(secondCtx, source.Operator, token, minHeight, headers) }()
		})
	})
	if err != nil {
		return nil, err
	}
	headers <- &balance.Header
	// Another header of the same height is evidence of a fork.
	view := <-views
	if view.AccountView != nil && view.Header.Header.Height >= balance.Header.Height && view.Header.Header != balance.Header {
		defer time.AfterFunc(c.config.HedgeDelay, cancel).Stop()
		// An invalid view must not fail the read, or one gateway could block every wallet.
		if newer, err := shard.verifyView(secondCtx, view.source, token, view.AccountView, view.checkpoint); err == nil {
			balance = newer
		}
	}
	if err := shard.checkHalted(); err != nil {
		return nil, err
	}
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	shard.comparedAt = startedAt
	return balance, nil
}

// hasNoOtherTip reports whether source states that it has neither a higher header than the one from headers, nor another of its height.
// A source below minHeight would refuse a read, which then goes to another gateway, so its statement does not count.
func hasNoOtherTip(ctx context.Context, source *Gateway, minHeight uint64, headers <-chan *protocol.Header) bool {
	provider, isSupported := source.Provider.(TipProvider)
	if !isSupported {
		return false
	}
	height, headerHash := provider.FetchTip(ctx)
	if height < minHeight || headerHash.IsZero() {
		return false
	}
	select {
	case header := <-headers:
		return height < header.Height || headerHash == protocol.HashValue(header)
	case <-ctx.Done():
		return false
	}
}

// fetchFromOtherOperator returns the first view from a gateway of the shard that operator does not run. It returns the zero value if
// none responds within Config.HedgeDelay, or if the view could not be newer than the header of the first read, which headers brings.
func (s *shardState) fetchFromOtherOperator(
	ctx context.Context, operator string, token *protocol.ReadToken, minHeight uint64, headers <-chan *protocol.Header,
) unverifiedView {
	others := failover.OrderEndpoints(slices.DeleteFunc(slices.Clone(s.client.gateways.Load().byShard[s.id]),
		func(gateway *Gateway) bool { return gateway.Operator == operator }))
	if len(others) > 0 && hasNoOtherTip(ctx, others[0], minHeight, headers) || ctx.Err() != nil {
		return unverifiedView{}
	}
	timedCtx, cancel := context.WithTimeout(ctx, s.config.HedgeDelay)
	defer cancel()
	var asked atomic.Pointer[Gateway]
	checkpoint := s.getCheckpoint()
	var view unverifiedView
	err := failover.Plan[*Gateway, unverifiedView]{
		Endpoints: others, RequiredCount: 1,
		HedgeDelay: s.config.QueryTimeout, // Only a failure adds a request, because slow gateways are probably overloaded.
		SendRequest: func(ctx context.Context, source *Gateway) (unverifiedView, error) {
			asked.Store(source)
			view, err := source.Provider.FetchAccount(ctx, token, checkpoint.Height, 0)
			return unverifiedView{view, source, checkpoint}, err
		},
		AcceptResponse: func(_ *Gateway, first unverifiedView) error { view = first; return nil },
	}.Gather(timedCtx)
	// Plan blames no gateway for the end of its context, so the caller's next request could wait for the same one.
	if source := asked.Load(); err != nil && source != nil && timedCtx.Err() != nil && ctx.Err() == nil {
		source.GetHealth().RecordFailure(time.Now(), err)
	}
	return view
}
