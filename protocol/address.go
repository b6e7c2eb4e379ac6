package protocol

import (
	"crypto/sha256"
	"fmt"

	"github.com/btcsuite/btcd/btcutil/bech32"

	"github.com/nalora/nalora/protocol/codec"
)

const addressPrefix = "nal"

// ShardID is the index of a shard in Genesis.Shards.
type ShardID uint16

// Validate returns an error that wraps ErrUnknownShard unless a network of shardCount shards has this one.
func (s ShardID) Validate(shardCount int) error {
	if int(s) >= shardCount {
		return fmt.Errorf("%w %d: the network has %d shards", ErrUnknownShard, s, shardCount)
	}
	return nil
}

// Code implements codec.Value.
func (s *ShardID) Code(c *codec.Codec) { c.Uint16((*uint16)(s)) }

// Address names an account by its shard and the hash of its first key. Its text form is bech32m.
type Address struct {
	Shard   ShardID
	KeyHash [20]byte
}

// NewAddress returns the address on shard whose first key is key.
func NewAddress(shard ShardID, key PublicKey) Address {
	// The encoding of tagAddress and key, built on the stack.
	message := [4 + len(key)]byte{'N', tagAddress.Domain[0], tagAddress.Domain[1], tagAddress.Version}
	copy(message[4:], key[:])
	digest := sha256.Sum256(message[:])
	return Address{Shard: shard, KeyHash: [20]byte(digest[:20])}
}

// AppendAddressPreimage appends the message that NewAddress hashes, so that HashMessages can hash many keys at once.
func AppendAddressPreimage(output []byte, key *PublicKey) []byte {
	return append(tagAddress.AppendEncoding(output), key[:]...)
}

// ParseAddress parses the text form of an address. Errors wrap ErrInvalidAddress.
func ParseAddress(text string) (Address, error) {
	var address Address
	prefix, groups, version, err := bech32.DecodeGeneric(text)
	if err != nil {
		// The library's error contains the checksum that would make a mistyped address valid.
		return address, fmt.Errorf("%w %.100q: not valid bech32m, check for a mistyped character", ErrInvalidAddress, text)
	}
	if prefix != addressPrefix || version != bech32.VersionM {
		return address, fmt.Errorf("%w %q: expected bech32m with the prefix %q", ErrInvalidAddress, text, addressPrefix)
	}
	data, err := bech32.ConvertBits(groups, 5, 8, false)
	if err == nil {
		err = codec.Decode(data, &address)
	}
	if err != nil {
		return Address{}, fmt.Errorf("%w %q: %w", ErrInvalidAddress, text, err)
	}
	return address, nil
}

// Code implements codec.Value.
func (a *Address) Code(c *codec.Codec) {
	a.Shard.Code(c)
	c.Fixed(a.KeyHash[:])
}

func (a Address) String() string {
	// Neither call can fail for these group sizes and this prefix.
	groups, _ := bech32.ConvertBits(codec.Encode(&a), 8, 5, true)
	text, _ := bech32.EncodeM(addressPrefix, groups)
	return text
}

// MarshalText implements encoding.TextMarshaler.
func (a Address) MarshalText() ([]byte, error) { return []byte(a.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (a *Address) UnmarshalText(text []byte) (err error) {
	*a, err = ParseAddress(string(text))
	return err
}
