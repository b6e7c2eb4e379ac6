package protocol

import "encoding/binary"

// Every node decodes every transaction and credit. These parsers read the same formats as TransactionContent.Code and
// OutboxEntry.codeFields, with no call per field.

// Offsets of the fields that precede the first one of variable length.
const (
	networkOffset   = 4
	kindOffset      = networkOffset + len(NetworkID{})
	senderOffset    = kindOffset + 1
	keyOffset       = senderOffset + addressBytes
	recipientOffset = keyOffset + len(PublicKey{})
	amountOffset    = recipientOffset + addressBytes
	addressBytes    = 2 + len(Address{}.KeyHash)
)

// varintReader consumes fields from input. It records a malformed or truncated one by setting offset to len(input).
type varintReader struct {
	input  []byte
	offset int
}

func (r *varintReader) readVarint() (value uint64) {
	for shift := 0; r.offset < len(r.input); shift += 7 {
		next := r.input[r.offset]
		r.offset++
		if (shift > 0 && next == 0) || (shift == 63 && next > 1) { // It is not minimal, or exceeds 64 bits.
			break
		}
		if value |= uint64(next&0x7f) << (shift & 63); next < 0x80 {
			return value
		}
	}
	r.offset = len(r.input)
	return 0
}

func (r *varintReader) readUint64() uint64 {
	if r.offset += 8; r.offset <= len(r.input) {
		return binary.BigEndian.Uint64(r.input[r.offset-8:])
	}
	return 0
}

func parseAddress(address *Address, encoded *[addressBytes]byte) {
	address.Shard = ShardID(binary.BigEndian.Uint16(encoded[:]))
	*(*[16]byte)(address.KeyHash[:]), *(*[4]byte)(address.KeyHash[16:]) = [16]byte(encoded[2:]), [4]byte(encoded[18:])
}

// parseTransaction sets all fields of t but its hashes from the start of input, and reports whether that is well-formed.
func (t *Transaction) parseTransaction(input []byte) (isWellFormed bool) {
	if len(input) < amountOffset || input[0] != 'N' || input[1] != tagTransaction.Domain[0] || input[2] != tagTransaction.Domain[1] ||
		input[3]-tagTransaction.Version > 1 {
		return false
	}
	t.HasMaxFee = input[3] != tagTransaction.Version
	t.Network, t.Kind = NetworkID(input[networkOffset:]), TransactionKind(input[kindOffset])
	parseAddress(&t.Sender, (*[addressBytes]byte)(input[senderOffset:]))
	*(*[16]byte)(t.Key[:]), *(*[16]byte)(t.Key[16:]) = [16]byte(input[keyOffset:]), [16]byte(input[keyOffset+16:])
	parseAddress(&t.Recipient, (*[addressBytes]byte)(input[recipientOffset:]))
	reader := varintReader{input: input, offset: amountOffset}
	if t.HasMaxFee {
		t.Amount, t.Nonce = reader.readVarint(), reader.readVarint()
	} else {
		t.Amount, t.Nonce = reader.readUint64(), reader.readUint64()
	}
	t.ValidUntil = Timestamp(reader.readUint64())
	payloadBytes := reader.readVarint()
	if t.ValidUntil < 0 || payloadBytes > MaxPayloadBytes || reader.offset+int(payloadBytes) > len(input) {
		return false
	}
	t.Payload, t.MaxFee, t.PaymentKey, t.KeyPoint = nil, 0, PaymentKey{}, 0
	if end := reader.offset + int(payloadBytes); payloadBytes > 0 {
		t.Payload, reader.offset = input[reader.offset:end:end], end
	}
	if t.HasMaxFee && !t.parseExtension(&reader) {
		return false
	}
	end := reader.offset + len(Signature{})
	if end > len(input) {
		return false
	}
	t.encoded = input[:end]
	return true
}

// parseExtension reads the fields of version 2.
func (t *Transaction) parseExtension(reader *varintReader) (isWellFormed bool) {
	t.MaxFee = reader.readVarint()
	remaining := reader.input[reader.offset:]
	if len(remaining) < len(Signature{}) || remaining[0] > 1 {
		return false
	}
	if reader.offset++; remaining[0] == 0 {
		return true
	}
	t.PaymentKey = PaymentKey(remaining[1:])
	reader.offset += len(PaymentKey{})
	t.KeyPoint = reader.readVarint()
	return binary.LittleEndian.Uint64(remaining[1:])|binary.LittleEndian.Uint64(remaining[9:]) != 0
}

// Offsets of the fields of an OutboxEntry, up to the first one of variable length.
const (
	entryIDOffset        = 4
	entrySenderOffset    = entryIDOffset + len(Hash{})
	entryRecipientOffset = entrySenderOffset + addressBytes
	entryNonceOffset     = entryRecipientOffset + addressBytes
)

// parseEntry sets e from the start of input and returns the length of its encoding. It returns 0 if that is malformed, and also
// for an entry without a reference at the end of input, which varintReader cannot tell from a truncated one.
func (e *OutboxEntry) parseEntry(input []byte) (length int) {
	if len(input) < entryNonceOffset || input[0] != 'N' || input[1] != tagOutboxEntry.Domain[0] || input[2] != tagOutboxEntry.Domain[1] ||
		input[3] != tagOutboxEntry.Version {
		return 0
	}
	e.TransactionID = Hash(input[entryIDOffset:])
	parseAddress(&e.Sender, (*[addressBytes]byte)(input[entrySenderOffset:]))
	parseAddress(&e.Recipient, (*[addressBytes]byte)(input[entryRecipientOffset:]))
	reader := varintReader{input: input, offset: entryNonceOffset}
	e.Nonce, e.Amount = reader.readVarint(), reader.readVarint()
	referenceBytes := reader.readVarint()
	end := reader.offset + int(referenceBytes)
	if reader.offset == len(input) || referenceBytes > MaxReferenceBytes || end > len(input) {
		return 0
	}
	if e.Reference = nil; referenceBytes > 0 {
		e.Reference = input[reader.offset:end:end]
	}
	return end
}
