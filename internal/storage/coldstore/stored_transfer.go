package coldstore

import (
	"bytes"
	"encoding/binary"

	"github.com/nalora/nalora/protocol"
)

// The sizes and offsets in the encoding of a transaction, which its versions 1 and 2 share.
const (
	keyHashBytes    = len(protocol.Address{}.KeyHash)
	keyBytes        = len(protocol.PublicKey{})
	paymentKeyBytes = len(protocol.PaymentKey{})
	signatureBytes  = len(protocol.Signature{})
	hashBytes       = len(protocol.Hash{})

	shardOffset     = 4 + len(protocol.NetworkID{}) + 1
	keyHashOffset   = shardOffset + 2
	keyOffset       = keyHashOffset + keyHashBytes
	recipientOffset = keyOffset + keyBytes
	amountOffset    = recipientOffset + 2 + keyHashBytes

	maxTransactionBytes = amountOffset + 7*binary.MaxVarintLen64 + protocol.MaxPayloadBytes + paymentKeyBytes + signatureBytes
)

// The shape of a transfer is its fields that take few values: a transaction's encoding up to its sender's shard, or else zeros and the
// shard of a credit's recipient; then the fee limit and the flags.
const (
	maxFeeOffset = keyHashOffset
	flagsOffset  = maxFeeOffset + 8
	shapeBytes   = flagsOffset + 1
)

// Flags of a shape.
const (
	shapeIsCredit = 1 << iota
	shapeIsCrossShard
	shapeIsKeyed // A transaction has a payment key, or a credit's nonce is a key's number.
	shapeHasMaxFee
	shapeHasFirstKey // The sender's address follows from the key.
	shapeHasNonce
	shapeHasPayload
)

// storedTransfer is an element of a transferPack. Its slices alias the pack's frames, or the transfer that is being encoded.
type storedTransfer struct {
	shape, sender, recipient, payload []byte
	proof                             []byte // The signature of a transaction, or the transaction ID of a credit.
	index                             uint64 // In transferOrder.transfers.
	peerShard, amount, nonce          uint64
	// Only a transaction has the remaining fields.
	key, paymentKey      []byte
	keyIndex             int // In transferPack.keys.
	validUntil, keyPoint uint64
}

func (s *storedTransfer) hasFlag(flag byte) bool { return s.shape[flagsOffset]&flag != 0 }

// newStoredTransfer writes the transfer's shape into shape, which must be zeros.
func newStoredTransfer(source transfer, index uint64, shape []byte) storedTransfer {
	s := storedTransfer{shape: shape, index: index}
	setFlag := func(flag byte, isSet bool) {
		if isSet {
			shape[flagsOffset] |= flag
		}
	}
	if credit, sent := source.credit, source.transaction; credit != nil {
		binary.BigEndian.PutUint16(shape[shardOffset:], uint16(credit.Recipient.Shard))
		s.sender, s.recipient, s.payload = credit.Sender.KeyHash[:], credit.Recipient.KeyHash[:], credit.Reference
		s.proof, s.peerShard, s.amount, s.nonce = credit.TransactionID[:], uint64(credit.Sender.Shard), credit.Amount, credit.Nonce
		if shape[flagsOffset] = shapeIsCredit; s.nonce > protocol.KeyedNonceBase {
			shape[flagsOffset], s.nonce = shapeIsCredit|shapeIsKeyed, s.nonce-protocol.KeyedNonceBase
		}
	} else {
		encoded := sent.Bytes()
		binary.BigEndian.PutUint64(shape[copy(shape, encoded[:keyHashOffset]):], sent.MaxFee)
		s.sender, s.recipient, s.payload = sent.Sender.KeyHash[:], sent.Recipient.KeyHash[:], sent.Payload
		s.proof = encoded[len(encoded)-signatureBytes:]
		s.peerShard, s.amount, s.nonce = uint64(sent.Recipient.Shard), sent.Amount, sent.Nonce
		s.key, s.paymentKey, s.validUntil, s.keyPoint = sent.Key[:], sent.PaymentKey[:], uint64(sent.ValidUntil), sent.KeyPoint
		setFlag(shapeIsKeyed, !sent.PaymentKey.IsZero())
		setFlag(shapeHasMaxFee, sent.HasMaxFee)
		setFlag(shapeHasFirstKey, sent.HasFirstKey())
	}
	setFlag(shapeIsCrossShard, s.peerShard != uint64(s.getLocalShard()))
	setFlag(shapeHasNonce, s.nonce != 0)
	setFlag(shapeHasPayload, len(s.payload) > 0)
	return s
}

