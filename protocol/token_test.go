package protocol_test

import (
	"encoding/base64"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
	"github.com/nalora/nalora/protocol/codec/codectest"
)

// tokenFixture is an account's key, a delegate's key, and a grant that lasts for an hour from now.
type tokenFixture struct {
	owner, delegate *protocol.PrivateKey
	grant           protocol.ReadGrant
	now             time.Time
}

func newTokenFixture() tokenFixture {
	f := tokenFixture{owner: protocol.NewPrivateKey([32]byte{1}), delegate: protocol.NewPrivateKey([32]byte{2}), now: time.Unix(1e9, 0)}
	f.grant = protocol.ReadGrant{
		Network: protocol.NetworkID{1}, Address: protocol.NewAddress(0, f.owner.PublicKey()),
		Scope: protocol.ScopeHistory, ExpiresAt: protocol.NewTimestamp(f.now.Add(time.Hour)),
	}
	return f
}

func (f tokenFixture) signDelegatedToken(delegated protocol.ReadGrant, key *protocol.PrivateKey) *protocol.ReadToken {
	delegation := &protocol.Delegation{ReadGrant: delegated, Key: f.owner.PublicKey(), Delegate: f.delegate.PublicKey()}
	delegation.Signature = f.owner.Sign(delegation.EncodeContent())
	token := &protocol.ReadToken{ReadGrant: f.grant, Key: key.PublicKey(), Delegation: delegation}
	token.Signature = key.Sign(token.EncodeContent())
	return token
}

func (f tokenFixture) authorizeToken(token *protocol.ReadToken) error {
	if err := token.Verify(f.grant.Network, f.now, protocol.ScopeHistory); err != nil {
		return err
	}
	return token.CheckKey(nil)
}

func TestReadTokenIsTamperEvident(t *testing.T) {
	f := newTokenFixture()
	codectest.RequireTamperEvident(t, protocol.NewReadToken(f.grant, f.owner), f.authorizeToken)
	codectest.RequireTamperEvident(t, f.signDelegatedToken(f.grant, f.delegate), f.authorizeToken)
}

func TestReadTokenAndDelegationMustEachCoverTheRequest(t *testing.T) {
	f := newTokenFixture()
	for name, alterGrant := range map[string]func(*protocol.ReadGrant){
		"network":  func(grant *protocol.ReadGrant) { grant.Network[0]++ },
		"address":  func(grant *protocol.ReadGrant) { grant.Address.KeyHash[0]++ },
		"scope":    func(grant *protocol.ReadGrant) { grant.Scope = protocol.ScopeBalance },
		"expired":  func(grant *protocol.ReadGrant) { grant.ExpiresAt = protocol.NewTimestamp(f.now) },
		"lifetime": func(grant *protocol.ReadGrant) { grant.ExpiresAt = grant.ExpiresAt.Add(protocol.MaxDelegationLifetime) },
	} {
		grant := f.grant
		alterGrant(&grant)
		require.ErrorIs(t, f.authorizeToken(protocol.NewReadToken(grant, f.owner)), protocol.ErrInvalidToken, name)
		require.ErrorIs(t, f.authorizeToken(f.signDelegatedToken(grant, f.delegate)), protocol.ErrInvalidToken, name)
	}
	require.ErrorIs(t, f.authorizeToken(protocol.NewReadToken(f.grant, f.delegate)), protocol.ErrInvalidToken)
	require.ErrorIs(t, f.authorizeToken(f.signDelegatedToken(f.grant, protocol.NewPrivateKey([32]byte{3}))), protocol.ErrInvalidToken)
}

func TestKeyRotationRevokesTokensAndDelegations(t *testing.T) {
	f := newTokenFixture()
	next, recovery := protocol.NewPrivateKey([32]byte{3}), protocol.NewPrivateKey([32]byte{4})
	account := &protocol.Account{Address: f.grant.Address, Key: next.PublicKey()}
	require.Error(t, protocol.NewReadToken(f.grant, f.owner).CheckKey(account))
	require.Error(t, f.signDelegatedToken(f.grant, f.delegate).CheckKey(account))
	require.Error(t, (&protocol.ReadToken{ReadGrant: f.grant}).CheckKey(account), "the zero key is not a recovery key")
	account.RecoveryKey = recovery.PublicKey()
	require.NoError(t, protocol.NewReadToken(f.grant, next).CheckKey(account))
	require.NoError(t, protocol.NewReadToken(f.grant, recovery).CheckKey(account))
}

func TestReadTokenText(t *testing.T) {
	f := newTokenFixture()
	token, parsed := f.signDelegatedToken(f.grant, f.delegate), &protocol.ReadToken{}
	text, err := token.MarshalText()
	require.NoError(t, err)
	require.NoError(t, parsed.UnmarshalText(text))
	require.Equal(t, token, parsed)
	require.Equal(t, base64.StdEncoding.EncodeToString(codec.Encode(token)), string(text), "grpcurl accepts only this form")
	require.NoError(t, parsed.UnmarshalText(base64.RawURLEncoding.AppendEncode(nil, codec.Encode(token))), "the form of version 2")
	require.Equal(t, token, parsed)
	require.ErrorIs(t, parsed.UnmarshalText(text[1:]), protocol.ErrInvalidToken)
}

func FuzzReadToken(f *testing.F) {
	tokens := newTokenFixture()
	codectest.Fuzz(f, protocol.NewReadToken(tokens.grant, tokens.owner), tokens.signDelegatedToken(tokens.grant, tokens.delegate))
}
