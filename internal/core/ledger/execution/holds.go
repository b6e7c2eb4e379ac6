package execution

import (
	"bytes"

	"github.com/nalora/nalora/internal/core/ledger/accounts"
	"github.com/nalora/nalora/internal/core/ledger/slotindex"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// openAuthorization is a decoded copy of the authorization in one slot.
type openAuthorization struct {
	*protocol.Authorization
	id          protocol.AuthorizationID
	slotAddress protocol.Address
	slotIndex   uint32 // Of the slot's record.
}

// readSlot decodes the authorization in slot, which has address, into target. The result's Authorization is nil if there is none.
func readSlot(
	table *accounts.Table, slot uint32, address protocol.Address, decoder *codec.Codec, target *protocol.Authorization,
) (open openAuthorization) {
	index, isFound := table.FindAccount(&address)
	if !isFound {
		return open
	}
	if attachment := table.ReadExtension(index).Attachment; len(attachment) > 0 {
		_ = decoder.DecodeValue(attachment, target) // Only storeAuthorization writes to a slot.
		open.Authorization = target
		open.id = protocol.NewAuthorizationID(table.Shard, slot, table.GetRecord(index).HighestNonce, open.TransactionID)
		open.slotAddress, open.slotIndex = address, index
	}
	return open
}

func (e *execution) modifyReserve(address protocol.Address) *protocol.Reserve {
	return (*protocol.Reserve)(e.accounts.ModifyAttachment(e.accounts.FindOrCreateAccount(&address)))
}

// storeAuthorization allocates a new attachment, because decoded references alias the previous one.
func (e *execution) storeAuthorization(slotIndex uint32, authorization *protocol.Authorization) {
	e.coder.Reset(e.attachmentBuffer[:0])
	authorization.Code(&e.coder)
	e.attachmentBuffer = e.coder.Buffer()
	e.accounts.SetAttachment(slotIndex, bytes.Clone(e.attachmentBuffer))
}

// applyAuthorize executes KindAuthorize, and completes debit. The caller takes a hold's amount from the balance.
func (e *execution) applyAuthorize(transaction *protocol.Transaction, debit *protocol.Receipt) protocol.RejectionReason {
	created, blockTime := &e.authorization, e.version.Header.Time
	*created = protocol.Authorization{Payer: transaction.Sender, TransactionID: transaction.ID}
	_ = e.coder.DecodeValue(transaction.Payload, &created.AuthorizationTerms) // Validate has decoded the same bytes.
	if created.ExpiresAt <= blockTime || created.ExpiresAt > blockTime.Add(created.GetMaxLifetime()) {
		return protocol.ReasonAuthorizationExpiry
	}
	slot, isFound := e.slots.FindFreeSlot()
	reserveAddress := protocol.ComputeReserveAddress(created.Payer)
	if !isFound || protocol.Reserve(e.accounts.ReadAttachment(&reserveAddress)).CountSlots() >= protocol.MaxOpenAuthorizations {
		return protocol.ReasonAuthorizationLimit
	}
	if created.StartsAt == 0 {
		created.StartsAt = blockTime
	}
	if !created.IsReserved {
		created.SignerKey = transaction.Key
	}
	debit.Counterparty = protocol.ComputeSlotAddress(e.accounts.Shard, slot)
	slotIndex := e.accounts.FindOrCreateAccount(&debit.Counterparty)
	id := protocol.NewAuthorizationID(e.accounts.Shard, slot, e.accounts.GetRecord(slotIndex).HighestNonce, transaction.ID)
	debit.OutboxIndex = id.GetPosition()
	e.storeAuthorization(slotIndex, created)
	e.modifyReserve(reserveAddress).InsertSlot(slot, created.GetHeldAmount())
	e.slots.SetEntry(slot, slotindex.Entry{IsFull: true, ExpiresAt: created.ExpiresAt})
	return protocol.ReasonNone
}

// applyRelease executes KindRelease. One reason covers a closed authorization and another payer's, so it tells a stranger nothing.
func (e *execution) applyRelease(transaction *protocol.Transaction) protocol.RejectionReason {
	var id protocol.AuthorizationID
	_ = codec.Decode(transaction.Payload, &id) // Validate has decoded the same bytes.
	open := readSlot(e.accounts, id.Slot, id.ComputeAddress(), &e.coder, &e.authorization)
	switch {
	case open.Authorization == nil || open.id != id || open.Payer != transaction.Sender:
		return protocol.ReasonAuthorizationClosed
	case open.IsReserved && e.version.Header.Time <= open.ExpiresAt:
		return protocol.ReasonAuthorizationReserved
	}
	e.effects = append(e.effects, &open)
	return protocol.ReasonNone
}

// applyEffect closes the authorization without a capture.
func (a *openAuthorization) applyEffect(e *execution) {
	reserve := e.modifyReserve(protocol.ComputeReserveAddress(a.Payer))
	e.unreserveAmount(a, *reserve, a.GetHeldAmount(), protocol.KindRelease)
	e.freeSlot(a, reserve)
}

// unreserveAmount returns amount from open to the payer's balance. operation is KindRelease if open closes, and else KindCapture.
func (e *execution) unreserveAmount(
	open *openAuthorization, reserve protocol.Reserve, amount uint64, operation protocol.TransactionKind,
) *protocol.Receipt {
	reserve.SubtractAmount(amount)
	receipt := e.creditAccount(&open.Payer, protocol.ReceiptRelease, amount)
	receipt.Operation, receipt.TransactionID, receipt.Counterparty = operation, open.TransactionID, open.slotAddress
	receipt.OutboxIndex, receipt.Reference = open.id.GetPosition(), open.Reference
	return receipt
}

// freeSlot deletes open, and voids the nonces of the captures that it has not had.
func (e *execution) freeSlot(open *openAuthorization, reserve *protocol.Reserve) {
	reserve.RemoveSlot(open.id.Slot)
	e.accounts.SetAttachment(open.slotIndex, nil)
	slot := e.accounts.ModifyRecord(open.slotIndex)
	voided := protocol.NonceRange{First: slot.HighestNonce + 1, Last: open.id.GetClosingNonce()}
	slot.HighestNonce = voided.Last
	e.receipts.appendReceipt(open.slotIndex, protocol.ReceiptVoid).Voided = protocol.NonceRanges{voided}
	e.slots.SetEntry(open.id.Slot, slotindex.Entry{IsFull: open.id.Generation+1 == protocol.MaxSlotGenerations})
}

// expireAuthorizations closes the earliest of the authorizations that have expired. No capture of the others can execute meanwhile.
func (e *execution) expireAuthorizations() {
	for count := 0; count < protocol.MaxBlockExpiries && e.rules.AcceptsAuthorizations; count++ {
		slot, isFound := e.slots.FindExpiredSlot(e.version.Header.Time)
		if !isFound {
			return
		}
		e.extendRound(1)
		open := readSlot(e.accounts, slot, protocol.ComputeSlotAddress(e.accounts.Shard, slot), &e.coder, &e.authorization)
		open.applyEffect(e)
	}
}
