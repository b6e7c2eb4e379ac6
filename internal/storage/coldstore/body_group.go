package coldstore

import (
	"cmp"
	"crypto/subtle"
	"fmt"
	"slices"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// A group is the bodies of consecutive blocks, in three frames. Each holds one kind of bytes, because zstd gains nothing from
// entropy coding where signatures and small numbers alternate.
const (
	prefixesFrame = iota // A bodyPrefix for each body.
	fieldsFrame          // For each transaction, the bytes that the next frame lacks.
	opaqueFrame          // The key and the recipient of each transaction, and then their signatures.
	framesPerGroup
)

// The offsets in the encoding of a transaction, which its versions 1 and 2 share.
const (
	keyHashOffset    = 4 + len(protocol.NetworkID{}) + 1 + 2
	keyOffset        = keyHashOffset + len(protocol.Address{}.KeyHash)
	partyBytes       = len(protocol.PublicKey{}) + 2 + len(protocol.Address{}.KeyHash)
	signatureBytes   = len(protocol.Signature{})
	maxVariableBytes = 2 * protocol.MaxPayloadBytes
)

// bodyPrefix is a body without its transactions.
type bodyPrefix struct {
	body             protocol.Body
	transactionCount uint64
}

type prefixList []bodyPrefix

// Code implements codec.Value.
func (l *prefixList) Code(c *codec.Codec) {
	codec.List(c, (*[]bodyPrefix)(l), maxSegmentBlocks, func(prefix *bodyPrefix, c *codec.Codec) {
		prefix.body.Code(c)
		if c.Varint(&prefix.transactionCount); prefix.transactionCount > protocol.MaxBlockTransfers {
			c.Failf("a body has %d transactions, the limit is %d", prefix.transactionCount, protocol.MaxBlockTransfers)
		}
	})
}

// toggleVoteHashes turns the header hash in each slice's vote into zeros, which compress. It is its own inverse.
func toggleVoteHashes(credited []protocol.Slice) {
	for index := range credited {
		source := &credited[index].Source
		hash, stored := protocol.HashValue(&source.Header), source.Certificate.Vote.HeaderHash[:]
		subtle.XORBytes(stored, stored, hash[:])
	}
}

// transactionFields is an element of fieldsFrame.
type transactionFields struct {
	head []byte
	// keyHash is the sender's, or empty if the transaction's key is the one that the address was made from.
	keyHash  []byte
	variable []byte // From the amount up to the signature.
}

func (f *transactionFields) Code(c *codec.Codec) {
	c.Bytes(&f.head, keyHashOffset)
	c.Bytes(&f.keyHash, keyOffset-keyHashOffset)
	c.Bytes(&f.variable, maxVariableBytes)
}

// encodeGroup returns the frames of bodies.
func encodeGroup(bodies []*protocol.Body) [][]byte {
	var prefixes prefixList
	var transactions []*protocol.Transaction
	for _, body := range bodies {
		prefix := bodyPrefix{*body, uint64(len(body.Transactions))}
		prefix.body.Slices, prefix.body.Transactions = slices.Clone(body.Slices), nil
		toggleVoteHashes(prefix.body.Slices)
		prefixes, transactions = append(prefixes, prefix), append(transactions, body.Transactions...)
	}
	var fields codec.Codec
	fields.Reset(make([]byte, 0, 80*len(transactions)))
	opaque := make([]byte, (partyBytes+signatureBytes)*len(transactions))
	parties, signatures := opaque[:0], opaque[partyBytes*len(transactions):][:0]
	for _, transaction := range transactions {
		encoded := transaction.Bytes()
		signatureOffset := len(encoded) - signatureBytes
		stored := transactionFields{head: encoded[:keyHashOffset], variable: encoded[keyOffset+partyBytes : signatureOffset]}
		if !transaction.HasFirstKey() {
			stored.keyHash = encoded[keyHashOffset:keyOffset]
		}
		stored.Code(&fields)
		parties, signatures = append(parties, encoded[keyOffset:][:partyBytes]...), append(signatures, encoded[signatureOffset:]...)
	}
	return [][]byte{prefixesFrame: codec.Encode(&prefixes), fieldsFrame: fields.Buffer(), opaqueFrame: opaque}
}

// groupDecoder yields the transactions of a group in order.
type groupDecoder struct {
	prefixes            prefixList
	fields              *codec.Codec
	parties, signatures []byte
	// keyHashes holds the hashes of the keys of the next transactions, in keyHashBuffer.
	keyHashes     []protocol.Hash
	keyHashBuffer [64]protocol.Hash
}

// decodeGroup passes the frames of a group to decode, which must take all its transactions.
func decodeGroup(frames [][]byte, decode func(*groupDecoder) error) error {
	d := new(groupDecoder)
	if err := codec.Decode(frames[prefixesFrame], &d.prefixes); err != nil {
		return err
	}
	transactionCount := 0
	for _, prefix := range d.prefixes {
		toggleVoteHashes(prefix.body.Slices)
		transactionCount += int(prefix.transactionCount)
	}
	opaque := frames[opaqueFrame]
	if len(opaque) != (partyBytes+signatureBytes)*transactionCount {
		return fmt.Errorf("%w: it has %d bytes of keys and signatures for %d transactions", errInvalid, len(opaque), transactionCount)
	}
	d.parties, d.signatures = opaque[:partyBytes*transactionCount], opaque[partyBytes*transactionCount:]
	var decodeErr error
	err := codec.Decode(frames[fieldsFrame], codeFunc(func(c *codec.Codec) {
		d.fields = c
		decodeErr = decode(d)
	}))
	return cmp.Or(decodeErr, err)
}

// codeFunc adapts a function to codec.Value.
type codeFunc func(*codec.Codec)

// Code implements codec.Value.
func (f codeFunc) Code(c *codec.Codec) { f(c) }

// appendTransaction appends the encoding of the next transaction to output.
func (d *groupDecoder) appendTransaction(output []byte) []byte {
	var stored transactionFields
	if len(d.keyHashes) == 0 {
		d.keyHashes = d.keyHashBuffer[:min(len(d.keyHashBuffer), len(d.parties)/partyBytes)]
		protocol.HashMessages(d.keyHashes, func(input []byte, index int) []byte {
			return protocol.AppendAddressPreimage(input, (*protocol.PublicKey)(d.parties[index*partyBytes:]))
		})
	}
	if stored.Code(d.fields); len(stored.keyHash) == 0 {
		stored.keyHash = d.keyHashes[0][:keyOffset-keyHashOffset]
	}
	output = append(append(output, stored.head...), stored.keyHash...)
	output = append(append(append(output, d.parties[:partyBytes]...), stored.variable...), d.signatures[:signatureBytes]...)
	d.parties, d.signatures, d.keyHashes = d.parties[partyBytes:], d.signatures[signatureBytes:], d.keyHashes[1:]
	return output
}

// checkBodyHashes compares the group with headers. hashBody must take the transactions of a prefix, and return the hash of its body.
func (d *groupDecoder) checkBodyHashes(headers []protocol.Header, hashBody func(*bodyPrefix) protocol.Hash) error {
	if len(d.prefixes) != len(headers) {
		return fmt.Errorf("%w: a group has %d bodies, expected %d", errInvalid, len(d.prefixes), len(headers))
	}
	for index := range headers {
		if hashBody(&d.prefixes[index]) != headers[index].BodyHash {
			return fmt.Errorf("%w: the body at height %d does not match its header", errInvalid, headers[index].Height)
		}
	}
	return nil
}

// groupVerifier holds the buffers of verifyGroup.
type groupVerifier struct {
	ids          []byte
	transactions []*protocol.Transaction // All nil.
}

// verifyGroup succeeds exactly if decodeBlocks does. It only hashes the transactions, and allocates nothing for them.
func (v *groupVerifier) verifyGroup(headers []protocol.Header, frames [][]byte) error {
	return decodeGroup(frames, func(d *groupDecoder) error {
		return d.checkBodyHashes(headers, func(prefix *bodyPrefix) protocol.Hash {
			var hashes [64]protocol.Hash
			count := int(prefix.transactionCount)
			v.ids, v.transactions = v.ids[:0], slices.Grow(v.transactions[:0], count)[:count]
			for batch := range slices.Chunk(v.transactions, len(hashes)) {
				protocol.HashMessages(hashes[:len(batch)], func(output []byte, _ int) []byte { return d.appendTransaction(output) })
				for index := range batch {
					v.ids = append(v.ids, hashes[index][:]...)
				}
			}
			prefix.body.Transactions = v.transactions
			return prefix.body.ComputeHashFromIDs(v.ids)
		})
	})
}

// decodeBlocks returns the blocks of a group, verified against headers. They alias frames.
func decodeBlocks(headers []protocol.Header, frames [][]byte) (blocks []*protocol.Block, _ error) {
	buffer := make([]byte, 0, len(frames[fieldsFrame])+len(frames[opaqueFrame])*6/5)
	err := decodeGroup(frames, func(d *groupDecoder) error {
		return d.checkBodyHashes(headers, func(prefix *bodyPrefix) protocol.Hash {
			encoded, isMalformed := make([][]byte, prefix.transactionCount), false
			for index := range encoded {
				begin := len(buffer)
				buffer = d.appendTransaction(buffer)
				encoded[index] = buffer[begin:]
			}
			if prefix.body.Transactions = protocol.DecodeTransactions(encoded, func(int, error) { isMalformed = true }); isMalformed {
				return protocol.Hash{}
			}
			blocks = append(blocks, &protocol.Block{Header: headers[len(blocks)], Body: prefix.body})
			return prefix.body.ComputeHash()
		})
	})
	return blocks, err
}
