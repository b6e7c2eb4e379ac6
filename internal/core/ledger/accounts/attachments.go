package accounts

import (
	"github.com/nalora/nalora/internal/core/ledger/recordstore"
	"github.com/nalora/nalora/protocol"
)

// ReadAttachment returns the protocol.Account.Attachment at address, or nil. The result is valid until that is modified.
func (t *Table) ReadAttachment(address *protocol.Address) []byte {
	if index, isFound := t.FindAccount(address); isFound {
		return t.ReadExtension(index).Attachment
	}
	return nil
}

// ModifyAttachment returns the attachment of the record at index for writing, also in place. The record gets a new blind.
func (t *Table) ModifyAttachment(index uint32) *[]byte {
	extended := t.ModifyExtension(index)
	t.GetRecord(index).Flags |= recordstore.NeedsBlind
	return &extended.Attachment
}
