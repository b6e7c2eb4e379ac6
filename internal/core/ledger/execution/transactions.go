package execution

import (
	"slices"

	"github.com/nalora/nalora/internal/core/ledger/prefetch"
	"github.com/nalora/nalora/internal/core/ledger/recentkeys"
	"github.com/nalora/nalora/internal/core/ledger/recordstore"
	"github.com/nalora/nalora/protocol"
)

// VerifiesSignatures reports whether transactions of kind count against protocol.MaxBlockStakingOperations.
func VerifiesSignatures(kind protocol.TransactionKind) bool {
	return kind.IsStaking() || kind == protocol.KindOrder
}

// exceedsBlockLimit reports whether transaction needs a kind of work of which the block has done its maximum.
func (e *execution) exceedsBlockLimit(senderIndex uint32, transaction *protocol.Transaction) bool {
	if transaction.Kind == protocol.KindCapture {
		return e.captureLegCount >= protocol.MaxBlockCaptureLegs
	}
	return (e.stakingCount == protocol.MaxBlockStakingOperations && VerifiesSignatures(transaction.Kind)) ||
		(e.frozen.slotCount >= protocol.MaxBlockFrozenSlots && transaction.Kind == protocol.KindResolution) ||
		(e.voidedRangeCount >= protocol.MaxBlockVoidedRanges && transaction.PaymentKey.IsZero() &&
			e.accounts.ReadExtension(senderIndex).UnusedNonces.IsVoidedBy(transaction.Nonce))
}

func (e *execution) executeTransactions(candidates []*protocol.Transaction) {
	for round := range slices.Chunk(candidates, e.accounts.GetRoundLength()) {
		e.extendRound(len(round))
		e.executeRound(round, len(candidates))
	}
}

// executeRound executes some of the block's candidateCount transactions.
func (e *execution) executeRound(candidates []*protocol.Transaction, candidateCount int) {
	body := &e.result.Block.Body
	checker := authorizer{
		accounts: e.accounts, recentKeys: e.recentKeys, parent: e.parent, blockTime: e.version.Header.Time, rules: e.rules,
	}
	e.loadSenders(candidates)
	// A skipped transaction pays no fee, so it must not cost the read of its recipient.
	e.accounts.LoadAccounts(len(candidates), func(position int) *protocol.Address { return &candidates[position].Recipient },
		func(position int) bool {
			_, err := checker.authorizeTransaction(candidates[position])
			return err == nil
		})
	hasVerifiedOrders := false
	for position, transaction := range candidates {
		if position%prefetch.BatchSize == 0 {
			e.prefetchTransactions(candidates, position)
		}
		if position%authorizationBatchSize == 0 {
			batch := candidates[position:min(position+authorizationBatchSize, len(candidates))]
			e.prefetchAuthorizations(batch, e.lookahead.parties[2*position:])
		}
		e.applyHints(transaction, position)
		if transaction.Kind == protocol.KindOrder && !hasVerifiedOrders {
			e.verifyOrders(candidates[position:], &checker)
			hasVerifiedOrders = true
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
			body.Transactions = make([]*protocol.Transaction, 0, candidateCount)
		}
		body.Transactions = append(body.Transactions, transaction)
		e.transactionIDs = append(e.transactionIDs, transaction.ID[:]...)
		if transaction.Kind == protocol.KindCapture {
			e.executeCapture(transaction, checker.capture)
		} else {
			e.executeTransaction(senderIndex, transaction)
		}
	}
}

// consumeIdentity uses the payment key of transaction, or without one its nonce, and returns the nonce of its receipts.
func (e *execution) consumeIdentity(senderIndex uint32, transaction *protocol.Transaction) (nonce uint64) {
	if !transaction.PaymentKey.IsZero() {
		e.recentKeys.AddKey(recentkeys.Key{PaymentKey: transaction.PaymentKey, AccountIndex: senderIndex})
		keys := &e.accounts.ModifyRecord(senderIndex).PaymentKeys
		keys.Count++ // The receiptLog computes the hash.
		return protocol.KeyedNonceBase + keys.Count
	}
	if voided := e.accounts.UseNonce(senderIndex, transaction.Nonce); len(voided) > 0 {
		e.receipts.appendReceipt(senderIndex, protocol.ReceiptVoid).Voided = voided
		e.voidedRangeCount += len(voided)
	}
	return transaction.Nonce
}

