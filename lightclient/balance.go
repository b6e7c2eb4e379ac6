package lightclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/nalora/nalora/internal/sdk/failover"
	"github.com/nalora/nalora/protocol"
)

// maxReturnDelay bounds the part of a balance's permitted age that is reserved for its way to the caller. A process that lacks
// CPU time can be descheduled after the last check, so GetBalance reserves as much as its read took.
const maxReturnDelay = time.Second

// Balance is the verified state of one address.
type Balance struct {
	Account protocol.Account // Only its Address is set if Exists is false.
	Exists  bool
	Header  protocol.Header // The header under which it was proved.
}

// VerifyBalance returns the state of address that view proves. The committee of checkpoint.Document must have finalized the
// view's header, and the header must extend checkpoint. If it is more than maxAge older than now, or more than 3 s ahead
// of now, the error is a *StaleError.
func VerifyBalance(
	view *protocol.AccountView, address protocol.Address, checkpoint *Checkpoint, now time.Time, maxAge time.Duration,
) (*Balance, error) {
	if err := view.Header.Verify(checkpoint.Network, &checkpoint.Document); err != nil {
		return nil, err
	}
	balance, err := checkAccountProofs(view, address, checkpoint, now, maxAge)
	if err == nil && isAhead(&balance.Header, now) {
		return nil, &StaleError{Balance: balance, Age: now.Sub(balance.Header.Time.Time())}
	}
	return balance, err
}

// checkAccountProofs is VerifyBalance without the certificate, which a Client verifies under the document of the header's epoch.
func checkAccountProofs(
	view *protocol.AccountView, address protocol.Address, checkpoint *Checkpoint, now time.Time, maxAge time.Duration,
) (*Balance, error) {
	header := &view.Header.Header
	switch {
	case header.Height < checkpoint.Height:
		return nil, fmt.Errorf("%w: height %d, expected at least %d", ErrBehind, header.Height, checkpoint.Height)
	case checkpoint.Height == 0:
	case header.Height == checkpoint.Height:
		if protocol.HashValue(header) != checkpoint.HeaderHash {
			return nil, fmt.Errorf("%w at height %d: %w", ErrOtherBranch, header.Height, protocol.ErrInvalidProof)
		}
	default:
		if err := header.History.VerifyLeaf(checkpoint.Height, checkpoint.HeaderHash, view.History); err != nil {
			return nil, fmt.Errorf("%w at height %d: %w", ErrOtherBranch, checkpoint.Height, err)
		}
	}
	account, err := view.Account.Verify(header, address)
	if err != nil {
		return nil, err
	}
	balance := &Balance{Account: protocol.Account{Address: address}, Exists: account != nil, Header: *header}
	if account != nil {
		balance.Account = *account
	}
	if err := balance.checkAge(now, maxAge); err != nil {
		return nil, err
	}
	return balance, nil
}

func (b *Balance) checkAge(now time.Time, maxAge time.Duration) error {
	if age := now.Sub(b.Header.Time.Time()); age > maxAge {
		return &StaleError{Balance: b, Age: age}
	}
	return nil
}

// GetBalance returns the current state of the account of token. It reflects every result that this
// client has verified. If no gateway proves a current state, but one proves an older state, the error
// is the *StaleError with the newest.
func (c *Client) GetBalance(ctx context.Context, token *protocol.ReadToken) (*Balance, error) {
	shard, err := c.openShard(token.Address.Shard)
	if err != nil {
		return nil, err
	}
	shard.syncWithStore()
	return runWithQueryTimeout(ctx, shard, func(ctx context.Context) (*Balance, error) { return c.readCurrentBalance(ctx, shard, token) })
}

func (c *Client) readCurrentBalance(ctx context.Context, shard *shardState, token *protocol.ReadToken) (*Balance, error) {
	for {
		// An attempt's result can wait for the scheduler of a busy process, so the caller's goroutine checks the age last.
		startedAt := c.config.Now()
		balance, err := c.queryTwoOperators(ctx, shard, token)
		if err == nil && isAhead(&balance.Header, c.config.Now()) {
			balance, err = c.awaitAdvance(ctx, shard, token, balance)
		}
		if err != nil {
			return nil, err
		}
		now := c.config.Now()
		if err = balance.checkAge(now, c.config.MaxHeaderAge-min(now.Sub(startedAt), maxReturnDelay)); err == nil {
			return balance, nil
		}
		if ctx.Err() != nil {
			return nil, err
		}
	}
}

