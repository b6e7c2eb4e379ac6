package protocol

import (
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/nalora/nalora/protocol/codec"
	"github.com/nalora/nalora/protocol/signature"
)

// The longest remaining lifetimes that a gateway accepts.
const (
	MaxTokenLifetime      = 25 * time.Hour
	MaxDelegationLifetime = 400 * 24 * time.Hour
)

// ErrInvalidToken is wrapped by every error of a read token.
var ErrInvalidToken = errors.New("invalid read token")

var errTokenSignature = fmt.Errorf("%w: %w", ErrInvalidToken, ErrInvalidSignature)

var (
	tagToken      = codec.Tag{Domain: "RT", Version: 1}
	tagDelegation = codec.Tag{Domain: "RD", Version: 1}
)

// Scope is a level of read access. Each level includes the lower ones.
type Scope uint8

// Scopes.
const (
	ScopeBalance Scope = iota + 1 // The account's current state.
	ScopeHistory                  // Also its statements, its feed and lookups by nonce.
)

func (s Scope) String() string {
	switch s {
	case ScopeBalance:
		return "balance"
	case ScopeHistory:
		return "history"
	}
	return fmt.Sprintf("scope %d", uint8(s))
}

// ReadGrant is the access that a token or a delegation confers.
type ReadGrant struct {
	Network   NetworkID
	Address   Address
	Scope     Scope
	ExpiresAt Timestamp
}

// Code implements codec.Value.
func (g *ReadGrant) Code(c *codec.Codec) {
	g.Network.Code(c)
	g.Address.Code(c)
	c.Uint8((*uint8)(&g.Scope))
	if g.Scope < ScopeBalance || g.Scope > ScopeHistory {
		c.Failf("unknown scope %d", g.Scope)
	}
	g.ExpiresAt.Code(c)
}

func (g *ReadGrant) checkAccess(network NetworkID, now time.Time, scope Scope, maxLifetime time.Duration) error {
	switch {
	case g.Network != network:
		return fmt.Errorf("%w: it is for %s, expected %s", ErrWrongNetwork, g.Network, network)
	case g.Scope < scope:
		return fmt.Errorf("it has the scope %s, the request needs %s", g.Scope, scope)
	case g.ExpiresAt <= NewTimestamp(now):
		return fmt.Errorf("it expired at %s", g.ExpiresAt.Time().Format(time.RFC3339))
	case g.ExpiresAt > NewTimestamp(now).Add(maxLifetime):
		return fmt.Errorf("it expires more than %s from now", maxLifetime)
	}
	return nil
}

// Delegation lets the holder of Delegate issue read tokens for an account. It cannot be delegated
// further, and rotating the account's key revokes it. Its text form is base64url.
type Delegation struct {
	ReadGrant
	Key       PublicKey // The account's key, which signs.
	Delegate  PublicKey
	Signature Signature
}

func (d *Delegation) codeContent(c *codec.Codec) {
	c.Tag(tagDelegation)
	d.ReadGrant.Code(c)
	d.Key.Code(c)
	d.Delegate.Code(c)
}

// Code implements codec.Value.
func (d *Delegation) Code(c *codec.Codec) {
	d.codeContent(c)
	d.Signature.Code(c)
}

// EncodeContent returns the message that Key signs.
func (d *Delegation) EncodeContent() []byte {
	var c codec.Codec
	d.codeContent(&c)
	return c.Buffer()
}

// MarshalText implements encoding.TextMarshaler.
func (d *Delegation) MarshalText() ([]byte, error) {
	return base64.RawURLEncoding.AppendEncode(nil, codec.Encode(d)), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Delegation) UnmarshalText(text []byte) error { return decodeBase64(text, d) }

// ReadToken is a bearer credential for the data of one account. Its text form is standard base64, which every
// tool accepts for a bytes field in JSON.
type ReadToken struct {
	ReadGrant
	Key        PublicKey   // The key that signs: the account's, or Delegation.Delegate.
	Delegation *Delegation // Nil if Key is the account's key.
	Signature  Signature
}

// NewReadToken returns a token for grant, signed with the account's own key.
func NewReadToken(grant ReadGrant, key *PrivateKey) *ReadToken {
	token := &ReadToken{ReadGrant: grant, Key: key.PublicKey()}
	token.Signature = key.Sign(token.EncodeContent())
	return token
}

