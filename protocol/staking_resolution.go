package protocol

import (
	"errors"
	"fmt"
	"slices"

	"github.com/nalora/nalora/protocol/codec"
	"github.com/nalora/nalora/protocol/signature"
)

var tagResolution = codec.Tag{Domain: "UR", Version: 1}

// Admission allows Owner to register the validator with NodeKey.
type Admission struct {
	Owner   Address   `json:"owner"`
	NodeKey PublicKey `json:"node_key"`
}

// Code implements codec.Value.
func (a *Admission) Code(c *codec.Codec) {
	a.Owner.Code(c)
	a.NodeKey.Code(c)
}

// ResolutionContent is a decision of the union for one shard. It executes completely or not at all, and
// at most once. It does not depend on the account that submits it, so it can be signed offline.
type ResolutionContent struct {
	Network NetworkID `json:"network"`
	Shard   ShardID   `json:"shard"`
	// Nonce is one of the union's unordered nonces on this shard, from 1; see Registry.UnionNonces.
	Nonce      uint64    `json:"nonce,string"`
	ValidUntil Timestamp `json:"valid_until_us"`

	Admissions []Admission `json:"admissions,omitempty"`
	Removals   []PublicKey `json:"removals,omitempty"` // Node keys.
	Parameters *Parameters `json:"parameters,omitempty"`
	Union      *Union      `json:"union,omitempty"`
	// ProtocolVersion replaces Registry.TargetVersion unless it is 0.
	ProtocolVersion uint64 `json:"protocol_version,omitempty"`
	// Currency replaces Registry.Currency, and selects version 2 of the format, unless it is zero.
	Currency Currency `json:"currency,omitzero"`
	// Action selects version 3 of the format unless it is nil.
	Action *AccountAction `json:"action,omitempty"`
}

// Code implements codec.Value. The encoding is the message that union keys sign.
func (r *ResolutionContent) Code(c *codec.Codec) {
	extensionCount := c.VersionedTag(tagResolution, !r.Currency.IsZero(), r.Action != nil)
	isExtended, hasAction := extensionCount >= 1, extensionCount >= 2
	r.Network.Code(c)
	r.Shard.Code(c)
	c.Varint(&r.Nonce)
	r.ValidUntil.Code(c)
	codec.List(c, &r.Admissions, MaxCommitteeSize, (*Admission).Code)
	codec.List(c, &r.Removals, MaxCommitteeSize, (*PublicKey).Code)
	codec.Optional(c, &r.Parameters, (*Parameters).Code)
	codec.Optional(c, &r.Union, (*Union).Code)
	c.Varint(&r.ProtocolVersion)
	if isExtended {
		if CodeCurrency(&r.Currency, c); r.Currency.IsZero() && !hasAction {
			c.Failf("resolution of version 2 has no currency")
		}
	}
	if hasAction {
		if c.IsDecoding() {
			r.Action = new(AccountAction)
		}
		r.Action.Code(c)
	}
}

func (r *ResolutionContent) isRedemption() bool {
	return r.Action != nil && r.Action.Kind == ActionRedeem
}

// Validate checks everything that depends on neither state nor signatures.
func (r *ResolutionContent) Validate() error {
	if r.Nonce == 0 {
		return errors.New("resolution nonces start at 1")
	}
	for _, admission := range r.Admissions {
		if admission.Owner.Shard != r.Shard || admission.NodeKey == (PublicKey{}) {
			return fmt.Errorf("admission of %s needs a node key that is not zero and an owner on shard %d", admission.NodeKey, r.Shard)
		}
	}
	if r.Parameters != nil {
		if err := r.Parameters.Validate(); err != nil {
			return err
		}
	}
	if !r.Currency.IsZero() {
		if err := r.Currency.Validate(); err != nil {
			return err
		}
	}
	if r.Action != nil {
		if err := r.Action.validate(r.Shard); err != nil {
			return err
		}
	}
	if r.Union != nil {
		return r.Union.Validate()
	}
	return nil
}

// Approval is the signature of a ResolutionContent or an OrderContent by one key.
type Approval struct {
	Key       PublicKey `json:"key"`
	Signature Signature `json:"signature"`
}

// Code implements codec.Value.
func (a *Approval) Code(c *codec.Codec) {
	a.Key.Code(c)
	a.Signature.Code(c)
}

// Resolution is the payload of KindResolution. Its JSON form is the file that union signers pass on.
type Resolution struct {
	ResolutionContent
	Approvals []Approval `json:"approvals"`
}

// Code implements codec.Value.
func (r *Resolution) Code(c *codec.Codec) {
	r.ResolutionContent.Code(c)
	codec.List(c, &r.Approvals, maxUnionKeys, (*Approval).Code)
}

// Approve adds the signature of key, and replaces an earlier one by the same key.
func (r *Resolution) Approve(key *PrivateKey) {
	r.Approvals = AddApproval(r.Approvals, key, &r.ResolutionContent)
}

// AddApproval returns approvals with the signature of content by key, in place of an earlier one by the same key.
func AddApproval(approvals []Approval, key *PrivateKey, content codec.Value) []Approval {
	approvals = slices.DeleteFunc(approvals, func(approval Approval) bool { return approval.Key == key.PublicKey() })
	return append(approvals, Approval{key.PublicKey(), key.Sign(codec.Encode(content))})
}

// VerifyApprovals is Union.VerifyApprovals for r.
func (r *Resolution) VerifyApprovals(union *Union) error {
	return union.VerifyApprovals(r.Approvals, &r.ResolutionContent)
}

// VerifyApprovals checks that at least u.Threshold distinct keys of u approved content, and that every
// approval is valid. Errors wrap ErrInvalidSignature.
func (u *Union) VerifyApprovals(approvals []Approval, content codec.Value) error {
	if err := u.checkApprovers(approvals); err != nil {
		return err
	}
	if invalidIndexes := signature.FindInvalid(AppendApprovalItems(nil, approvals, content)); len(invalidIndexes) > 0 {
		return newApprovalError(&approvals[invalidIndexes[0]])
	}
	return nil
}

// checkApprovers is VerifyApprovals for approvals whose signatures are valid.
func (u *Union) checkApprovers(approvals []Approval) error {
	if uint64(len(approvals)) < u.Threshold {
		return fmt.Errorf("%w: it has %d approvals, the union's threshold is %d", ErrInvalidSignature, len(approvals), u.Threshold)
	}
	unusedKeys := slices.Clone(u.Keys)
	for position := range approvals {
		index := slices.Index(unusedKeys, approvals[position].Key)
		if index < 0 {
			return newApprovalError(&approvals[position])
		}
		unusedKeys = slices.Delete(unusedKeys, index, index+1)
	}
	return nil
}

func newApprovalError(approval *Approval) error {
	return fmt.Errorf("%w: approval by %s is repeated, not by an authorized key, or for other content", ErrInvalidSignature, approval.Key)
}

// AppendApprovalItems appends the signature check of each of approvals for content to items.
func AppendApprovalItems(items []signature.Item, approvals []Approval, content codec.Value) []signature.Item {
	message := codec.Encode(content)
	for index := range approvals {
		items = append(items, approvals[index].Key.NewBatchItem(message, &approvals[index].Signature))
	}
	return items
}