func (e *execution) executeTransaction(senderIndex uint32, transaction *protocol.Transaction) {
	sender := e.accounts.ModifyRecord(senderIndex)
	fee := computeFee(e.parent, sender, transaction)
	nonce := e.consumeIdentity(senderIndex, transaction)
	sender.Balance -= fee
	e.fees += fee
	if VerifiesSignatures(transaction.Kind) && sender.Balance >= transaction.GetDebitAmount() {
		e.stakingCount++
	}

	receipt := e.receipts.appendReceipt(senderIndex, protocol.ReceiptDebit)
	describeDebit(receipt, transaction, nonce, fee)
	if sender.Has(recordstore.HasExtension) && e.accounts.ReadExtension(senderIndex).Controls.HasQuorum() {
		receipt.Reason = e.applyLimited(senderIndex, transaction, receipt)
	} else {
		receipt.Reason = e.applyOperation(senderIndex, transaction, receipt)
	}
	if receipt.Reason != protocol.ReasonNone {
		receipt.Kind = protocol.ReceiptRejected
		return
	}
	if e.completeDebit(sender, transaction, nonce); len(e.effects) > 0 {
		e.applyEffects()
	}
}

func describeDebit(debit *protocol.Receipt, transaction *protocol.Transaction, nonce, fee uint64) {
	debit.Operation = transaction.Kind
	debit.TransactionID = transaction.ID
	debit.Counterparty = transaction.Recipient
	debit.Nonce, debit.Amount, debit.Fee = nonce, transaction.GetDebitAmount(), fee
	debit.PaymentKey = transaction.PaymentKey
	if transaction.Kind.HasReference() {
		debit.Reference = transaction.Payload
	} else if transaction.Kind == protocol.KindAuthorize {
		if debit.Reference = protocol.ReadTermsReference(transaction.Payload); !transaction.PaymentKey.IsZero() {
			debit.ImportedNonce = protocol.ComputeTermsDigest(transaction.Payload)
		}
	}
}

// completeDebit follows the receipt of a successful transaction. It takes the amount, and credits a recipient on this shard.
func (e *execution) completeDebit(sender *recordstore.Record, transaction *protocol.Transaction, nonce uint64) {
	sender.Balance -= transaction.GetDebitAmount()
	if transaction.Kind == protocol.KindTransfer && transaction.Recipient.Shard == e.accounts.Shard {
		// Reading a temporary OutboxEntry would stall on the forwarding of its unaligned stores, behind all pending cache misses.
		credit := e.creditAccount(&transaction.Recipient, protocol.ReceiptCredit, transaction.Amount)
		describeCredit(credit, &transaction.ID, &transaction.Sender, nonce, transaction.Payload)
	}
}

// applyOperation checks the funds, performs the part of transaction that depends on its kind, and completes debit. It
// appends no receipt.
func (e *execution) applyOperation(
	senderIndex uint32, transaction *protocol.Transaction, debit *protocol.Receipt,
) protocol.RejectionReason {
	if e.accounts.GetRecord(senderIndex).Balance < debit.Amount {
		return protocol.ReasonInsufficientFunds
	}
	switch transaction.Kind {
	case protocol.KindTransfer:
		if transaction.Recipient.Shard != e.accounts.Shard {
			return e.appendOutboxEntry(transaction, debit)
		}
	case protocol.KindCancel:
		debit.Kind = protocol.ReceiptCancelled
	case protocol.KindImport:
		debit.Kind, debit.Amount, debit.ImportedNonce = protocol.ReceiptImported, transaction.Amount, transaction.Nonce
	case protocol.KindSetAccountKeys, protocol.KindSetQuorum:
		e.setKeys(senderIndex, &transaction.TransactionContent)
	case protocol.KindResolution, protocol.KindRedeem:
		return e.applyResolution(senderIndex, transaction, debit)
	case protocol.KindAuthorize:
		return e.applyAuthorize(transaction, debit)
	case protocol.KindRelease:
		return e.applyRelease(transaction)
	case protocol.KindOrder:
		return e.applyOrder(transaction)
	default:
		if reason, isTestKind := e.applyTestKind(transaction, debit); isTestKind {
			return reason
		}
		return e.staking.ApplyTransaction(&transaction.TransactionContent)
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
	describeCredit(receipt, &entry.TransactionID, &entry.Sender, entry.Nonce, entry.Reference)
	describeTestEntry(entry, receipt)
	return receipt
}

func describeCredit(credit *protocol.Receipt, transactionID *protocol.Hash, sender *protocol.Address, nonce uint64, reference []byte) {
	credit.TransactionID = *transactionID
	credit.Counterparty = *sender
	credit.Nonce, credit.Reference = nonce, reference
}
