package follower

import (
	"context"
	"errors"
	"time"

	"github.com/nalora/nalora/internal/gateway/subscription"
	"github.com/nalora/nalora/protocol"
)

// Submit admits the transactions that are not nil, as pool.Pool.Add does. The caller must close the result.
func (f *Follower) Submit(transactions []*protocol.Transaction) *subscription.Subscription {
	target := subscription.New()
	f.config.Loop.Post(func(now time.Time) { f.pool.Add(now, target, transactions) })
	return target
}

// WatchCredits waits for credits, whose source shards must exist. The caller must call stop.
func (f *Follower) WatchCredits(credits []subscription.Credit) (target *subscription.Subscription, stop func()) {
	target = subscription.New()
	watch := subscription.NewCreditWatch(target, credits)
	f.config.Loop.Post(func(time.Time) { f.credits.AddWatch(watch, f.config.Chain.State().Committed().Channels) })
	return target, func() {
		target.Close()
		f.config.Loop.Post(func(time.Time) { f.credits.RemoveWatch(watch) })
	}
}

// AccountState is what a gateway knows about the keys and the data of one address.
type AccountState struct {
	View  *View
	Proof protocol.AccountProof // Under View.Tip.
}

// readState runs read on the loop, with the state at the returned view. The gateway must have caught up.
func (f *Follower) readState(ctx context.Context, read func()) (*View, error) {
	var view *View
	var moveErr error
	if err := f.config.Loop.Call(ctx, func(time.Time) {
		// During a block sync the state can hold blocks whose certificate has not arrived.
		if view = f.GetView(); f.config.Chain.State().Head().Hash != view.Version.Hash {
			moveErr = f.config.Chain.MoveHead(view.Version.Hash)
		}
		if moveErr == nil {
			read()
		}
	}); err != nil {
		return nil, errors.Join(ErrUnavailable, err)
	}
	return view, moveErr
}

// ErrUnavailable means that the request or the gateway ended before the state could be read.
var ErrUnavailable = errors.New("the ledger's state is not available")

// ProveAccount returns the state of an address of this shard under the newest view.
func (f *Follower) ProveAccount(ctx context.Context, address protocol.Address) (*AccountState, error) {
	state := &AccountState{}
	view, err := f.readState(ctx, func() { state.Proof = f.config.Chain.State().ProveAccount(address) })
	if err != nil {
		return nil, err
	}
	state.View = view
	return state, nil
}

// CheckKeys reports for each transaction whether its key is the current or the recovery key of its sender.
func (f *Follower) CheckKeys(ctx context.Context, transactions []*protocol.Transaction) ([]bool, error) {
	isAuthorized := make([]bool, len(transactions))
	_, err := f.readState(ctx, func() {
		for index, transaction := range transactions {
			account := f.config.Chain.State().GetAccountKeys(transaction.Sender)
			isAuthorized[index] = account.HasKey(transaction.Key) || account.RecoveryKey == transaction.Key && transaction.Key != protocol.PublicKey{}
		}
	})
	if err != nil {
		return nil, err
	}
	return isAuthorized, nil
}
