package execution

import "github.com/nalora/nalora/protocol"

// effect is a change that a successful transaction makes to another account than its sender's, apart from the credit of a transfer.
// Effects take place in order after the sender's receipt, and cannot fail.
type effect interface{ applyEffect(e *execution) }

// orderDebit completes the transaction of an order, for the account at accountIndex.
type orderDebit struct {
	accountIndex uint32
	transaction  *protocol.Transaction
	debit        protocol.Receipt
}

func (d *orderDebit) applyEffect(e *execution) {
	receipt := e.receipts.appendReceipt(d.accountIndex, d.debit.Kind)
	d.debit.Account, d.debit.Sequence, d.debit.Time = receipt.Account, receipt.Sequence, receipt.Time
	*receipt = d.debit
	e.completeDebit(e.accounts.ModifyRecord(d.accountIndex), d.transaction, d.debit.Nonce)
}

// resolvedAction issues, freezes or unfreezes. It creates the account if need be, so that a freeze also holds later credits.
type resolvedAction struct {
	*protocol.AccountAction
	resolutionNonce uint64
	transactionID   protocol.Hash
}

func (a *resolvedAction) applyEffect(e *execution) {
	kind := protocol.ReceiptIssued
	if a.Kind != protocol.ActionIssue {
		isFrozen := a.Kind == protocol.ActionFreeze
		e.accounts.ModifyControls(e.accounts.FindOrCreateAccount(&a.Account)).IsFrozen = isFrozen
		e.recordFreeze(a.Account)
		if kind = protocol.ReceiptUnfrozen; isFrozen {
			kind = protocol.ReceiptFrozen
		}
	}
	receipt := e.creditAccount(&a.Account, kind, a.Amount)
	receipt.Operation, receipt.TransactionID, receipt.Counterparty = protocol.KindResolution, a.transactionID, *e.getUnionAccount()
	if receipt.Nonce = a.resolutionNonce; a.Reference != "" {
		receipt.Reference = []byte(a.Reference)
	}
}

// applyEffects empties the list of effects.
func (e *execution) applyEffects() {
	for _, pending := range e.effects {
		pending.applyEffect(e)
	}
	clear(e.effects)
	e.effects = e.effects[:0]
}
