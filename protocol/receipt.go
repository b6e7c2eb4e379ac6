package protocol

import "github.com/nalora/nalora/protocol/codec"

// ReceiptKind is the effect that a receipt records.
type ReceiptKind uint8

// Receipt kinds.
const (
	// ReceiptDebit: Account paid Amount and Fee. The transfer is settled if Counterparty is on the
	// same shard, and otherwise debited until the destination certifies a ReceiptCredit.
	ReceiptDebit ReceiptKind = iota + 1
	// ReceiptCredit: Account received Amount from Counterparty, whose nonce is Nonce.
	ReceiptCredit
	// ReceiptRejected: the transaction used Nonce and paid Fee, and failed for Reason.
	ReceiptRejected
	// ReceiptVoid: the nonces in Voided left the window unused and can never execute.
	ReceiptVoid
	// ReceiptFees: the union account received Amount, the fees of one block.
	ReceiptFees
)

// RejectionReason is the cause of a ReceiptRejected.
type RejectionReason uint8

// Rejection reasons.
const (
	ReasonNone RejectionReason = iota
	ReasonInsufficientFunds
	ReasonChannelFull
)

// Receipt is one entry in the history of one account. Its hash is a leaf of its block's receipt tree
// and the account's next EntryHash.
type Receipt struct {
	Kind          ReceiptKind
	Reason        RejectionReason
	Account       Address
	Sequence      uint64 // The account's EntryCount including this receipt.
	PreviousHash  Hash   // The account's EntryHash before this receipt.
	Time          Timestamp
	TransactionID Hash
	Counterparty  Address
	Nonce         uint64
	Amount        uint64
	Fee           uint64
	OutboxIndex   uint64 // Of a cross-shard debit or credit: the entry's index in its channel.
	Reference     []byte
	Voided        NonceRanges
}

// Code implements codec.Value.
func (r *Receipt) Code(c *codec.Codec) {
	c.Tag(tagReceipt)
	c.Uint8((*uint8)(&r.Kind))
	c.Uint8((*uint8)(&r.Reason))
	r.Account.Code(c)
	c.Varint(&r.Sequence)
	r.PreviousHash.Code(c)
	r.Time.Code(c)
	r.TransactionID.Code(c)
	r.Counterparty.Code(c)
	c.Varint(&r.Nonce)
	c.Varint(&r.Amount)
	c.Varint(&r.Fee)
	c.Varint(&r.OutboxIndex)
	c.Bytes(&r.Reference, MaxReferenceBytes)
	r.Voided.Code(c)
}

// ReceiptProof proves some receipts of one block with one certificate and one multi-proof.
type ReceiptProof struct {
	Header   HeaderProof
	Indexes  []uint64
	Receipts []Receipt
	Proof    Proof
}

// Code implements codec.Value.
func (p *ReceiptProof) Code(c *codec.Codec) {
	p.Header.Code(c)
	codec.List(c, &p.Indexes, maxReceiptsPerProof, func(index *uint64, c *codec.Codec) { c.Varint(index) })
	codec.List(c, &p.Receipts, maxReceiptsPerProof, (*Receipt).Code)
	p.Proof.Code(c)
}

// VerifyInclusion checks Receipts against Header.Certified, which the caller must have verified.
func (p *ReceiptProof) VerifyInclusion() error {
	header, err := p.Header.VerifyInclusion()
	if err != nil {
		return err
	}
	leaves := make([]Hash, len(p.Receipts))
	for index := range p.Receipts {
		leaves[index] = HashValue(&p.Receipts[index])
	}
	return header.Receipts.VerifyLeaves(p.Indexes, leaves, p.Proof)
}
