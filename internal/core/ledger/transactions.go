package ledger

import (
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// exceedsBlockLimit reports whether transaction needs a kind of work of which the block has done its maximum.
func (e *execution) exceedsBlockLimit(senderIndex uint32, transaction *protocol.Transaction) bool {
	return (e.stakingCount == protocol.MaxBlockStakingOperations && transaction.Kind.IsStaking()) ||
		(e.voidedRangeCount >= protocol.MaxBlockVoidedRanges && transaction.PaymentKey.IsZero() &&
			e.accounts.readExtension(senderIndex).unusedNonces.isVoidedBy(transaction.Nonce))
}

func (e *execution) executeTransactions(candidates []*protocol.Transaction) {
	body := &e.result.Block.Body
	checker := authorizer{
		accounts: e.accounts, recentKeys: e.recentKeys, parent: e.parent, blockTime: e.version.Header.Time, isVersion1: body.IsVersion1,
	}
	for position, transaction := range candidates {
		if position%prefetchCount == 0 {
			e.prefetchTransactions(candidates, position)
		}
		senderIndex, err := checker.authorizeTransaction(transaction)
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
		e.transactionIDs = append(e.transactionIDs, transaction.ID[:]...)
		e.executeTransaction(senderIndex, transaction)
	}
}

// consumeIdentity uses the payment key of transaction, or without one its nonce, and returns the nonce of its receipts.
func (e *execution) consumeIdentity(senderIndex uint32, transaction *protocol.Transaction) (nonce uint64) {
	if !transaction.PaymentKey.IsZero() {
		e.recentKeys.addKey(recentKey{transaction.PaymentKey, senderIndex})
		keys := &e.accounts.modifyRecord(senderIndex).paymentKeys
		keys.Count++ // The receiptLog computes the hash.
		return protocol.KeyedNonceBase + keys.Count
	}
	if voided := e.accounts.useNonce(senderIndex, transaction.Nonce); len(voided) > 0 {
		e.receipts.appendReceipt(senderIndex, protocol.ReceiptVoid).Voided = voided
		e.voidedRangeCount += len(voided)
	}
	return transaction.Nonce
}

func (e *execution) executeTransaction(senderIndex uint32, transaction *protocol.Transaction) {
	sender := e.accounts.modifyRecord(senderIndex)
	fee, amount := computeFee(e.parent, sender, transaction), transaction.GetDebitAmount()
	nonce := e.consumeIdentity(senderIndex, transaction)
	sender.balance -= fee
	e.fees += fee

	receipt := e.receipts.appendReceipt(senderIndex, protocol.ReceiptDebit)
	receipt.Operation = transaction.Kind
	receipt.TransactionID = transaction.ID
	receipt.Counterparty = transaction.Recipient
	receipt.Nonce, receipt.Amount, receipt.Fee = nonce, amount, fee
	receipt.PaymentKey = transaction.PaymentKey
	if transaction.Kind.HasReference() {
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
		entry := newOutboxEntry(transaction, nonce)
		e.creditTransfer(&entry)
	}
}

// applyOperation performs the part of transaction that depends on its kind, and completes debit. It appends no receipt.
func (e *execution) applyOperation(
	senderIndex uint32, transaction *protocol.Transaction, debit *protocol.Receipt,
) protocol.RejectionReason {
	switch transaction.Kind {
	case protocol.KindTransfer:
		if transaction.Recipient.Shard != e.accounts.shard {
			return e.appendOutboxEntry(transaction, debit)
		}
	case protocol.KindCancel:
		debit.Kind = protocol.ReceiptCancelled
	case protocol.KindImport:
		debit.Kind, debit.Amount, debit.ImportedNonce = protocol.ReceiptImported, transaction.Amount, transaction.Nonce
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

func newOutboxEntry(transaction *protocol.Transaction, nonce uint64) protocol.OutboxEntry {
	return protocol.OutboxEntry{
		TransactionID: transaction.ID, Sender: transaction.Sender, Recipient: transaction.Recipient,
		Nonce: nonce, Amount: transaction.Amount, Reference: transaction.Payload,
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
