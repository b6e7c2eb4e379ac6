package protocol

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math/bits"

	"github.com/nalora/nalora/protocol/codec"
	"github.com/nalora/nalora/protocol/signature"
)

// A packed transaction is one byte of these flags, and then, in order:
//   - the encoding up to the sender's shard, unless packedSameHeader is set;
//   - the sender's key hash, unless packedFirstKey is set;
//   - the key and its half of the hint, or with packedRepeatedKey the 16-bit index of an earlier transaction that has them;
//   - the recipient, or with packedRepeatedRecipient such an index;
//   - the amount and the nonce, as they are encoded;
//   - ValidUntil without the leading bytes that it shares with the previous transaction, whose number is the upper half of the flags;
//   - a varint length and the remainder of the encoding;
//   - the first half of the hint.
const (
	packedSameHeader = 1 << iota // As the previous transaction.
	packedFirstKey
	packedRepeatedKey
	packedRepeatedRecipient
	sharedBytesShift = iota
)

const (
	keyHashOffset  = senderOffset + 2
	halfHintBytes  = signature.HintBytes / 2
	timestampBytes = 8
	// minPackedBytes is the flags, two indexes, three varints, a signature and half a hint.
	minPackedBytes = 1 + 2*2 + 3 + len(Signature{}) + halfHintBytes
	// MaxPackingOverhead is the number of bytes by which a packed transaction can exceed its encoding.
	MaxPackingOverhead = 3 + signature.HintBytes
)

// PackedTransactions is the form in which nodes send transactions ahead of a block. It omits what follows from other fields and
// from earlier transactions. Unlike other values it has several encodings, so it is never hashed, signed or stored.
type PackedTransactions struct {
	Transactions []*Transaction   // At most 65,536.
	Hints        []signature.Hint // One per transaction. Nil is encoded as zeros.
	// Storage, if not nil, receives what is decoded. That overwrites the transactions which it has received before.
	Storage *TransactionStorage
}

// CountEncodedBytes returns the sum of the lengths of the transactions' encodings.
func (p *PackedTransactions) CountEncodedBytes() (byteCount int) {
	for _, transaction := range p.Transactions {
		byteCount += len(transaction.encoded)
	}
	return byteCount
}

// CodeWithLimit codes the number of transactions, which is at most limit, CountEncodedBytes and the packed transactions.
// What it decodes shares no memory with the input, and has a size proportional to it.
func (p *PackedTransactions) CodeWithLimit(c *codec.Codec, limit int) {
	count, byteCount := c.Length(len(p.Transactions), limit), uint64(p.CountEncodedBytes())
	c.Varint(&byteCount)
	input := c.Buffer()
	switch {
	case !c.IsDecoding():
		c.Reset(p.appendPacked(input))
	case count > len(input)/minPackedBytes || byteCount > uint64(len(input)+count*amountOffset):
		c.Failf("%d bytes cannot hold %d transactions of %d bytes", len(input), count, byteCount)
	case c.Err() == nil:
		storage := cmp.Or(p.Storage, new(TransactionStorage))
		storage.reserveCapacity(count, int(byteCount))
		p.Transactions, p.Hints = storage.pointers[:count:count], storage.hints[:count:count]
		decoder := unpacker{input: input, output: storage.encodings[:byteCount], records: storage.records[:count], hints: p.Hints}
		if index := decoder.unpackAll(); index < count {
			c.Failf("packed transaction %d of %d is malformed", index, count)
		} else if len(decoder.output) > 0 {
			c.Failf("transactions have %d bytes, expected %d", int(byteCount)-len(decoder.output), byteCount)
		}
		c.Alias(new([]byte), len(input)-len(decoder.input))
	}
}

// indexCache is a direct-mapped cache from a key or a key hash to the index of the newest transaction with it. A collision only
// repeats a field in the output.
type indexCache [1 << 13]uint16

// swapIndex stores index for field, and returns the previous index of its slot, which can belong to another field.
func (c *indexCache) swapIndex(field []byte, index int) (previous uint16) {
	slot := &c[binary.LittleEndian.Uint16(field)%uint16(len(c))]
	previous, *slot = *slot, uint16(index)
	return previous
}

