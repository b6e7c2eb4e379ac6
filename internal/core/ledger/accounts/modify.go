package accounts

import (
	"github.com/nalora/nalora/internal/core/ledger/recordstore"
	"github.com/nalora/nalora/protocol"
)

// ModifyRecord returns the record at index for writing. The first call in a block saves it for undo.
func (t *Table) ModifyRecord(index uint32) *recordstore.Record {
	target, block := t.GetRecord(index), &t.block
	if !target.Has(recordstore.IsDirty) {
		if !block.earlierSet.ContainsIndex(index) {
			saved := block.undo.AppendEntry()
			saved.Extension, saved.Index = t.GetExtension(index), index
			saved.Record = *target
		}
		target.Flags |= recordstore.IsDirty
		block.dirtyIndexes = append(block.dirtyIndexes, index)
	}
	return target
}

// ModifyExtension returns the extension of the record at index for writing, and allocates it if need be.
func (t *Table) ModifyExtension(index uint32) *recordstore.Extension {
	current := t.ReadExtension(index)
	if t.GetRecord(index).Has(recordstore.OwnsExtension) {
		return current
	}
	t.ModifyRecord(index).Flags |= recordstore.OwnsExtension
	copied := &recordstore.Extension{
		Key: current.Key, RecoveryKey: current.RecoveryKey, UnusedNonces: current.UnusedNonces.Clone(), Controls: current.Controls.Clone(),
		Weight: current.Weight, Attachment: current.Attachment,
	}
	t.SetExtension(index, copied)
	t.block.extendedIndexes = append(t.block.extendedIndexes, index)
	return copied
}

// ModifyControls returns the controls of the record at index for writing, and allocates them if need be.
func (t *Table) ModifyControls(index uint32) *protocol.Controls {
	extended := t.ModifyExtension(index)
	if extended.Controls == nil {
		extended.Controls = new(protocol.Controls)
	}
	return extended.Controls
}

// UseNonce marks a usable nonce as used, and returns the nonces that this voids.
func (t *Table) UseNonce(index uint32, nonce uint64) (voided protocol.NonceRanges) {
	target := t.ModifyRecord(index)
	if nonce < target.HighestNonce {
		t.ModifyExtension(index).UnusedNonces.RemoveNonce(nonce)
		return nil
	}
	if nonce > target.HighestNonce+1 {
		t.ModifyExtension(index).UnusedNonces.InsertRange(protocol.NonceRange{First: target.HighestNonce + 1, Last: nonce - 1})
	}
	target.HighestNonce = nonce
	if t.ReadExtension(index).UnusedNonces.IsVoidedBy(nonce) {
		return t.ModifyExtension(index).UnusedNonces.RemoveVoided(nonce)
	}
	return nil
}

// FindOrCreateAccount returns the index of the account at address, which must be on this shard. The round's end links a new one.
func (t *Table) FindOrCreateAccount(address *protocol.Address) uint32 {
	if index, isFound := t.FindAccount(address); isFound {
		return index
	}
	index := uint32(t.Size)
	t.GrowStore(t.Size + 1)
	*t.GetRecord(index) = recordstore.Record{KeyHash: address.KeyHash}
	t.SetExtension(index, nil)
	t.ModifyRecord(index)
	t.index.insertRecord(&t.Store, index)
	return index
}
