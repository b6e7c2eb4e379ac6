package recordstore

import (
	"encoding/binary"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// The offsets of the fields that have a fixed position in a blinded record without an extension.
const (
	blindOffset   = len(protocol.Hash{})
	tagOffset     = blindOffset + len(Blind{})
	shardOffset   = tagOffset + 4
	keyHashOffset = shardOffset + 2
	flagsOffset   = keyHashOffset + 20 // The presence flags of the two keys.
	balanceOffset = flagsOffset + 2
	nonceOffset   = balanceOffset + 8
)

// plainAccountTag is the tag of an account without payment keys. An account with them has the next version.
var plainAccountTag = binary.BigEndian.Uint32(codec.Encode(new(protocol.Account)))

// decodePlainRecord is Coder.CodeRecord for a blinded account of shard without an extension, in a fifth of the time. It returns
// the length of the encoding. For any other input it returns 0, and may have written to target.
func decodePlainRecord(encoded []byte, shard protocol.ShardID, target *Record) (byteCount int) {
	if len(encoded) < nonceOffset {
		return 0
	}
	order, rest := binary.BigEndian, encoded[nonceOffset:]
	extraVersions := order.Uint32(encoded[tagOffset:]) - plainAccountTag
	if extraVersions > 1 || order.Uint16(encoded[shardOffset:]) != uint16(shard) || order.Uint16(encoded[flagsOffset:]) != 0 {
		return 0
	}
	*target = Record{}
	target.LinkHash, target.Blind = protocol.Hash(encoded), Blind(encoded[blindOffset:])
	target.KeyHash, target.Balance = [20]byte(encoded[keyHashOffset:]), order.Uint64(encoded[balanceOffset:])
	target.HighestNonce, rest = cutVarint(rest)
	unusedRangeCount, rest := cutVarint(rest)
	target.EntryCount, rest = cutVarint(rest)
	if unusedRangeCount > 0 || len(rest) < len(target.EntryHash) {
		return 0
	}
	target.EntryHash, rest = protocol.Hash(rest), rest[len(target.EntryHash):]
	if keys := &target.PaymentKeys; extraVersions == 1 {
		if keys.Count, rest = cutVarint(rest); keys.Count == 0 || len(rest) < len(keys.Hash) {
			return 0
		}
		keys.Hash, rest = protocol.Hash(rest), rest[len(keys.Hash):]
	}
	return len(encoded) - len(rest)
}

// cutVarint returns zero values unless encoded starts with a minimal varint.
func cutVarint(encoded []byte) (value uint64, rest []byte) {
	value, length := binary.Uvarint(encoded)
	if length <= 0 || (length > 1 && encoded[length-1] == 0) {
		return 0, nil
	}
	return value, encoded[length:]
}
