package protocol

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/nalora/nalora/protocol/codec"
)

// Execution encodes two receipts and about two accounts per transfer. The encoders in this file write the same bytes as
// the field-by-field definitions of those formats, with one capacity check per value and no call per field.

const (
	tagBytes = 4
	// continuationBits marks the bytes of a varint that are not its last.
	continuationBits uint64 = 0x8080808080808080
)

// fieldBuffer is the spare capacity of an output slice. An offset of type uint8 needs no bounds check in it, so the
// fields that an encoder writes into one fieldBuffer must have at most 255 bytes.
type fieldBuffer [256 + len(Hash{})]byte

// reserveFields returns output with the capacity of a fieldBuffer after its length, and that capacity.
func reserveFields(output []byte) ([]byte, *fieldBuffer) {
	output = slices.Grow(output, len(fieldBuffer{}))
	return output, (*fieldBuffer)(output[len(output):cap(output)])
}

// commitFields extends a result of reserveFields by the first length bytes of its fieldBuffer.
func commitFields(output []byte, length uint8) []byte { return output[:len(output)+int(length)] }

func (b *fieldBuffer) putTag(tag *codec.Tag, isExtended bool) uint8 {
	b[0], b[1], b[2], b[3] = 'N', tag.Domain[0], tag.Domain[1], tag.Version
	if isExtended {
		b[3]++
	}
	return tagBytes
}

func (b *fieldBuffer) putByte(offset, value uint8) uint8 {
	b[offset] = value
	return offset + 1
}

func (b *fieldBuffer) putUint64(offset uint8, value uint64) uint8 {
	binary.BigEndian.PutUint64(b[offset:], value)
	return offset + 8
}

func (b *fieldBuffer) putVarint(offset uint8, value uint64) uint8 {
	for ; value >= 0x80; value >>= 7 {
		offset = b.putByte(offset, byte(value)|0x80)
	}
	return b.putByte(offset, byte(value))
}

func countVarintBytes(value uint64) int { return (9*bits.Len64(value|1) + 64) / 64 }

// putMixedVarint is putVarint without a branch, for a field whose length the processor cannot predict. It writes ten bytes.
func (b *fieldBuffer) putMixedVarint(offset uint8, value uint64) uint8 {
	length := countVarintBytes(value)
	spread := value&0xfffffff | value<<4&0x0fffffff00000000
	spread = spread&0x00003fff00003fff | spread<<2&0x3fff00003fff0000
	spread = spread&0x007f007f007f007f | spread<<1&0x7f007f007f007f00
	binary.LittleEndian.PutUint64(b[offset:], spread|continuationBits&^(continuationBits<<(8*uint(length-1))))
	b[int(offset)+8], b[int(offset)+9] = byte(value>>56), 1
	return offset + uint8(length)
}

// put16Bytes is the largest copy that the compiler inlines when source and destination could overlap.
func (b *fieldBuffer) put16Bytes(offset uint8, value []byte) uint8 {
	*(*[16]byte)(b[offset:]) = [16]byte(value)
	return offset + 16
}

func (b *fieldBuffer) putHash(offset uint8, value *Hash) uint8 {
	return b.put16Bytes(b.put16Bytes(offset, value[:]), value[16:])
}

func (b *fieldBuffer) putAddress(offset uint8, value *Address) uint8 {
	binary.BigEndian.PutUint16(b[offset:], uint16(value.Shard))
	b.put16Bytes(offset+2, value.KeyHash[:])
	*(*[4]byte)(b[offset+18:]) = [4]byte(value.KeyHash[16:])
	return offset + 22
}

// putOptionalHash writes a presence flag and then value, unless it is zero.
func (b *fieldBuffer) putOptionalHash(offset uint8, value *Hash) uint8 {
	if value.IsZero() {
		return b.putByte(offset, 0)
	}
	return b.putHash(b.putByte(offset, 1), value)
}

