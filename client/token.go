package client

import (
	"context"
	"time"

	"github.com/nalora/nalora/protocol"
)

// tokenLifetime is that of the tokens of IssueToken. Each is reused for half of it.
const tokenLifetime = 20 * time.Minute

// SignToken returns a new read token. Whoever holds it can read the account until expiresAt.
func (a *Account) SignToken(ctx context.Context, scope protocol.Scope, expiresAt time.Time) (_ *protocol.ReadToken, err error) {
	token := &protocol.ReadToken{ReadGrant: a.newGrant(scope, expiresAt), Key: a.config.Signer.PublicKey(), Delegation: a.config.Delegation}
	token.Signature, err = signMessage(ctx, a.config.Signer, token.EncodeContent())
	return token, err
}

// IssueToken returns a short-lived read token, which it caches.
func (a *Account) IssueToken(ctx context.Context, scope protocol.Scope) (*protocol.ReadToken, error) {
	a.tokenMutex.Lock()
	defer a.tokenMutex.Unlock()
	if token := a.tokens[scope]; token == nil || time.Until(token.ExpiresAt.Time()) < tokenLifetime/2 {
		token, err := a.SignToken(ctx, scope, time.Now().Add(tokenLifetime))
		if err != nil {
			return nil, err
		}
		a.tokens[scope] = token
	}
	return a.tokens[scope], nil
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