// queryBalance returns the first balance that was current at the end of its attempt, or the newest *StaleError. It calls
// onAttempt at the start of each attempt.
func (c *Client) queryBalance(
	ctx context.Context, shard *shardState, token *protocol.ReadToken, onAttempt func(source *Gateway),
) (*Balance, error) {
	var newest struct {
		sync.Mutex
		stale   *StaleError
		current *Balance // From a gateway that was stale at first.
	}
	queryCtx, endQuery := context.WithCancel(ctx)
	defer endQuery()
	// The query can wait long for a silent gateway, and a stall can end meanwhile.
	pollSource := func(source *Gateway) {
		for failover.Sleep(queryCtx, c.config.HedgeDelay) {
			if balance, err := shard.readBalance(queryCtx, source, token); err == nil {
				newest.Lock()
				newest.current = balance
				newest.Unlock()
				endQuery()
			}
		}
	}
	var polledSources sync.Map
	balance, err := runQuery(queryCtx, shard, func(ctx context.Context, source *Gateway) (*Balance, error) {
		onAttempt(source)
		balance, err := shard.readBalance(ctx, source, token)
		if stale, ok := errors.AsType[*StaleError](err); ok {
			newest.Lock()
			defer newest.Unlock()
			if newest.stale == nil || stale.Balance.Header.Height > newest.stale.Balance.Header.Height {
				newest.stale = stale
			}
			if _, isPolled := polledSources.LoadOrStore(source, nil); !isPolled {
				go pollSource(source)
			}
		}
		return balance, err
	})
	newest.Lock()
	defer newest.Unlock()
	if _, isHalted := errors.AsType[*ConflictError](err); err != nil && !isHalted && newest.stale != nil {
		if newest.current != nil {
			return newest.current, nil
		}
		return nil, &StaleError{Balance: newest.stale.Balance, Age: newest.stale.Age, ClockErr: c.config.CheckClock()}
	}
	return balance, err
}

// readBalance reads a second time if the first balance became stale while the client caught up.
func (s *shardState) readBalance(ctx context.Context, source *Gateway, token *protocol.ReadToken) (balance *Balance, err error) {
	for range 2 {
		if balance, err = s.fetchBalance(ctx, source, token); err != nil {
			return nil, err
		}
		if err = s.checkAge(balance, s.config.Now()); err == nil {
			return balance, nil
		}
	}
	return nil, err
}

// fetchBalance returns a verified balance that was current when it arrived.
func (s *shardState) fetchBalance(ctx context.Context, source *Gateway, token *protocol.ReadToken) (*Balance, error) {
	checkpoint, minHeight := s.getCheckpoint(), s.getHighestHeight()
	view, err := source.Provider.FetchAccount(ctx, token, checkpoint.Height, minHeight)
	if err != nil {
		return nil, err
	}
	if height := view.Header.Header.Height; height < minHeight {
		return nil, fmt.Errorf("%w: height %d, expected at least %d", ErrBehind, height, minHeight)
	}
	return s.verifyView(ctx, source, token, view, checkpoint)
}

// verifyView returns the balance that view proves, if it is current. view must extend checkpoint.
func (s *shardState) verifyView(
	ctx context.Context, source *Gateway, token *protocol.ReadToken, view *protocol.AccountView, checkpoint *Checkpoint,
) (*Balance, error) {
	// This order keeps a header that does not extend the checkpoint from raising the minimum height.
	balance, err := checkAccountProofs(view, token.Address, checkpoint, s.config.Now(), s.config.MaxHeaderAge)
	if stale, isStale := errors.AsType[*StaleError](err); isStale {
		balance = stale.Balance
	} else if err != nil {
		if view.Header.Header.Height == checkpoint.Height {
			_, _ = s.acceptHeader(&view.Header, s.config.Now()) // A second certified header of this height halts the client.
		}
		return nil, err
	}
	// A gateway that skips its own check of the key must not make a wallet take an unrecorded key for a working one.
	if err := cmp.Or(s.verifyHeader(ctx, source, &view.Header), token.CheckKey(&balance.Account), err); err != nil {
		return nil, err
	}
	return balance, s.extendCheckpoint(checkpoint.Height, &balance.Header)
}