func (s *storedTransfer) getLocalShard() protocol.ShardID {
	return protocol.ShardID(binary.BigEndian.Uint16(s.shape[shardOffset:]))
}

// getCredit returns a credit that does not alias the pack's frames.
func (s *storedTransfer) getCredit() protocol.OutboxEntry {
	credit := protocol.OutboxEntry{
		TransactionID: protocol.Hash(s.proof), Nonce: s.nonce, Amount: s.amount, Reference: bytes.Clone(s.payload),
		Sender:    protocol.Address{Shard: protocol.ShardID(s.peerShard), KeyHash: [keyHashBytes]byte(s.sender)},
		Recipient: protocol.Address{Shard: s.getLocalShard(), KeyHash: [keyHashBytes]byte(s.recipient)},
	}
	if s.hasFlag(shapeIsKeyed) {
		credit.Nonce += protocol.KeyedNonceBase
	}
	return credit
}

// encodeTransaction writes what protocol.Transaction.Bytes returns, apart from the sender's key hash, and returns its length. Every
// validator calls it for every transaction, so it avoids the calls of protocol.TransactionContent.Code and of copy.
func (s *storedTransfer) encodeTransaction(output *[maxTransactionBytes]byte) (length int) {
	copy32Bytes(output[:], s.shape) // The key hash replaces its end.
	copy32Bytes(output[keyOffset:], s.key)
	binary.BigEndian.PutUint16(output[recipientOffset:], uint16(s.peerShard))
	copyKeyHash(output[recipientOffset+2:], s.recipient)
	if length = amountOffset; s.hasFlag(shapeHasMaxFee) {
		length += binary.PutUvarint(output[length:], s.amount)
		length += binary.PutUvarint(output[length:], s.nonce)
	} else {
		length = len(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(output[:length], s.amount), s.nonce))
	}
	binary.BigEndian.PutUint64(output[length:], s.validUntil)
	if length += 8 + binary.PutUvarint(output[length+8:], uint64(len(s.payload))); len(s.payload) > 0 {
		length += copy(output[length:], s.payload)
	}
	if s.hasFlag(shapeHasMaxFee) {
		length += binary.PutUvarint(output[length:], binary.BigEndian.Uint64(s.shape[maxFeeOffset:])) + 1
		if output[length-1] = 0; s.hasFlag(shapeIsKeyed) {
			output[length-1], *(*protocol.PaymentKey)(output[length:]) = 1, protocol.PaymentKey(s.paymentKey)
			length += paymentKeyBytes + binary.PutUvarint(output[length+paymentKeyBytes:], s.keyPoint)
		}
	}
	copy32Bytes(output[length:], s.proof)
	copy32Bytes(output[length+32:], s.proof[32:])
	return length + signatureBytes
}

// copy32Bytes uses the largest size that the compiler copies without a call.
func copy32Bytes(output, input []byte) {
	*(*[16]byte)(output), *(*[16]byte)(output[16:]) = [16]byte(input), [16]byte(input[16:])
}

func copyKeyHash(output, input []byte) {
	*(*[16]byte)(output), *(*[keyHashBytes - 16]byte)(output[16:]) = [16]byte(input), [keyHashBytes - 16]byte(input[16:])
}
