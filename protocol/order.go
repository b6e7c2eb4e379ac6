package protocol

import (
	"fmt"

	"github.com/nalora/nalora/protocol/codec"
)

var tagOrder = codec.Tag{Domain: "OR", Version: 1}

// OrderContent is one transaction of Account that its quorum approves instead of its key. Like a resolution it does not
// depend on the account that submits it and pays the fee, so it can be signed offline.
type OrderContent struct {
	Network NetworkID `json:"network"`
	Account Address   `json:"account"`
	// Nonce must be one above the account's Controls.OrderCount, so at most one order executes under it. The account's key
	// cannot use these nonces, and so cannot cancel an order that replaces it.
	Nonce      uint64    `json:"nonce,string"`
	ValidUntil Timestamp `json:"valid_until_us"`
	// The remaining fields are those of TransactionContent.
	Kind      TransactionKind `json:"kind"`
	Recipient Address         `json:"recipient"`
	Amount    uint64          `json:"amount,string"`
	Payload   []byte          `json:"payload"`
}

// Code implements codec.Value. The encoding is the message that the approving keys sign.
func (o *OrderContent) Code(c *codec.Codec) {
	c.Tag(tagOrder)
	o.Network.Code(c)
	o.Account.Code(c)
	c.Varint(&o.Nonce)
	o.ValidUntil.Code(c)
	c.Uint8((*uint8)(&o.Kind))
	o.Recipient.Code(c)
	c.Varint(&o.Amount)
	c.Bytes(&o.Payload, MaxPayloadBytes)
}

// SetOperation makes o perform operation. Account must be set.
func (o *OrderContent) SetOperation(operation Operation) {
	o.Kind, o.Recipient, o.Amount, o.Payload = operation.Kind, o.Account, operation.Amount, operation.Payload
}

// BuildContent returns the transaction whose effect o has.
func (o *OrderContent) BuildContent() TransactionContent {
	return TransactionContent{
		Network: o.Network, Kind: o.Kind, Sender: o.Account, Recipient: o.Recipient, Amount: o.Amount,
		Nonce: o.Nonce, ValidUntil: o.ValidUntil, Payload: o.Payload, HasMaxFee: true,
	}
}

// Validate checks everything that depends on neither state, time nor signatures.
func (o *OrderContent) Validate(network NetworkID, shardCount int) error {
	if o.Kind == KindResolution || o.Kind == KindImport || o.Kind == KindOrder {
		return fmt.Errorf("%w: an order cannot be of kind %s", ErrInvalidPayload, o.Kind)
	}
	return new(o.BuildContent()).validateFields(nil, network, shardCount, KindCapture)
}

// AffectsOnlyKeys reports whether o changes nothing but the account's keys and its count of orders.
func (o *OrderContent) AffectsOnlyKeys() bool {
	return o.Kind == KindSetQuorum || o.Kind == KindSetAccountKeys || o.Kind == KindCancel
}

// Order is the payload of KindOrder. Its hash is the TransactionID in the receipts of its account and its recipient.
type Order struct {
	OrderContent
	Approvals []Approval `json:"approvals"`
}

// Code implements codec.Value.
func (o *Order) Code(c *codec.Codec) {
	o.OrderContent.Code(c)
	codec.List(c, &o.Approvals, MaxQuorumKeys, (*Approval).Code)
}

// Approve adds the signature of key, and replaces an earlier one by the same key.
func (o *Order) Approve(key *PrivateKey) {
	o.Approvals = AddApproval(o.Approvals, key, &o.OrderContent)
}

// VerifyApprovals checks that the quorum of account has approved o. An account without a quorum can only change its keys
// by an order, which needs the one key that could sign KindSetAccountKeys. Errors wrap ErrInvalidSignature.
func (o *Order) VerifyApprovals(account *Account) error {
	approvers, err := o.selectApprovers(account)
	if err != nil {
		return err
	}
	return approvers.VerifyApprovals(o.Approvals, &o.OrderContent)
}

// CheckApprovers is VerifyApprovals for a caller that verifies the results of AppendApprovalItems itself.
func (o *Order) CheckApprovers(account *Account) error {
	approvers, err := o.selectApprovers(account)
	if err != nil {
		return err
	}
	return approvers.checkApprovers(o.Approvals)
}

func (o *Order) selectApprovers(account *Account) (Union, error) {
	approvers := Union{Threshold: 1}
	switch {
	case account.Controls.HasQuorum():
		approvers = account.Controls.Quorum
	case !o.AffectsOnlyKeys():
		return approvers, fmt.Errorf("%w: an order of kind %s needs an account with a quorum", ErrInvalidSignature, o.Kind)
	case account.RecoveryKey != PublicKey{}:
		approvers.Keys = []PublicKey{account.RecoveryKey}
	case len(o.Approvals) > 0 && account.HasKey(o.Approvals[0].Key):
		approvers.Keys = []PublicKey{o.Approvals[0].Key}
	}
	return approvers, nil
}

// NewOrderOperation submits an approved order. Any account of its shard can send it.
func NewOrderOperation(order *Order) Operation {
	return Operation{Kind: KindOrder, Payload: codec.Encode(order)}
}

// NewSetQuorumOperation puts an account under a quorum, or changes its settings. Only an Order can perform it.
func NewSetQuorumOperation(settings QuorumSettings) Operation {
	return Operation{Kind: KindSetQuorum, Payload: codec.Encode(&settings)}
}
