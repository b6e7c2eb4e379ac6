package ledger

import (
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// CheckTransaction returns the reason for which a block on Head with blockTime would skip transaction
// if it came first, or nil if it would execute. It does not verify the signature.
//
// After a block has consumed a batch without executing one of its transactions, the same call with that
// block's time gives the reason that still holds. Nil then means that the block had reached a limit, or
// that a later transaction removed the cause, and that the transaction should be sent again.
func (s *State) CheckTransaction(transaction *protocol.Transaction, blockTime protocol.Timestamp) error {
	_, err := s.accounts.authorizeTransaction(s.Head(), transaction, blockTime)
	return err
}

// authorizeTransaction returns the sender's index, or the reason to skip transaction. It formats no
// message for the reasons that a flood of retries causes. Of several reasons it returns a permanent one,
// and ErrNonceUsed before ErrExpired, because a used nonce means that a receipt exists.
func (t *accountTable) authorizeTransaction(
	parent *Version, transaction *protocol.Transaction, blockTime protocol.Timestamp,
) (uint32, error) {
	if err := transaction.Validate(parent.Header.Network, len(parent.Channels)); err != nil {
		return 0, err
	}
	if transaction.Sender.Shard != t.shard {
		return 0, ErrWrongShard
	}
	index, isFound := t.findAccount(&transaction.Sender)
	if !isFound {
		index = listHeadIndex // Its record has no used nonce.
	}
	sender := t.getRecord(index)
	extended := t.readExtension(index)
	nonce := transaction.Nonce
	switch {
	case nonce <= sender.highestNonce && !extended.unusedNonces.contains(nonce):
		return 0, ErrNonceUsed
	case transaction.ValidUntil < blockTime:
		return 0, ErrExpired
	case transaction.ValidUntil > blockTime.Add(protocol.MaxValidity):
		return 0, ErrValidityTooLong
	case !isFound:
		return 0, ErrUnknownSender
	case !isAuthorized(extended, transaction):
		return 0, ErrWrongKey
	case nonce > sender.highestNonce && nonce-sender.highestNonce > protocol.NonceWindow:
		return 0, ErrNonceTooHigh
	case sender.balance < parent.Registry.Parameters.Fee:
		return 0, ErrCannotPayFee
	}
	return index, nil
}

func isAuthorized(sender *extension, transaction *protocol.Transaction) bool {
	if transaction.Kind == protocol.KindSetAccountKeys && sender.recoveryKey != (protocol.PublicKey{}) {
		return transaction.Key == sender.recoveryKey
	}
	if sender.key == (protocol.PublicKey{}) {
		return transaction.HasFirstKey()
	}
	return transaction.Key == sender.key
}

// exceedsBlockLimit reports whether transaction needs a kind of work of which the block has done its maximum.
func (e *execution) exceedsBlockLimit(senderIndex uint32, transaction *protocol.Transaction) bool {
	return (e.stakingCount == protocol.MaxBlockStakingOperations && transaction.Kind.IsStaking()) ||
		(e.voidedRangeCount >= protocol.MaxBlockVoidedRanges &&
			e.accounts.readExtension(senderIndex).unusedNonces.isVoidedBy(transaction.Nonce))
}

func (e *execution) executeTransactions(candidates []*protocol.Transaction) {
	body := &e.result.Block.Body
	for position, transaction := range candidates {
		if position%prefetchCount == 0 {
			e.accounts.prefetchTransactions(candidates[position:min(position+prefetchCount, len(candidates))])
		}
		senderIndex, err := e.accounts.authorizeTransaction(e.parent, transaction, e.version.Header.Time)
		if err == nil && e.exceedsBlockLimit(senderIndex, transaction) {
			err = ErrBlockLimit
		}
		if err != nil {
			e.result.Skipped = append(e.result.Skipped, Skip{transaction.ID, err})
			continue
		}
		if body.Transactions == nil {
			body.Transactions = make([]*protocol.Transaction, 0, len(candidates))
		}
		body.Transactions = append(body.Transactions, transaction)
		e.executeTransaction(senderIndex, transaction)
	}
}

func (e *execution) executeTransaction(senderIndex uint32, transaction *protocol.Transaction) {
	if voided := e.accounts.useNonce(senderIndex, transaction.Nonce); len(voided) > 0 {
		e.receipts.appendReceipt(senderIndex, protocol.ReceiptVoid).Voided = voided
		e.voidedRangeCount += len(voided)
	}
	fee, amount := e.parent.Registry.Parameters.Fee, transaction.GetDebitAmount()
	sender := e.accounts.modifyRecord(senderIndex)
	sender.balance -= fee
	e.fees += fee

	receipt := e.receipts.appendReceipt(senderIndex, protocol.ReceiptDebit)
	receipt.Operation = transaction.Kind
	receipt.TransactionID = transaction.ID
	receipt.Counterparty = transaction.Recipient
	receipt.Nonce, receipt.Amount, receipt.Fee = transaction.Nonce, amount, fee
	if transaction.Kind == protocol.KindTransfer {
		receipt.Reference = transaction.Payload
	}
	receipt.Reason = protocol.ReasonInsufficientFunds
	if sender.balance >= amount {
		receipt.Reason = e.applyOperation(senderIndex, transaction, receipt)
	}
	if receipt.Reason != protocol.ReasonNone {
		receipt.Kind = protocol.ReceiptRejected
		return
	}
	sender.balance -= amount
	if transaction.Kind == protocol.KindTransfer && transaction.Recipient.Shard == e.accounts.shard {
		entry := newOutboxEntry(transaction)
		e.creditTransfer(&entry)
	}
}

// applyOperation performs the part of transaction that can be rejected. It appends no receipt.
func (e *execution) applyOperation(
	senderIndex uint32, transaction *protocol.Transaction, debit *protocol.Receipt,
) protocol.RejectionReason {
	switch transaction.Kind {
	case protocol.KindTransfer:
		if transaction.Recipient.Shard != e.accounts.shard {
			return e.appendOutboxEntry(transaction, debit)
		}
	case protocol.KindSetAccountKeys:
		var keys protocol.AccountKeys
		_ = codec.Decode(transaction.Payload, &keys) // Validate has decoded the same bytes.
		extended := e.accounts.modifyExtension(senderIndex)
		extended.key, extended.recoveryKey = keys.Key, keys.RecoveryKey
	default:
		e.stakingCount++
		return e.staking.ApplyTransaction(&transaction.TransactionContent, e.version.Header.Time)
	}
	return protocol.ReasonNone
}

func newOutboxEntry(transaction *protocol.Transaction) protocol.OutboxEntry {
	return protocol.OutboxEntry{
		TransactionID: transaction.ID, Sender: transaction.Sender, Recipient: transaction.Recipient,
		Nonce: transaction.Nonce, Amount: transaction.Amount, Reference: transaction.Payload,
	}
}

// creditTransfer pays a debited transfer to its recipient, and returns the new receipt.
func (e *execution) creditTransfer(entry *protocol.OutboxEntry) *protocol.Receipt {
	receipt := e.creditAccount(&entry.Recipient, protocol.ReceiptCredit, entry.Amount)
	receipt.TransactionID = entry.TransactionID
	receipt.Counterparty = entry.Sender
	receipt.Nonce = entry.Nonce
	receipt.Reference = entry.Reference
	return receipt
}
