package protocol

import (
	"crypto/sha256"

	"github.com/nalora/nalora/protocol/codec"
)

// Body is the input that a block executes, in this order: a leading restart notice, slices, transactions, other notices.
type Body struct {
	// BatchIDs name the gateway batches that the block consumed. They do not affect execution.
	BatchIDs     []Hash
	Slices       []Slice
	Notices      []Notice
	Transactions []*Transaction
	// IsVersion1 marks a block that executes under the rules of protocol version 1. None follows a block of version 2.
	IsVersion1 bool
	// IsVersion2 marks a block that executes under the rules of protocol versions 2 and 3. IsVersion1 overrides it.
	IsVersion2 bool
}

// PrecedesVersion4 reports whether b executes under the rules of an earlier protocol version, so that no leader may propose it.
func (b *Body) PrecedesVersion4() bool { return b.IsVersion1 || b.IsVersion2 }

func (b *Body) codePrefix(c *codec.Codec) {
	if isExtended, isVersion4 := c.TwiceExtensibleTag(tagBody, !b.IsVersion1, !b.PrecedesVersion4()); c.IsDecoding() {
		b.IsVersion1, b.IsVersion2 = !isExtended, isExtended && !isVersion4
	}
	codec.List(c, &b.BatchIDs, MaxBlockBatches, (*Hash).Code)
	codec.List(c, &b.Slices, MaxBlockSlices, (*Slice).Code)
	codec.List(c, &b.Notices, MaxBlockNotices, (*Notice).Code)
}

// Code implements codec.Value.
func (b *Body) Code(c *codec.Codec) {
	b.codePrefix(c)
	CodeTransactions(c, &b.Transactions, MaxBlockTransfers)
}

// ComputeHash returns Header.BodyHash: the hash of the encoding with each transaction replaced by its ID.
func (b *Body) ComputeHash() Hash {
	transactionIDs := make([]byte, 0, len(Hash{})*len(b.Transactions))
	for _, transaction := range b.Transactions {
		transactionIDs = append(transactionIDs, transaction.ID[:]...)
	}
	return b.ComputeHashFromIDs(transactionIDs)
}

// ComputeHashFromIDs is ComputeHash for a caller that has the concatenated IDs of Transactions.
func (b *Body) ComputeHashFromIDs(transactionIDs []byte) (hash Hash) {
	encoder := encoderPool.Get().(*codec.Codec)
	defer encoderPool.Put(encoder)
	encoder.Reset(encoder.Buffer()[:0])
	b.codePrefix(encoder)
	encoder.Length(len(b.Transactions), MaxBlockTransfers)
	hasher := sha256.New()
	hasher.Write(encoder.Buffer())
	hasher.Write(transactionIDs)
	hasher.Sum(hash[:0])
	return hash
}

// Block is a header with the body that it commits to.
type Block struct {
	Header Header
	Body   Body
}

// Code implements codec.Value.
func (b *Block) Code(c *codec.Codec) {
	b.Header.Code(c)
	b.Body.Code(c)
}
