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
	// Version selects the rules of a block from before FirstRollingVersion. It is zero in later blocks.
	Version FormatVersion
}

func (b *Body) codePrefix(c *codec.Codec) {
	b.Version.codeBodyTag(c)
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