// AppendEncoding appends the encoding of r to output.
func (r *Receipt) AppendEncoding(output []byte) []byte {
	isExtended := !r.PaymentKey.IsZero()
	output, b := reserveFields(output)
	offset := b.putTag(&tagReceipt, isExtended)
	offset = b.putByte(offset, uint8(r.Kind))
	offset = b.putByte(offset, uint8(r.Reason))
	offset = b.putByte(offset, uint8(r.Operation))
	offset = b.putAddress(offset, &r.Account)
	offset = b.putMixedVarint(offset, r.Sequence)
	offset = b.putHash(offset, &r.PreviousHash)
	offset = b.putUint64(offset, uint64(r.Time))
	offset = b.putHash(offset, &r.TransactionID)
	offset = b.putAddress(offset, &r.Counterparty)
	offset = b.putMixedVarint(offset, r.Nonce)
	offset = b.putMixedVarint(offset, r.Amount)
	offset = b.putVarint(offset, r.Fee)
	offset = b.putMixedVarint(offset, r.OutboxIndex)
	offset = b.putVarint(offset, uint64(len(r.Reference)))
	output = append(commitFields(output, offset), r.Reference...)
	if len(r.Voided) == 0 {
		output = append(output, 0)
	} else {
		output = r.Voided.AppendEncoding(output)
	}
	if isExtended {
		output = binary.AppendUvarint(append(output, r.PaymentKey[:]...), r.ImportedNonce)
	}
	return output
}

// GetPreviousHashOffset returns the offset of PreviousHash in the encoding of r.
func (r *Receipt) GetPreviousHashOffset() int {
	return tagBytes + 3 + addressBytes + countVarintBytes(r.Sequence)
}

// AppendEncoding appends the encoding of r to output.
func (r NonceRanges) AppendEncoding(output []byte) []byte {
	output = binary.AppendUvarint(output, uint64(len(r)))
	var previous uint64
	for _, element := range r {
		output = binary.AppendUvarint(binary.AppendUvarint(output, element.First-previous-1), element.Last-element.First)
		previous = element.Last
	}
	return output
}

// AppendEncoding appends the encoding of e to output.
func (e *OutboxEntry) AppendEncoding(output []byte) []byte {
	output, b := reserveFields(output)
	offset := b.putTag(&tagOutboxEntry, e.isTestEntry())
	offset = b.putHash(offset, &e.TransactionID)
	offset = b.putAddress(offset, &e.Sender)
	offset = b.putAddress(offset, &e.Recipient)
	offset = b.putMixedVarint(offset, e.Nonce)
	offset = b.putMixedVarint(offset, e.Amount)
	offset = b.putVarint(offset, uint64(len(e.Reference)))
	return append(commitFields(output, offset), e.Reference...)
}

// AppendHashInput appends the message of ComputeHash to output. It does not read Nonces.Unused: unusedHash must be
// their ComputeHash, which a caller can keep between blocks.
func (a *Account) AppendHashInput(output []byte, unusedHash *Hash) []byte {
	isExtended := a.PaymentKeys.Count > 0 || a.Controls != nil
	if len(a.Attachment) > 0 {
		output = appendAttachmentHash(output, sha256.Sum256(a.Attachment))
	}
	output, b := reserveFields(output)
	offset := b.putTag(&tagAccount, isExtended)
	offset = b.putAddress(offset, &a.Address)
	offset = b.putOptionalHash(offset, (*Hash)(&a.Key))
	offset = b.putOptionalHash(offset, (*Hash)(&a.RecoveryKey))
	offset = b.putUint64(offset, a.Balance)
	offset = b.putVarint(offset, a.Nonces.Highest)
	offset = b.putOptionalHash(offset, unusedHash)
	offset = b.putVarint(offset, a.EntryCount)
	offset = b.putHash(offset, &a.EntryHash)
	if isExtended {
		offset = b.putHash(b.putVarint(offset, a.PaymentKeys.Count), &a.PaymentKeys.Hash)
	}
	if a.Controls != nil {
		b[3]++ // The tag's version.
		return codec.Append(commitFields(output, offset), a.Controls)
	}
	return commitFields(output, offset)
}

// AppendEncoding appends the encoding of a to output.
func (a *Address) AppendEncoding(output []byte) []byte {
	output, b := reserveFields(output)
	return commitFields(output, b.putAddress(0, a))
}

// AppendEncoding appends the encoding of l to output.
func (l *AccountLink) AppendEncoding(output []byte) []byte {
	output, b := reserveFields(output)
	return commitFields(output, b.putHash(b.putHash(b.putTag(&tagAccountLink, false), &l.AddressHash), &l.NextHash))
}

// LinkHashOffset is that of the previous Hash in the result of KeyChain.AppendLinkInput.
const LinkHashOffset = tagBytes

// AppendLinkInput appends to output the message whose hash is the Hash of k extended by key. It fits one SHA-256 block.
func (k *KeyChain) AppendLinkInput(output []byte, key *PaymentKey) []byte {
	output, b := reserveFields(output)
	return commitFields(output, b.put16Bytes(b.putHash(b.putTag(&tagKeyChain, false), &k.Hash), key[:]))
}
