package protocol

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"unsafe"

	"github.com/nalora/nalora/protocol/codec"
	"github.com/nalora/nalora/protocol/signature"
)

// A packed transaction is one byte of these flags, and then, in order:
//   - the encoding up to the sender's shard, unless packedSameHeader is set;
//   - the sender's key hash, unless packedFirstKey is set;
//   - the key and its half of the hint, or with packedRepeatedKey the 16-bit index of an earlier transaction that has them;
//   - the recipient, or with packedRepeatedRecipient such an index;
//   - a varint length and the remainder of the encoding;
//   - the first half of the hint.
const (
	packedSameHeader = 1 << iota // As the previous transaction.
	packedFirstKey
	packedRepeatedKey
	packedRepeatedRecipient
	packedFlagsEnd
)

const (
	keyHashOffset = senderOffset + 2
	halfHintBytes = signature.HintBytes / 2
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

// TransactionStorage is reusable memory for decoded transactions. The zero value is empty.
type TransactionStorage struct {
	records   []Transaction
	pointers  []*Transaction
	hints     []signature.Hint
	encodings []byte
}

// CountBytes returns the size of s.
func (s *TransactionStorage) CountBytes() int {
	return cap(s.records)*int(unsafe.Sizeof(Transaction{})+unsafe.Sizeof(&Transaction{})+signature.HintBytes) + cap(s.encodings)
}

// resizeSlice returns length elements with unspecified values.
func resizeSlice[Element any](previous []Element, length int) []Element {
	if length > cap(previous) {
		return make([]Element, length, max(length, cap(previous)+cap(previous)/2))
	}
	return previous[:length]
}

func (s *TransactionStorage) resize(count, byteCount int) {
	s.records, s.pointers = resizeSlice(s.records, count), resizeSlice(s.pointers, count)
	s.hints, s.encodings = resizeSlice(s.hints, count), resizeSlice(s.encodings, byteCount)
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
	case count > len(input)/len(Signature{}) || byteCount > uint64(len(input)+count*amountOffset):
		c.Failf("%d bytes cannot hold %d transactions of %d bytes", len(input), count, byteCount)
	case c.Err() == nil:
		storage := cmp.Or(p.Storage, new(TransactionStorage))
		storage.resize(count, int(byteCount))
		p.Transactions, p.Hints = storage.pointers, storage.hints
		decoder := unpacker{input: input, output: storage.encodings}
		if index := decoder.unpackAll(p, storage.records); index < count {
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
		output = append(binary.AppendUvarint(output, uint64(len(encoded)-amountOffset)), encoded[amountOffset:]...)
		output = append(output, hint[:halfHintBytes]...)
	}
	return output
}

// unpacker consumes input, and fills output with the encodings.
type unpacker struct {
	input, output []byte
	isMalformed   bool
}

// unpackAll decodes into records, and points p to them. It returns their number, or the index of a malformed one.
func (u *unpacker) unpackAll(p *PackedTransactions, records []Transaction) int {
	count := len(records)
	for first := 0; first < count; first += hashBatchSize {
		batch := records[first:min(first+hashBatchSize, count)]
		for offset := range batch {
			if p.Transactions[first+offset] = &batch[offset]; !u.unpackTransaction(p, first+offset) {
				return first + offset
			}
		}
		computeBatchHashes(batch)
	}
	return count
}

// readField fills field from the input.
func (u *unpacker) readField(field []byte) {
	u.isMalformed = u.isMalformed || len(u.input) < len(field)
	u.input = u.input[copy(field, u.input):]
}

// readIndex returns an index below end, or 0 if it sets isMalformed.
func (u *unpacker) readIndex(end int) int {
	var encoded [2]byte
	u.readField(encoded[:])
	if index := int(binary.BigEndian.Uint16(encoded[:])); index < end {
		return index
	}
	u.isMalformed = true
	return 0
}

// unpackTransaction sets the transaction and the hint at index, and leaves an omitted key hash to computeBatchHashes.
func (u *unpacker) unpackTransaction(p *PackedTransactions, index int) (isWellFormed bool) {
	if len(u.input) == 0 || len(u.output) < amountOffset {
		return false
	}
	flags, encoded, hint := u.input[0], u.output, &p.Hints[index]
	if u.input = u.input[1:]; flags >= packedFlagsEnd || (index == 0 && flags&^packedFirstKey != 0) {
		return false
	}
	if flags&packedSameHeader != 0 {
		copy(encoded[:keyHashOffset], p.Transactions[index-1].encoded)
	} else {
		u.readField(encoded[:keyHashOffset])
	}
	if flags&packedFirstKey == 0 {
		u.readField(encoded[keyHashOffset:keyOffset])
	}
	if flags&packedRepeatedKey != 0 {
		earlier := u.readIndex(index)
		copy(encoded[keyOffset:], p.Transactions[earlier].Key[:])
		copy(hint[halfHintBytes:], p.Hints[earlier][halfHintBytes:])
	} else {
		u.readField(encoded[keyOffset:recipientOffset])
		u.readField(hint[halfHintBytes:])
	}
	if flags&packedRepeatedRecipient != 0 {
		copy(encoded[recipientOffset:amountOffset], p.Transactions[u.readIndex(index)].encoded[recipientOffset:])
	} else {
		u.readField(encoded[recipientOffset:amountOffset])
	}
	remainderBytes, varintBytes := binary.Uvarint(u.input)
	if varintBytes <= 0 || remainderBytes > uint64(len(encoded)-amountOffset) {
		return false
	}
	length := amountOffset + int(remainderBytes)
	u.input, u.output = u.input[varintBytes:], encoded[length:]
	u.readField(encoded[amountOffset:length])
	u.readField(hint[:halfHintBytes])
	transaction := p.Transactions[index]
	transaction.hasFirstKey = flags&packedFirstKey != 0
	return !u.isMalformed && transaction.parseTransaction(encoded[:length]) && len(transaction.encoded) == length
}
