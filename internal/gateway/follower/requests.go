package follower

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/internal/gateway/subscription"
	"github.com/nalora/nalora/protocol"
)

// maxPostedTransactions bounds the single and the batched transactions that wait for the loop, and so the time for which they can
// delay the next block.
const maxPostedTransactions = api.MaxRequestElements

// Submit admits the transactions that are not nil, as pool.Pool.Add does. It fails only if ctx ends before the loop has capacity.
func (f *Follower) Submit(ctx context.Context, target *subscription.Subscription, transactions []*protocol.Transaction) error {
	count, posted := int64(min(len(transactions), maxPostedTransactions)), f.postedTransactions
	if count == 1 {
		posted = f.postedSingles
	}
	if err := posted.Acquire(ctx, count); err != nil {
		return err
	}
	f.config.Loop.Post(func(now time.Time) {
		posted.Release(count)
		f.pool.Add(now, target, transactions)
	})
	return nil
}

// WatchCredits waits for credits, whose source shards must exist. The caller must call stop.
func (f *Follower) WatchCredits(target *subscription.Subscription, credits []subscription.Credit) (stop func()) {
	watch := subscription.NewCreditWatch(target, credits)
	f.config.Loop.Post(func(time.Time) { f.credits.AddWatch(watch, f.config.Chain.State().Committed().Channels) })
	return func() { f.config.Loop.Post(func(time.Time) { f.credits.RemoveWatch(watch) }) }
}

// AccountState is what a gateway knows about the keys and the data of one address.
type AccountState struct {
	View    *View
	Proof   protocol.AccountProof // Under View.Tip.
	Records protocol.RecordProofs // The response to a query, also under View.Tip.
}

// readState runs read on the loop, with the state at the returned view. The gateway must have caught up.
func (f *Follower) readState(ctx context.Context, read func()) (*View, error) {
	var view *View
	var moveErr error
	if err := f.config.Loop.Call(ctx, func(time.Time) {
		// During a block sync the state can hold blocks whose certificate has not arrived.
		view = f.GetView()
		if f.config.Chain.State().Head().Hash != view.Version.Hash {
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

// ProveAccount returns the state under the newest view of the account of token, which is on this shard, if
// the token derives from its current key. The caller must not modify the result.
func (f *Follower) ProveAccount(ctx context.Context, token *protocol.ReadToken) (*AccountState, error) {
	return f.ProveRecords(ctx, token, nil)
}

// ProveRecords is ProveAccount with the response to query, unless that is nil.
func (f *Follower) ProveRecords(ctx context.Context, token *protocol.ReadToken, query *protocol.RecordQuery) (*AccountState, error) {
	state := &AccountState{}
	var keyErr error
	view, err := f.readState(ctx, func() {
		if state.Proof, keyErr = f.proveAccountOf(token); keyErr == nil && query != nil {
			state.Records = query.Prove(token.Address, f.config.Chain.State().ProveAccount)
		}
	})
	if err != nil {
		return nil, err
	}
	if keyErr != nil {
		return nil, keyErr
	}
	state.View = view
	return state, nil
}

// ProveAccounts is ProveAccount in one call of the loop. It skips each token with an element in causes, and stores the others' errors
// there.
func (f *Follower) ProveAccounts(
	ctx context.Context, tokens []*protocol.ReadToken, causes []error,
) (*View, []protocol.AccountProof, error) {
	proofs, keyErrors := make([]protocol.AccountProof, len(tokens)), slices.Clone(causes) // The call can outlast ctx.
	view, err := f.readState(ctx, func() {
		for index, token := range tokens {
			if keyErrors[index] == nil {
				proofs[index], keyErrors[index] = f.proveAccountOf(token)
			}
		}
	})
	if err != nil {
		return nil, nil, err
	}
	copy(causes, keyErrors)
	return view, proofs, nil
}

func (f *Follower) proveAccountOf(token *protocol.ReadToken) (protocol.AccountProof, error) {
	if err := token.CheckKey(new(f.config.Chain.State().GetAccountKeys(token.Address))); err != nil {
		return protocol.AccountProof{}, err
	}
	return f.proveAccount(token.Address), nil
}

// largeAccountRanges is the number of nonce ranges from which the proof of an account is kept until the next
// commit. Copying the largest account takes the loop milliseconds, which requests must not multiply.
const largeAccountRanges = 256

func (f *Follower) proveAccount(address protocol.Address) protocol.AccountProof {
	proof, isCached := f.largeProofs[address]
	if !isCached {
		proof = f.config.Chain.State().ProveAccount(address)
		if proof.Account != nil && len(proof.Account.Nonces.Unused) >= largeAccountRanges {
			f.largeProofs[address] = proof
		}
	}
	return proof
}

func (f *Follower) isAuthorized(transaction *protocol.Transaction) bool {
	if transaction.Kind == protocol.KindCapture {
		return true // A slot's receipts are public, and the ledger checks the key before anything else that it would disclose.
	}
	account := f.config.Chain.State().GetAccountKeys(transaction.Sender)
	isRecoveryKey := account.RecoveryKey == transaction.Key && transaction.Key != protocol.PublicKey{}
	return account.HasKey(transaction.Key) || isRecoveryKey
}

// CheckKeys reports for each transaction whether its key is the current or the recovery key of its sender.
func (f *Follower) CheckKeys(ctx context.Context, transactions []*protocol.Transaction) ([]bool, error) {
	isAuthorized := make([]bool, len(transactions))
	_, err := f.readState(ctx, func() {
		for index, transaction := range transactions {
			isAuthorized[index] = f.isAuthorized(transaction)
		}
	})
	if err != nil {
		return nil, err
	}
	return isAuthorized, nil
}
