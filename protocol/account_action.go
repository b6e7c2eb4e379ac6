package protocol

import (
	"crypto/sha256"
	"fmt"
	"unicode/utf8"

	"github.com/nalora/nalora/protocol/codec"
)

// ActionKind is what an AccountAction does.
type ActionKind string

// Action kinds.
const (
	ActionIssue ActionKind = "issue" // Creates Amount in Account.
	// ActionRedeem destroys Amount in Account. Account must send it as KindRedeem, so the union cannot take money alone.
	ActionRedeem ActionKind = "redeem"
	// ActionFreeze stops every debit of Account until ActionUnfreeze. Both need Genesis.CanFreeze.
	ActionFreeze   ActionKind = "freeze"
	ActionUnfreeze ActionKind = "unfreeze"
)

// AccountAction is the part of a resolution that concerns one account. It takes effect at once.
type AccountAction struct {
	Kind    ActionKind `json:"kind"`
	Account Address    `json:"account"`
	Amount  uint64     `json:"amount,string,omitempty"`
	// Reference goes into the account's receipt: the bank's reference, which an Amount needs, or the grounds of a freeze.
	Reference string `json:"reference,omitempty"`
}

// Code implements codec.Value.
func (a *AccountAction) Code(c *codec.Codec) {
	c.String((*string)(&a.Kind), len(ActionUnfreeze))
	a.Account.Code(c)
	c.Varint(&a.Amount)
	c.String(&a.Reference, MaxReferenceBytes)
}

// ChangesSupply reports whether a issues or redeems.
func (a *AccountAction) ChangesSupply() bool { return a.Kind == ActionIssue || a.Kind == ActionRedeem }

// ComputeRecordAddress returns the address of the account that records the bank reference of an issue or a redemption.
// No key hashes to it, so nobody can sign for that account.
func (a *AccountAction) ComputeRecordAddress() Address {
	var c codec.Codec
	c.Tag(tagBankRecord)
	c.String((*string)(&a.Kind), len(ActionUnfreeze))
	c.String(&a.Reference, MaxReferenceBytes)
	digest := sha256.Sum256(c.Buffer())
	return Address{Shard: a.Account.Shard, KeyHash: [20]byte(digest[:20])}
}

func (a *AccountAction) validate(shard ShardID) error {
	switch {
	case !a.ChangesSupply() && a.Kind != ActionFreeze && a.Kind != ActionUnfreeze:
		return fmt.Errorf("action is %.20q, expected issue, redeem, freeze or unfreeze", a.Kind)
	case a.Account.Shard != shard:
		return fmt.Errorf("account %s is on shard %d, and the resolution is for shard %d", a.Account, a.Account.Shard, shard)
	case len(a.Reference) > MaxReferenceBytes || !utf8.ValidString(a.Reference):
		return fmt.Errorf("reference has %d bytes, expected at most %d bytes of UTF-8", len(a.Reference), MaxReferenceBytes)
	case a.ChangesSupply() && (a.Amount == 0 || a.Amount > MaxAmount):
		return fmt.Errorf("amount to %s is %d, expected 1 to %d", a.Kind, a.Amount, uint64(MaxAmount))
	case a.ChangesSupply() && a.Reference == "":
		return fmt.Errorf("reference is empty, expected the bank's reference of the amount to %s", a.Kind)
	case !a.ChangesSupply() && a.Amount != 0:
		return fmt.Errorf("amount is %d, expected none to %s an account", a.Amount, a.Kind)
	}
	return nil
}
