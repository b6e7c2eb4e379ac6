package falsify

import (
	"context"
	"time"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/internal/verification/benchmark"
	"github.com/nalora/nalora/internal/verification/benchmark/workload"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	maxOldestViews = 20_000
	// falseAmount is added to every falsified balance, so that the history check notices its acceptance.
	falseAmount = 1_000_000
)

// collectOldestViews reads the wallets that will wake. It stands for a gateway that keeps an old state.
func (p *Proxy) collectOldestViews(ctx context.Context) {
	for wakeIndex := range p.Scenario.Wakes {
		for _, wallet := range workload.ListWallets(p.Scenario, wakeIndex) {
			if ctx.Err() != nil || p.Scenario.Network.GetShard(wallet.Account) != int(p.Gateway.Shard) {
				continue
			}
			key, address := workload.DeriveAccount(p.Scenario, wallet.Account)
			grant := protocol.ReadGrant{
				Network:   p.Network.ID,
				Address:   address,
				Scope:     protocol.ScopeBalance,
				ExpiresAt: protocol.NewTimestamp(time.Now().Add(time.Minute)),
			}
			// A wallet whose read fails here gets a current response later.
			_, _, _ = p.fetchView(ctx, &api.GetAccountRequest{Token: codec.Encode(protocol.NewReadToken(grant, key))})
		}
	}
}

// fetchView returns the true response, and keeps it for later false ones. The view is nil for an absent account.
func (p *Proxy) fetchView(ctx context.Context, request *api.GetAccountRequest) (*api.GetAccountResponse, *protocol.AccountView, error) {
	response, err := p.upstream.GetAccount(ctx, request)
	view := &protocol.AccountView{}
	if err != nil || codec.Decode(response.AccountView, view) != nil || view.Account.Account == nil {
		return response, nil, err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	address := view.Account.Account.Address
	if p.oldestViews[address] == nil && len(p.oldestViews) < maxOldestViews {
		p.oldestViews[address] = response.AccountView
	}
	if p.recentViews[0] != nil && p.recentViews[0].Account.Account.Address != address {
		p.recentViews[1] = p.recentViews[0]
	}
	p.recentViews[0] = view
	return response, view, nil
}

func (p *Proxy) serveAccount(ctx context.Context, request *api.GetAccountRequest) (*api.GetAccountResponse, error) {
	mode := p.chooseMode(ctx)
	if mode == benchmark.FalsifyWithheld {
		return nil, p.withholdResponse(ctx)
	}
	response, view, err := p.fetchView(ctx, request)
	if view == nil || mode == truthful {
		return response, err
	}
	if falsified := p.falsifyView(ctx, mode, *view); falsified != nil && string(falsified) != string(response.AccountView) {
		p.countFalsified(mode)
		response.AccountView = falsified
	}
	return response, nil
}

// falsifyView returns the encoding of a false view, or nil if it has none in this mode.
func (p *Proxy) falsifyView(ctx context.Context, mode benchmark.FalsifyMode, view protocol.AccountView) []byte {
	account := *view.Account.Account
	p.mutex.Lock()
	oldest, other := p.oldestViews[account.Address], p.recentViews[0]
	if other.Account.Account.Address == account.Address {
		other = p.recentViews[1]
	}
	p.mutex.Unlock()
	account.Balance += falseAmount
	view.Account.Account = &account
	switch mode {
	case benchmark.FalsifyStale:
		return oldest
	case benchmark.FalsifyWrongQuestion:
		if other == nil {
			return nil
		}
		return codec.Encode(other)
	case benchmark.FalsifyMinorityFork, benchmark.FalsifyRetiredFork:
		header := view.Header.Header
		view.Account.Index, view.Account.Proof = 0, nil
		header.Accounts = protocol.NewTree([]protocol.Hash{
			protocol.HashChildren(protocol.HashValue(&view.Account.Link), account.ComputeHash()),
		})
		certified := p.forger.certifyFalseHeader(ctx, mode, header, view.Header.Certificate.Vote)
		if certified == nil {
			return nil
		}
		view.Header = *certified
	}
	return codec.Encode(&view)
}
