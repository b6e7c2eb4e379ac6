package protocol

import (
	"fmt"

	"github.com/nalora/nalora/protocol/codec"
)

// ReceiptKind is the effect that a receipt records.
type ReceiptKind uint8

// Receipt kinds.
const (
	// ReceiptDebit: Account paid Amount and Fee. The transfer is settled if Counterparty is on the
	// same shard, and otherwise debited until the destination certifies a ReceiptCredit. For
	// other transaction kinds Counterparty is Account, and Amount is the money that was bonded, if any. A KindRedeem
	// has the union account as Counterparty, which receives nothing, and the bank's Reference.
	ReceiptDebit ReceiptKind = iota + 1
	// ReceiptCredit: Account received Amount from Counterparty, whose nonce is Nonce.
	ReceiptCredit
	// ReceiptRejected: the transaction used Nonce and paid Fee, and failed for Reason.
	ReceiptRejected
	// ReceiptVoid: the nonces in Voided left the window unused and can never execute.
	ReceiptVoid
	// ReceiptFees: the union account received Amount, the fees of one block.
	ReceiptFees
	// ReceiptRelease: Account, a validator's owner, received Amount at the end of unbonding. With an Operation, Account is a payer
	// and Amount has left an authorization: KindRelease if that has closed, and KindCapture if it stays open.
	ReceiptRelease
	// ReceiptForfeit: the union account received Amount, the bond of a validator that Counterparty owned.
	ReceiptForfeit
	// ReceiptCancelled: a KindCancel used Nonce, and PaymentKey if it has one, and paid Fee.
	ReceiptCancelled
	// ReceiptImported: a KindImport used PaymentKey and paid Fee. The key names the transfer of Amount to
	// Counterparty with Reference under ImportedNonce. No money moved.
	ReceiptImported
	// ReceiptIssued: the resolution with Nonce created Amount in Account. Reference is the bank's.
	ReceiptIssued
	// ReceiptFrozen and ReceiptUnfrozen: the resolution with Nonce stopped or resumed the debits of Account.
	ReceiptFrozen
	ReceiptUnfrozen
)

var receiptKindNames = []string{
	ReceiptDebit: "debit", ReceiptCredit: "credit", ReceiptRejected: "rejected", ReceiptVoid: "void",
	ReceiptFees: "fees", ReceiptRelease: "release", ReceiptForfeit: "forfeit", ReceiptCancelled: "cancelled", ReceiptImported: "imported",
	ReceiptIssued: "issued", ReceiptFrozen: "frozen", ReceiptUnfrozen: "unfrozen",
}

func (k ReceiptKind) String() string { return formatEnum(receiptKindNames, uint8(k)) }

// IsKnown reports whether this build knows the effect of k. A later protocol version can add kinds.
func (k ReceiptKind) IsKnown() bool {
	return int(k) < len(receiptKindNames) && receiptKindNames[k] != ""
}

func formatEnum(names []string, value uint8) string {
	if int(value) < len(names) && names[value] != "" {
		return names[value]
	}
	return fmt.Sprintf("unknown_%d", value)
}

// RejectionReason is the cause of a ReceiptRejected.
type RejectionReason uint8

// Rejection reasons.
const (
	ReasonNone RejectionReason = iota
	ReasonInsufficientFunds
	ReasonChannelFull
	ReasonUnknownValidator  // No validator of this shard has the node key.
	ReasonNotOwner          // The sender does not own the validator.
	ReasonNotAdmitted       // The validator has left, or was removed or ejected.
	ReasonNotRegistered     // The validator has no consensus key yet.
	ReasonAlreadyMember     // A member cannot register again.
	ReasonKeyInUse          // Another validator has the node key or the consensus key.
	ReasonInvalidKeyProof   // The node key or the consensus key did not sign the KeyProof.
	ReasonStakeLimit        // The validator would hold 1/3 of the stake or more.
	ReasonInsufficientBond  // Unbonding must leave a positive bond; KindLeave unbonds everything.
	ReasonRegistryFull      // The registry holds MaxRegisteredValidators.
	ReasonNotApproved       // The resolution or order lacks the threshold of valid signatures.
	ReasonResolutionExpired // The block time is after the resolution's ValidUntil.
	ReasonResolutionNonce   // The resolution's nonce is used, void, or more than a window ahead.
	ReasonVersionDowngrade  // The resolution names a protocol version below the one in force.
	ReasonDailyLimit        // The amount exceeds what remains of the operating key's daily limit.
	ReasonOrderNonce        // The order's nonce is not one above that of the account's last order.
	ReasonOrderExpired      // The block time is after the order's ValidUntil.
	ReasonFrozen            // The order's account is frozen.
	ReasonFreezingDisabled  // The genesis does not let the union freeze accounts.
	ReasonSupplyLimit       // The issue exceeds Genesis.ComputeIssueLimit, or a total would exceed MaxAmount.
	ReasonNodeKeyLimit      // The validator has MaxFormerNodeKeys former node keys.
	ReasonReferenceUsed     // Another resolution of this shard has issued, or redeemed, with the same bank reference.
	ReasonUnpayableFee      // The resolution raises the fee above what its submitter keeps.

	ReasonAuthorizationExpiry   // The expiry is not after the block time, or exceeds AuthorizationTerms.GetMaxLifetime.
	ReasonAuthorizationLimit    // The payer has MaxOpenAuthorizations.
	ReasonAuthorizationClosed   // The sender has no open authorization with that ID.
	ReasonAuthorizationReserved // Only the capture key can release a hold before its expiry.
)

