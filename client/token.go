package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/protocol"
)

// tokenLifetime is that of the tokens of IssueToken. Each is reused for half of it.
const tokenLifetime = 20 * time.Minute

type cachedToken struct {
	token       *protocol.ReadToken
	gatewayTime time.Time // Client.estimateGatewayTime when it was signed.
}

// SignToken returns a new read token. Whoever holds it can read the account until expiresAt.
func (a *Account) SignToken(ctx context.Context, scope protocol.Scope, expiresAt time.Time) (_ *protocol.ReadToken, err error) {
	token := &protocol.ReadToken{ReadGrant: a.newGrant(scope, expiresAt), Key: a.config.Signer.PublicKey(), Delegation: a.config.Delegation}
	token.Signature, err = signMessage(ctx, a.config.Signer, token.EncodeContent())
	return token, err
}

// IssueToken returns a short-lived read token, which it caches. It is valid even if the local clock is wrong, once a
// response has shown that.
func (a *Account) IssueToken(ctx context.Context, scope protocol.Scope) (*protocol.ReadToken, error) {
	if token := a.findCachedToken(scope); token != nil {
		return token, nil
	}
	if a.tokenSlot.Acquire(ctx, 1) != nil {
		return nil, fmt.Errorf("wait for the signature of a read token: %w", context.Cause(ctx))
	}
	defer a.tokenSlot.Release(1)
	if token := a.findCachedToken(scope); token != nil {
		return token, nil
	}
	ctx, cancel := context.WithTimeout(ctx, signatureTimeout)
	defer cancel()
	gatewayTime := a.client.estimateGatewayTime()
	now, err := a.client.estimateTokenTime(ctx, a.config.Address.Shard)
	if err != nil {
		return nil, err
	}
	token, err := a.SignToken(ctx, scope, now.Add(tokenLifetime))
	if err != nil {
		return nil, err
	}
	a.tokenMutex.Lock()
	defer a.tokenMutex.Unlock()
	a.tokens[scope] = cachedToken{token, gatewayTime}
	return token, nil
}

// findCachedToken returns nil if a new token must be signed.
func (a *Account) findCachedToken(scope protocol.Scope) *protocol.ReadToken {
	a.tokenMutex.Lock()
	defer a.tokenMutex.Unlock()
	if cached := a.tokens[scope]; a.client.estimateGatewayTime().Sub(cached.gatewayTime).Abs() <= tokenLifetime/2 {
		return cached.token
	}
	return nil
}

// forgetTokensIfRefused empties the cache, and reports true, if err is the refusal of a token while the local clock is wrong.
func (a *Account) forgetTokensIfRefused(err error) bool {
	refusal, isRefusal := errors.AsType[*RefusalError](err)
	if !isRefusal || refusal.Code != api.RefusalCode_REFUSAL_CODE_INVALID_TOKEN || a.client.CheckClock() == nil {
		return false
	}
	a.tokenMutex.Lock()
	defer a.tokenMutex.Unlock()
	clear(a.tokens)
	return true
}

// readWithToken calls read, which uses IssueToken, and calls it again after forgetTokensIfRefused. A client signs its first token
// before any response has shown the clock's offset.
func (a *Account) readWithToken(read func() error) error {
	if err := read(); !a.forgetTokensIfRefused(err) {
		return err
	}
	return read()
}

// SignDelegation lets the holder of delegate read the account until expiresAt or the next key rotation.
func (a *Account) SignDelegation(
	ctx context.Context, delegate protocol.PublicKey, scope protocol.Scope, expiresAt time.Time,
) (_ *protocol.Delegation, err error) {
	if a.config.Delegation != nil {
		return nil, ErrReadOnly
	}
	delegation := &protocol.Delegation{ReadGrant: a.newGrant(scope, expiresAt), Key: a.config.Signer.PublicKey(), Delegate: delegate}
	delegation.Signature, err = signMessage(ctx, a.config.Signer, delegation.EncodeContent())
	return delegation, err
}

func (a *Account) newGrant(scope protocol.Scope, expiresAt time.Time) protocol.ReadGrant {
	return protocol.ReadGrant{
		Network:   a.client.network.ID,
		Address:   a.config.Address,
		Scope:     scope,
		ExpiresAt: protocol.NewTimestamp(expiresAt),
	}
}
