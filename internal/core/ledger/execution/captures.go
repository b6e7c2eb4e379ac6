package execution

import (
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// ErrEarlyCapture is the reason for skipping a capture that precedes its authorization, or the capture with the previous number.
var ErrEarlyCapture = errors.New("the authorization or its previous capture has not executed")

// Further reasons for skipping a capture. Only the holder of the capture key gets them.
var (
	// ErrCaptureTerms is wrapped if the authorization does not permit the capture at this block time.
	ErrCaptureTerms = errors.New("the authorization does not permit the capture")
	// ErrCaptureUnfunded is wrapped if the state of the payer, or of a channel, prevents it.
	ErrCaptureUnfunded = errors.New("the payer cannot pay the capture now")

	errCaptureTime     = fmt.Errorf("%w: it has expired, or has not started", ErrCaptureTerms)
	errCaptureAmount   = fmt.Errorf("%w: the legs exceed the remaining amount", ErrCaptureTerms)
	errCapturePreimage = fmt.Errorf("%w: the preimage does not match the hash lock", ErrCaptureTerms)
	errCapturePayee    = fmt.Errorf("%w: a recipient is not among its payees", ErrCaptureTerms)
	errCaptureFee      = fmt.Errorf("%w: the amount of a leg does not exceed the fee", ErrCaptureTerms)
	errCaptureSigner   = fmt.Errorf("%w: the key that signed the mandate has been replaced", ErrCaptureUnfunded)
	errCaptureBalance  = fmt.Errorf("%w: insufficient funds", ErrCaptureUnfunded)
	errCaptureLimit    = fmt.Errorf("%w: it exceeds the daily limit of the key that signed the mandate", ErrCaptureUnfunded)
	errCaptureChannel  = fmt.Errorf("%w: the channel to a recipient's shard is full", ErrCaptureUnfunded)
)

// checkedCapture is a capture that can execute.
type checkedCapture struct {
	*protocol.Capture // In payload.
	payload           protocol.PayloadBuffer
	open              openAuthorization
	payerIndex        uint32
	stored            protocol.Authorization // That of open.
	decoder           codec.Codec
}

// authorizeCapture is authorizeTransaction for a valid KindCapture of this shard. It sets a.capture. Nobody would pay the fee of a
// rejection, so every cause skips the transaction, and leaves its number unused.
func (a *authorizer) authorizeCapture(transaction *protocol.Transaction) error {
	capture, slotNonce := a.capture, uint64(0)
	capture.Capture = &capture.payload.Capture // validateContent has decoded it.
	if index, isFound := a.accounts.FindAccount(&transaction.Sender); isFound {
		slotNonce = a.accounts.GetRecord(index).HighestNonce
	}
	capture.open = readSlot(a.accounts, capture.Authorization.Slot, transaction.Sender, &capture.decoder, &capture.stored)
	switch open := &capture.open; {
	case transaction.Nonce <= slotNonce:
		return ErrNonceUsed
	case transaction.ValidUntil < a.blockTime:
		return ErrExpired
	case transaction.ValidUntil > a.blockTime.Add(protocol.MaxValidity):
		return ErrValidityTooLong
	case open.Authorization == nil || transaction.Nonce != slotNonce+1:
		return ErrEarlyCapture
	case open.id != capture.Authorization || open.CaptureKey != transaction.Key:
		return ErrWrongKey
	}
	if len(capture.Legs) == 0 {
		return nil
	}
	if a.parent.Registry.Parameters.Fee > transaction.MaxFee {
		return ErrFeeAboveLimit
	}
	if err := a.checkTerms(capture); err != nil {
		return err
	}
	return a.checkPayer(capture)
}

func (a *authorizer) checkTerms(capture *checkedCapture) error {
	switch open, preimage := &capture.open, capture.Preimage; {
	case a.blockTime < open.StartsAt || a.blockTime > open.ExpiresAt:
		return errCaptureTime
	case capture.SumLegs() > open.ComputeRemaining(a.blockTime):
		return errCaptureAmount
	case (preimage == nil) != open.HashLock.IsZero(), preimage != nil && sha256.Sum256(preimage[:]) != open.HashLock:
		return errCapturePreimage
	}
	for index := range capture.Legs {
		switch leg := &capture.Legs[index]; {
		case !capture.open.PermitsPayee(leg.Recipient):
			return errCapturePayee
		case leg.Amount <= a.parent.Registry.Parameters.Fee:
			return errCaptureFee
		// The parent's backlog suffices, because one block adds at most MaxBlockCaptureLegs to it.
		case a.parent.Channels[leg.Recipient.Shard].CountBacklog() >= protocol.MaxChannelBacklog:
			return errCaptureChannel
		}
	}
	return nil
}

func (a *authorizer) checkPayer(capture *checkedCapture) error {
	open := &capture.open
	capture.payerIndex, _ = a.accounts.FindAccount(&open.Payer) // It has created the authorization.
	extended := a.accounts.ReadExtension(capture.payerIndex)
	payer, hasSigner := protocol.Account{Address: open.Payer, Key: extended.Key, Controls: extended.Controls}, open.HasSigner()
	switch {
	case payer.Controls != nil && payer.Controls.IsFrozen:
		return ErrFrozen
	case hasSigner && !payer.HasKey(open.SignerKey):
		return errCaptureSigner
	case hasSigner && payer.Controls.HasQuorum() && capture.SumLegs() > payer.Controls.ComputeAllowance(a.blockTime):
		return errCaptureLimit
	case !open.IsReserved && capture.SumLegs() > a.accounts.GetRecord(capture.payerIndex).Balance:
		return errCaptureBalance
	}
	return nil
}

// executeCapture executes the transaction for which authorizeCapture has returned capture. A hold first returns the amount to the
// payer's balance, so that each leg has the receipts of an ordinary transfer.
func (e *execution) executeCapture(transaction *protocol.Transaction, capture *checkedCapture) {
	open, amount, blockTime := &capture.open, capture.SumLegs(), e.version.Header.Time
	e.captureLegCount += max(1, len(capture.Legs))
	e.accounts.ModifyRecord(open.slotIndex).HighestNonce = transaction.Nonce
	receipt := e.receipts.appendReceipt(open.slotIndex, protocol.ReceiptDebit)
	describeDebit(receipt, transaction, transaction.Nonce, 0)
	receipt.Reference = transaction.ComputeCaptureDigest()

	heldAmount, number := open.GetHeldAmount(), transaction.Nonce-open.id.GetNonce(0)
	open.RecordCapture(blockTime, amount)
	isClosing := capture.IsFinal || number == protocol.MaxCaptures || (!open.HasPeriod() && open.Captured == open.Amount)
	reserve := e.modifyReserve(protocol.ComputeReserveAddress(open.Payer))
	if isClosing {
		receipt = e.unreserveAmount(open, *reserve, heldAmount, protocol.KindRelease)
	} else if open.IsReserved {
		receipt = e.unreserveAmount(open, *reserve, amount, protocol.KindCapture)
	}
	if capture.Preimage != nil { // Only a hold has one.
		receipt.Reference = []byte(capture.Preimage.String())
	}
	for index := range capture.Legs {
		e.payLeg(capture, &capture.Legs[index], open.id.ComputeLegID(number, index), reserve.AddLeg())
	}
	if amount > 0 && open.HasSigner() && e.accounts.ReadExtension(capture.payerIndex).Controls.HasQuorum() {
		e.accounts.ModifyControls(capture.payerIndex).RecordSpending(blockTime, amount)
	}
	if isClosing {
		e.freeSlot(open, reserve)
	} else {
		e.storeAuthorization(open.slotIndex, open.Authorization)
	}
}

func (e *execution) payLeg(capture *checkedCapture, leg *protocol.CaptureLeg, id protocol.Hash, nonce uint64) {
	fee := e.parent.Registry.Parameters.Fee
	entry := protocol.OutboxEntry{
		TransactionID: id, Sender: capture.open.Payer, Recipient: leg.Recipient, Nonce: nonce, Amount: leg.Amount - fee,
		Reference: leg.Reference,
	}
	e.accounts.ModifyRecord(capture.payerIndex).Balance -= leg.Amount
	e.fees += fee
	debit := e.receipts.appendReceipt(capture.payerIndex, protocol.ReceiptDebit)
	debit.TransactionID, debit.Counterparty, debit.Reference = id, leg.Recipient, leg.Reference
	debit.Nonce, debit.Amount, debit.Fee = nonce, entry.Amount, fee
	if leg.Recipient.Shard == e.accounts.Shard {
		e.creditTransfer(&entry)
		return
	}
	channel := &e.version.Channels[leg.Recipient.Shard]
	debit.OutboxIndex = channel.Outbox.Size
	channel.Outbox.Size++
	channel.SentAmount += entry.Amount
	e.outbox.appendEntry(entry)
}