func (p *PackedTransactions) appendPacked(output []byte) []byte {
	var keyIndexes, recipientIndexes indexCache
	var previousValidUntil Timestamp
	for index, transaction := range p.Transactions {
		var hint signature.Hint
		if p.Hints != nil {
			hint = p.Hints[index]
		}
		encoded, flagsOffset := transaction.encoded, len(output)
		output = append(output, 0)
		appendUnless := func(isOmitted bool, flag byte, field []byte) {
			if isOmitted {
				output[flagsOffset] |= flag
			} else {
				output = append(output, field...)
			}
		}
		header := encoded[:keyHashOffset]
		appendUnless(index > 0 && bytes.HasPrefix(p.Transactions[index-1].encoded, header), packedSameHeader, header)
		appendUnless(transaction.hasFirstKey, packedFirstKey, encoded[keyHashOffset:keyOffset])
		earlier := keyIndexes.swapIndex(transaction.Key[:], index)
		isRepeated := index > 0 && p.Transactions[earlier].Key == transaction.Key
		if appendUnless(isRepeated, packedRepeatedKey, encoded[keyOffset:recipientOffset]); isRepeated {
			output = binary.BigEndian.AppendUint16(output, earlier)
		} else {
			output = append(output, hint[halfHintBytes:]...)
		}
		earlier = recipientIndexes.swapIndex(transaction.Recipient.KeyHash[:], index)
		isRepeated = index > 0 && p.Transactions[earlier].Recipient == transaction.Recipient
		if appendUnless(isRepeated, packedRepeatedRecipient, encoded[recipientOffset:amountOffset]); isRepeated {
			output = binary.BigEndian.AppendUint16(output, earlier)
		}
		timeOffset := amountOffset + measureNumbers(encoded[amountOffset:], transaction.HasMaxFee)
		sharedBytes := bits.LeadingZeros64(uint64(transaction.ValidUntil^previousValidUntil)) / 8
		output[flagsOffset] |= byte(sharedBytes) << sharedBytesShift
		output = append(append(output, encoded[amountOffset:timeOffset]...), encoded[timeOffset+sharedBytes:timeOffset+timestampBytes]...)
		remainder := encoded[timeOffset+timestampBytes:]
		output, previousValidUntil = append(binary.AppendUvarint(output, uint64(len(remainder))), remainder...), transaction.ValidUntil
		output = append(output, hint[:halfHintBytes]...)
	}
	return output
}

// maxNumbersBytes is the length of the two longest varints.
const maxNumbersBytes = 2 * binary.MaxVarintLen64

// measureNumbers returns the length of the amount and the nonce at the start of fields, which has at least maxNumbersBytes. The result
// is at most that, and is unspecified if they are malformed.
func measureNumbers(fields []byte, areVarints bool) (length int) {
	if !areVarints {
		return 2 * 8
	}
	if ends := ^binary.LittleEndian.Uint64(fields) & continuationBits; ends&(ends-1) != 0 {
		return bits.TrailingZeros64(ends&(ends-1))/8 + 1
	}
	for endCount := 0; endCount < 2 && length < maxNumbersBytes; length++ {
		endCount += int(^fields[length] >> 7)
	}
	return length
}

// unpacker consumes input, and fills output with the encodings of records.
type unpacker struct {
	input, output []byte
	records       []Transaction
	hints         []signature.Hint
	// validUntil is the field of the previous transaction.
	validUntil uint64
}

// unpackAll returns the number of records, or the index of a malformed one.
func (u *unpacker) unpackAll() int {
	for first := 0; first < len(u.records); first += hashBatchSize {
		end := min(first+hashBatchSize, len(u.records))
		for index := first; index < end; index++ {
			if !u.unpackTransaction(index) {
				return index
			}
		}
		computeBatchHashes(u.records[first:end])
	}
	return len(u.records)
}

