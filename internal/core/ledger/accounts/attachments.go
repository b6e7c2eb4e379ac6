package accounts

import (
	"slices"

	"github.com/nalora/nalora/internal/core/ledger/recordstore"
	"github.com/nalora/nalora/protocol"
)

// ReadAttachment returns the protocol.Account.Attachment at address, or nil. The result is valid until that is modified.
func (t *Table) ReadAttachment(address *protocol.Address) []byte {
	index, isFound := t.FindAccount(address)
	if !isFound {
		return nil
	}
	t.SetGuess(address, index) // A modification usually follows.
	return t.ReadExtension(index).Attachment
}

// SetAttachment takes ownership of attachment, and does not write to the previous one. The record at index gets a new blind.
func (t *Table) SetAttachment(index uint32, attachment []byte) {
	extended := t.ModifyExtension(index)
	extended.Attachment, extended.OwnsAttachment = attachment, true
	t.GetRecord(index).Flags |= recordstore.NeedsBlind
}

// ModifyAttachment returns the attachment of the record at index for writing, also in place.
func (t *Table) ModifyAttachment(index uint32) *[]byte {
	extended := t.ModifyExtension(index)
	if !extended.OwnsAttachment {
		t.SetAttachment(index, slices.Clone(extended.Attachment))
	}
	return &extended.Attachment
}
