package protocol

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"

	"github.com/nalora/nalora/protocol/codec"
)

// Hash is a SHA-256 digest. Its text form is hexadecimal.
type Hash [32]byte

// HashValue returns the hash of the canonical encoding of value.
func HashValue(value codec.Value) Hash {
	encoder := encoderPool.Get().(*codec.Codec)
	defer encoderPool.Put(encoder)
	encoder.Reset(encoder.Buffer()[:0])
	value.Code(encoder)
	return sha256.Sum256(encoder.Buffer())
}

// IsZero reports whether all bytes of h are zero. Unlike a comparison of arrays, it compiles to no call.
func (h *Hash) IsZero() bool {
	order := binary.LittleEndian
	return order.Uint64(h[:])|order.Uint64(h[8:])|order.Uint64(h[16:])|order.Uint64(h[24:]) == 0
}

// Code implements codec.Value.
func (h *Hash) Code(c *codec.Codec) { c.Fixed(h[:]) }

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText implements encoding.TextMarshaler.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hash) UnmarshalText(text []byte) error { return decodeHex(h[:], text) }

// NetworkID is the first half of the hash of a Genesis. Its text form is hexadecimal.
type NetworkID [16]byte

// Code implements codec.Value.
func (n *NetworkID) Code(c *codec.Codec) { c.Fixed(n[:]) }

func (n NetworkID) String() string { return hex.EncodeToString(n[:]) }

// MarshalText implements encoding.TextMarshaler.
func (n NetworkID) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, n[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (n *NetworkID) UnmarshalText(text []byte) error { return decodeHex(n[:], text) }

func decodeHex(target, text []byte) error {
	if len(text) != 2*len(target) {
		return fmt.Errorf("expected %d hexadecimal digits, got %d characters", 2*len(target), len(text))
	}
	_, err := hex.Decode(target, text)
	return err
}
