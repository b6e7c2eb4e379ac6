package recordstore

import (
	"encoding/binary"
	"slices"

	"github.com/nalora/nalora/protocol"
)

// appendPlainAccount is protocol.Account.AppendHashInput for a record of shard without an extension. It has no branch on whether
// the account has payment keys.
func appendPlainAccount(output []byte, shard protocol.ShardID, stored *Record) []byte {
	const hashBytes, fixedBytes = len(protocol.Hash{}), nonceOffset - tagOffset
	const maxBytes = fixedBytes + 1 + 3*binary.MaxVarintLen64 + 2*hashBytes
	output = slices.Grow(output, maxBytes)
	order, encoded := binary.BigEndian, (*[maxBytes]byte)(output[len(output):cap(output)])
	keyCount := stored.PaymentKeys.Count
	hasKeys := int((keyCount | -keyCount) >> 63)
	order.PutUint32(encoded[:], plainAccountTag+uint32(hasKeys))
	order.PutUint16(encoded[shardOffset-tagOffset:], uint16(shard))
	keyHash := encoded[keyHashOffset-tagOffset:]
	*(*[16]byte)(keyHash), *(*[4]byte)(keyHash[16:]) = [16]byte(stored.KeyHash[:]), [4]byte(stored.KeyHash[16:])
	order.PutUint16(encoded[flagsOffset-tagOffset:], 0)
	order.PutUint64(encoded[balanceOffset-tagOffset:], stored.Balance)
	length := fixedBytes + binary.PutUvarint(encoded[fixedBytes:], stored.HighestNonce)
	encoded[length] = 0 // No unused nonces.
	length += 1 + binary.PutUvarint(encoded[length+1:], stored.EntryCount)
	putHash(encoded[length:], &stored.EntryHash)
	length += hashBytes
	countBytes := binary.PutUvarint(encoded[length:], keyCount)
	putHash(encoded[length+countBytes:], &stored.PaymentKeys.Hash)
	return output[:len(output)+length+hasKeys*(countBytes+hashBytes)]
}

// putHash copies in two parts, because the compiler calls memmove for more than 16 bytes that could overlap.
func putHash(output []byte, hash *protocol.Hash) {
	target := (*protocol.Hash)(output)
	*(*[16]byte)(target[:]), *(*[16]byte)(target[16:]) = [16]byte(hash[:]), [16]byte(hash[16:])
}
