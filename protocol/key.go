package protocol

import (
	"crypto/rand"
	"encoding/hex"
	"fmt"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/nalora/nalora/protocol/codec"
	"github.com/nalora/nalora/protocol/signature"
)

// PublicKey is an Ed25519 public key. Its text form is hexadecimal.
type PublicKey [32]byte

// Code implements codec.Value.
func (k *PublicKey) Code(c *codec.Codec) { c.Fixed(k[:]) }

// codeOptional codes a presence flag and then the key, unless it is zero.
func (k *PublicKey) codeOptional(c *codec.Codec) {
	isPresent := *k != PublicKey{}
	c.Bool(&isPresent)
	if isPresent {
		k.Code(c)
		if *k == (PublicKey{}) {
			c.Failf("optional key is present and zero")
		}
	} else if c.IsDecoding() {
		*k = PublicKey{}
	}
}

func (k PublicKey) String() string { return hex.EncodeToString(k[:]) }

// MarshalText implements encoding.TextMarshaler.
func (k PublicKey) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *PublicKey) UnmarshalText(text []byte) error { return decodeHex(k[:], text) }

// CheckOrder fails if k is a point of small order, for which anyone can sign. Execution accepts such keys, so only input is checked.
func (k *PublicKey) CheckOrder() error {
	// With such a key, the identity point and the scalar 0 are a signature of every message.
	if k.Verify(nil, &Signature{1}) {
		return fmt.Errorf("the key %s has small order, so anyone can sign for it", k)
	}
	return nil
}

// Verify reports whether signed is the signature of message by k.
func (k *PublicKey) Verify(message []byte, signed *Signature) bool {
	return signature.Verify(k.NewBatchItem(message, signed))
}

// NewBatchItem returns the input to signature.FindInvalid that is equivalent to Verify.
func (k *PublicKey) NewBatchItem(message []byte, signed *Signature) signature.Item {
	return signature.Item{PublicKey: (*[32]byte)(k), Signature: (*[64]byte)(signed), Message: message}
}

// Signature is an Ed25519 signature. Its text form is hexadecimal.
type Signature [64]byte

// Code implements codec.Value.
func (s *Signature) Code(c *codec.Codec) { c.Fixed(s[:]) }

// MarshalText implements encoding.TextMarshaler.
func (s Signature) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Signature) UnmarshalText(text []byte) error { return decodeHex(s[:], text) }

// PrivateKey is an Ed25519 private key. Formatting it prints only the public key.
type PrivateKey struct {
	key ed25519.PrivateKey
}

// NewPrivateKey derives the key of an RFC 8032 seed.
func NewPrivateKey(seed [32]byte) *PrivateKey { return &PrivateKey{ed25519.NewKeyFromSeed(seed[:])} }

// GeneratePrivateKey returns a random key.
func GeneratePrivateKey() *PrivateKey {
	var seed [32]byte
	_, _ = rand.Read(seed[:]) // Documented never to fail.
	return NewPrivateKey(seed)
}

// Seed returns the secret from which NewPrivateKey derives k.
func (k *PrivateKey) Seed() [32]byte { return [32]byte(k.key[:32]) }

// PublicKey returns the public half of k.
func (k *PrivateKey) PublicKey() PublicKey { return PublicKey(k.key[32:]) }

// Sign returns the deterministic signature of message.
func (k *PrivateKey) Sign(message []byte) Signature { return Signature(ed25519.Sign(k.key, message)) }

func (k PrivateKey) String() string { return "private key of " + k.PublicKey().String() }

// GoString implements fmt.GoStringer.
func (k PrivateKey) GoString() string { return k.String() }