// copy32Bytes is copy for that length. The compiler inlines at most 16 bytes if source and destination could overlap.
func copy32Bytes(destination, source []byte) {
	to, from := (*[32]byte)(destination), (*[32]byte)(source)
	*(*[16]byte)(to[:]), *(*[16]byte)(to[16:]) = [16]byte(from[:]), [16]byte(from[16:])
}

// unpackParties sets the fields of encoded below amountOffset, except an omitted key hash, and the key's half of the hint at index. It
// returns the rest of input, or nil if that is malformed. It can overwrite the next ten bytes of encoded.
func (u *unpacker) unpackParties(index int, flags byte, encoded, input []byte) (rest []byte) {
	if flags&packedSameHeader != 0 {
		*(*[keyHashOffset]byte)(encoded) = [keyHashOffset]byte(u.records[index-1].encoded)
	} else {
		input = input[copy(encoded[:keyHashOffset], input):]
	}
	if flags&packedFirstKey == 0 {
		input = input[copy(encoded[keyHashOffset:keyOffset], input):]
	}
	if len(input) < len(Signature{})+halfHintBytes {
		return nil
	}
	key, keyHint, length := input, input[len(PublicKey{}):], len(PublicKey{})+halfHintBytes
	if flags&packedRepeatedKey != 0 {
		earlier := int(binary.BigEndian.Uint16(input))
		if earlier >= index {
			return nil
		}
		key, keyHint, length = u.records[earlier].Key[:], u.hints[earlier][halfHintBytes:], 2
	}
	copy32Bytes(encoded[keyOffset:], key)
	copy32Bytes(u.hints[index][halfHintBytes:], keyHint)
	input = input[length:]
	recipient, length := input, addressBytes
	if flags&packedRepeatedRecipient != 0 {
		earlier := int(binary.BigEndian.Uint16(input))
		if earlier >= index {
			return nil
		}
		recipient, length = u.records[earlier].encoded[recipientOffset:], 2
	}
	copy32Bytes(encoded[recipientOffset:], recipient)
	return input[length:]
}

// unpackTransaction sets the record and the hint at index, and leaves an omitted key hash to computeBatchHashes.
func (u *unpacker) unpackTransaction(index int) (isWellFormed bool) {
	encoded := u.output
	if len(u.input) == 0 || len(encoded) < amountOffset+len(Signature{}) {
		return false
	}
	flags := u.input[0]
	sharedBytes := int(flags >> sharedBytesShift)
	if sharedBytes > timestampBytes || (index == 0 && flags&(packedSameHeader|packedRepeatedKey|packedRepeatedRecipient) != 0) {
		return false
	}
	input := u.unpackParties(index, flags, encoded, u.input[1:])
	if len(input) < len(Signature{})+halfHintBytes {
		return false
	}
	numbersBytes := measureNumbers(input, encoded[networkOffset-1] != tagTransaction.Version)
	copy32Bytes(encoded[amountOffset:], input)
	sharedMask := ^(^uint64(0) >> (8 * sharedBytes))
	u.validUntil = u.validUntil&sharedMask | binary.BigEndian.Uint64(input[numbersBytes:])>>(8*sharedBytes)
	binary.BigEndian.PutUint64(encoded[amountOffset+numbersBytes:], u.validUntil)
	input, offset := input[numbersBytes+timestampBytes-sharedBytes:], amountOffset+numbersBytes+timestampBytes
	remainderBytes, varintBytes := binary.Uvarint(input)
	if varintBytes <= 0 || remainderBytes > uint64(min(len(encoded)-offset, len(input)-varintBytes-halfHintBytes)) {
		return false
	}
	length := offset + int(remainderBytes)
	input = input[varintBytes+copy(encoded[offset:length], input[varintBytes:]):]
	copy32Bytes(u.hints[index][:], input)
	u.input, u.output = input[halfHintBytes:], encoded[length:]
	transaction := &u.records[index]
	transaction.hasFirstKey = flags&packedFirstKey != 0
	return transaction.parseTransaction(encoded[:length]) && len(transaction.encoded) == length
}
