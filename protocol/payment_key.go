package protocol

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"

	"github.com/nalora/nalora/protocol/codec"
)

// PaymentKey is the hash of the name that a payer gives a payment. At most one transaction of an account
// executes under it. The zero value means that there is none. Its text form is hexadecimal.
type PaymentKey [16]byte

// HashPaymentKey returns the key that name has in account. name must have 1 to MaxPaymentKeyBytes bytes.
func HashPaymentKey(account Address, name string) (PaymentKey, error) {
	if name == "" || len(name) > MaxPaymentKeyBytes {
		return PaymentKey{}, fmt.Errorf("%w: it has %d bytes, expected 1 to %d", ErrInvalidPaymentKey, len(name), MaxPaymentKeyBytes)
	}
	var c codec.Codec
	c.Reset(make([]byte, 0, 128))
	c.Tag(tagPaymentKey)
	account.Code(&c)
	c.String(&name, MaxPaymentKeyBytes)
	hash := sha256.Sum256(c.Buffer())
	return PaymentKey(hash[:]), nil
}

// IsZero reports whether k stands for no key.
func (k PaymentKey) IsZero() bool { return k == PaymentKey{} }

// Code implements codec.Value. Decoding refuses the zero key.
func (k *PaymentKey) Code(c *codec.Codec) {
	c.Fixed(k[:])
	if k.IsZero() {
		c.Failf("payment key is zero")
	}
}

// codeOptional codes a presence flag and then the key, unless it is zero.
func (k *PaymentKey) codeOptional(c *codec.Codec) {
	isPresent := !k.IsZero()
	c.Bool(&isPresent)
	if isPresent {
		k.Code(c)
	} else if c.IsDecoding() {
		*k = PaymentKey{}
	}
}

func (k PaymentKey) String() string { return hex.EncodeToString(k[:]) }

// MarshalText implements encoding.TextMarshaler.
func (k PaymentKey) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *PaymentKey) UnmarshalText(text []byte) error { return decodeHex(k[:], text) }

// KeyChain commits to the first Count payment keys that an account has used, in the order of execution.
// The zero value is the chain of no keys.
type KeyChain struct {
	Count uint64
	Hash  Hash
}

// Code implements codec.Value.
func (k *KeyChain) Code(c *codec.Codec) {
	c.Varint(&k.Count)
	k.Hash.Code(c)
}

// Extend returns k with keys appended.
func (k KeyChain) Extend(keys ...PaymentKey) KeyChain {
	var buffer fieldBuffer
	for index := range keys {
		k.Hash = sha256.Sum256(k.AppendLinkInput(buffer[:0], &keys[index]))
	}
	k.Count += uint64(len(keys))
	return k
}