var rejectionReasonNames = [...]string{
	"none", "insufficient_funds", "channel_full", "unknown_validator", "not_owner", "not_admitted", "not_registered",
	"already_member", "key_in_use", "invalid_key_proof", "stake_limit", "insufficient_bond", "registry_full",
	"not_approved", "resolution_expired", "resolution_nonce", "version_downgrade",
	"daily_limit", "order_nonce", "order_expired", "frozen", "freezing_disabled", "supply_limit",
	"node_key_limit", "reference_used", "unpayable_fee",
	"authorization_expiry", "authorization_limit", "authorization_closed", "authorization_reserved",
}

func (r RejectionReason) String() string { return formatEnum(rejectionReasonNames[:], uint8(r)) }

// Receipt is one entry in the history of one account. Its hash is a leaf of its block's receipt tree
// and the account's next EntryHash.
type Receipt struct {
	Kind          ReceiptKind
	Reason        RejectionReason
	Operation     TransactionKind // Of a debit or rejection: the kind of the transaction.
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
	// PaymentKey is set only in the sender's receipt, whose Nonce is then above KeyedNonceBase. It selects
	// version 2 of the format.
	PaymentKey PaymentKey
	// ImportedNonce belongs to a ReceiptImported. The receipt of a keyed KindAuthorize has ComputeTermsDigest here.
	ImportedNonce uint64
}

// Code implements codec.Value.
func (r *Receipt) Code(c *codec.Codec) {
	if c.IsDecoding() {
		r.codeFields(c)
	} else {
		c.Reset(r.AppendEncoding(c.Buffer()))
	}
}

// codeFields defines the format that AppendEncoding writes.
func (r *Receipt) codeFields(c *codec.Codec) {
	isExtended := c.ExtensibleTag(tagReceipt, !r.PaymentKey.IsZero())
	c.Uint8((*uint8)(&r.Kind))
	c.Uint8((*uint8)(&r.Reason))
	c.Uint8((*uint8)(&r.Operation))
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
	if isExtended {
		r.PaymentKey.Code(c)
		c.Varint(&r.ImportedNonce)
	} else if c.IsDecoding() {
		r.PaymentKey, r.ImportedNonce = PaymentKey{}, 0
	}
}

// UsesNonce reports whether the transaction TransactionID used the nonce Nonce of Account, and PaymentKey
// if it is not zero. No other transaction can execute under either.
func (r *Receipt) UsesNonce() bool {
	return r.Kind == ReceiptDebit || r.Kind == ReceiptRejected || r.Kind == ReceiptCancelled || r.Kind == ReceiptImported
}

// GetEntryKind returns the name of Kind, "redeemed" for the debit of a redemption, or one of authorizationEntryKinds. Those are
// encoded with older kinds, so that an older wallet still computes their balance change. It returns "unknown" unless Kind.IsKnown.
func (r *Receipt) GetEntryKind() string {
	if !r.Kind.IsKnown() {
		return "unknown"
	}
	if r.Kind == ReceiptDebit && r.Operation == KindRedeem {
		return "redeemed"
	}
	if _, isPresent := r.GetAuthorizationID(); isPresent {
		return authorizationEntryKinds[r.Operation]
	}
	return r.Kind.String()
}

// GetKeyNumber returns the length of the account's KeyChain that ends with PaymentKey, which must not be zero.
func (r *Receipt) GetKeyNumber() uint64 { return r.Nonce - KeyedNonceBase }

// Consumes reports whether the receipt uses the payment key of transaction, or without one uses or voids its
// nonce. If transaction is not the one that the receipt names, it can never execute.
func (r *Receipt) Consumes(transaction *TransactionContent) bool {
	switch {
	case r.Account != transaction.Sender:
		return false
	case !transaction.PaymentKey.IsZero():
		return r.PaymentKey == transaction.PaymentKey
	case r.Kind == ReceiptVoid:
		return r.Voided.Contains(transaction.Nonce)
	}
	return r.UsesNonce() && r.Nonce == transaction.Nonce
}

// ComputeBalanceChange returns the amount by which the receipt changed the balance of Account. For a Kind that is not
// IsKnown it returns 0, which need not be the change.
func (r *Receipt) ComputeBalanceChange() int64 {
	switch r.Kind {
	case ReceiptDebit:
		return -int64(r.Amount + r.Fee)
	case ReceiptRejected, ReceiptCancelled, ReceiptImported:
		return -int64(r.Fee)
	case ReceiptCredit, ReceiptFees, ReceiptRelease, ReceiptForfeit, ReceiptIssued:
		return int64(r.Amount)
	}
	return 0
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
	return header.Receipts.VerifyLeaves(p.Indexes, HashEach(p.Receipts), p.Proof)
}