func (t *ReadToken) codeContent(c *codec.Codec) {
	c.Tag(tagToken)
	t.ReadGrant.Code(c)
	t.Key.Code(c)
	codec.Optional(c, &t.Delegation, (*Delegation).Code)
}

// Code implements codec.Value.
func (t *ReadToken) Code(c *codec.Codec) {
	t.codeContent(c)
	t.Signature.Code(c)
}

// EncodeContent returns the message that Key signs.
func (t *ReadToken) EncodeContent() []byte {
	var c codec.Codec
	t.codeContent(&c)
	return c.Buffer()
}

// MarshalText implements encoding.TextMarshaler.
func (t *ReadToken) MarshalText() ([]byte, error) {
	return base64.StdEncoding.AppendEncode(nil, codec.Encode(t)), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (t *ReadToken) UnmarshalText(text []byte) error { return decodeBase64(text, t) }

// Verify checks everything that does not depend on the ledger's state. CheckKey must also pass.
func (t *ReadToken) Verify(network NetworkID, now time.Time, scope Scope) error {
	err := t.verifyExceptSignature(network, now, scope)
	if err == nil && !t.Key.Verify(t.EncodeContent(), &t.Signature) {
		err = errTokenSignature
	}
	return err
}

// VerifyTokens returns the result of Verify for each of tokens. It checks their signatures as one batch.
func VerifyTokens(tokens []*ReadToken, network NetworkID, now time.Time, scope Scope) []error {
	results, items := make([]error, len(tokens)), make([]signature.Item, len(tokens))
	for index, token := range tokens {
		results[index] = token.verifyExceptSignature(network, now, scope)
		items[index] = signature.Item{
			PublicKey: (*[32]byte)(&token.Key), Signature: (*[64]byte)(&token.Signature), Message: token.EncodeContent(),
		}
	}
	for _, index := range signature.FindInvalid(items) {
		results[index] = cmp.Or(results[index], errTokenSignature)
	}
	return results
}

func (t *ReadToken) verifyExceptSignature(network NetworkID, now time.Time, scope Scope) error {
	if err := t.checkAccess(network, now, scope, MaxTokenLifetime); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidToken, err)
	}
	if delegation := t.Delegation; delegation != nil {
		if err := delegation.checkAccess(network, now, scope, MaxDelegationLifetime); err != nil {
			return fmt.Errorf("%w: delegation: %w", ErrInvalidToken, err)
		}
		if delegation.Address != t.Address || delegation.Delegate != t.Key {
			return fmt.Errorf("%w: the delegation is for another address or key", ErrInvalidToken)
		}
		if !delegation.Key.Verify(delegation.EncodeContent(), &delegation.Signature) {
			return fmt.Errorf("%w: delegation: %w", ErrInvalidToken, ErrInvalidSignature)
		}
	}
	return nil
}

// CheckKey checks that the token derives from the current key, the recovery key or a quorum key of account, which
// is the state of t.Address, or nil if that address has no account.
func (t *ReadToken) CheckKey(account *Account) error {
	if account == nil {
		account = &Account{Address: t.Address}
	}
	key := t.Key
	if t.Delegation != nil {
		key = t.Delegation.Key
	}
	isRecoveryKey := account.RecoveryKey != PublicKey{} && account.RecoveryKey == key
	isQuorumKey := account.Controls.HasQuorum() && slices.Contains(account.Controls.Quorum.Keys, key)
	if account.Address != t.Address || (!account.HasKey(key) && !isRecoveryKey && !isQuorumKey) {
		return fmt.Errorf("%w: %s is not the current key of %s", ErrInvalidToken, key, t.Address)
	}
	return nil
}

// decodeBase64 accepts the standard and the URL alphabet, with or without padding.
func decodeBase64(text []byte, value codec.Value) error {
	unpadded := strings.TrimRight(string(text), "=")
	data, err := base64.RawURLEncoding.Strict().DecodeString(strings.ReplaceAll(strings.ReplaceAll(unpadded, "+", "-"), "/", "_"))
	if err == nil {
		err = codec.Decode(data, value)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidToken, err)
	}
	return nil
}
