package execution

import (
	"slices"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// checkControls returns the reason to skip transaction, which an authorized key of an account with controls has signed.
func checkControls(controls *protocol.Controls, transaction *protocol.Transaction, fee uint64, blockTime protocol.Timestamp) error {
	switch kind := transaction.Kind; {
	case controls.IsFrozen:
		return ErrFrozen
	case !controls.HasQuorum():
		return nil
	case kind == protocol.KindSetAccountKeys, kind >= protocol.KindRegister && kind <= protocol.KindChangeValidatorKeys:
		// Whoever controls a validator's keys can have its whole bond forfeited, so no limit would bound the loss.
		return ErrQuorumRequired
	case fee > controls.ComputeAllowance(blockTime):
		return ErrDailyLimit
	}
	return nil
}

// applyLimited is applyOperation for a transaction that an operating key has signed. It counts the fee and the amount of
// debit against the daily limit.
func (e *execution) applyLimited(senderIndex uint32, transaction *protocol.Transaction, debit *protocol.Receipt) protocol.RejectionReason {
	controls, blockTime, amount := e.accounts.ModifyControls(senderIndex), e.version.Header.Time, debit.Amount
	if controls.RecordSpending(blockTime, debit.Fee); amount > controls.ComputeAllowance(blockTime) {
		return protocol.ReasonDailyLimit
	}
	reason := e.applyOperation(senderIndex, transaction, debit)
	if reason == protocol.ReasonNone {
		controls.RecordSpending(blockTime, amount)
	}
	return reason
}

// setKeys executes KindSetAccountKeys, which also removes a quorum, or KindSetQuorum. Both keep what the day has spent.
func (e *execution) setKeys(index uint32, content *protocol.TransactionContent) {
	extended := e.accounts.ModifyExtension(index)
	var settings protocol.QuorumSettings
	switch payload, _ := content.DecodePayload(); payload := payload.(type) { // Validate has decoded the same bytes.
	case *protocol.AccountKeys:
		extended.Key, extended.RecoveryKey = payload.Key, payload.RecoveryKey
	case *protocol.QuorumSettings:
		settings, extended.Key, extended.RecoveryKey = *payload, payload.OperatingKey, protocol.PublicKey{}
	}
	if extended.Controls != nil || content.Kind == protocol.KindSetQuorum {
		controls := e.accounts.ModifyControls(index)
		controls.Quorum, controls.DailyLimit = settings.Quorum, settings.DailyLimit
	}
}

// checkOrder verifies the approvals first, so that no other reason tells a stranger anything about the account.
func (e *execution) checkOrder(order *protocol.Order, transactionID protocol.Hash) protocol.RejectionReason {
	account := e.accounts.ReadAccountKeys(order.Account)
	var controls protocol.Controls
	if account.Controls != nil {
		controls = *account.Controls
	}
	// The key of a frozen account is presumed stolen. Only a quorum or a recovery key can replace it.
	canReplaceKeys := controls.HasQuorum() || account.RecoveryKey != protocol.PublicKey{}
	switch {
	case !e.isApproved(order, transactionID, &account):
		return protocol.ReasonNotApproved
	case order.Nonce != controls.OrderCount+1:
		return protocol.ReasonOrderNonce
	case order.ValidUntil < e.version.Header.Time:
		return protocol.ReasonOrderExpired
	case controls.IsFrozen && (!order.AffectsOnlyKeys() || !canReplaceKeys):
		return protocol.ReasonFrozen
	}
	return protocol.ReasonNone
}

// applyOrder executes the payload of KindOrder as a transaction of its account that pays no fee. Unless it returns
// protocol.ReasonNone it changes nothing: an account that does not exist has no quorum, and its orders cannot fail after checkOrder.
func (e *execution) applyOrder(submission *protocol.Transaction) protocol.RejectionReason {
	var order protocol.Order
	_ = codec.Decode(submission.Payload, &order) // Validate has decoded the same bytes.
	if reason := e.checkOrder(&order, submission.ID); reason != protocol.ReasonNone {
		return reason
	}
	index := e.accounts.FindOrCreateAccount(&order.Account)
	transaction := &protocol.Transaction{TransactionContent: order.BuildContent(), ID: protocol.HashValue(&order)}
	debit := protocol.Receipt{Kind: protocol.ReceiptDebit}
	describeDebit(&debit, transaction, protocol.OrderNonceBase+order.Nonce, 0)
	if reason := e.applyOperation(index, transaction, &debit); reason != protocol.ReasonNone {
		return reason
	}
	e.accounts.ModifyControls(index).OrderCount = order.Nonce
	e.effects = slices.Insert(e.effects, 0, effect(&orderDebit{index, transaction, debit})) // Before those of its operation.
	return protocol.ReasonNone
}

// applyResolution executes KindResolution or KindRedeem, and completes debit.
func (e *execution) applyResolution(
	senderIndex uint32, transaction *protocol.Transaction, debit *protocol.Receipt,
) protocol.RejectionReason {
	var resolution protocol.Resolution
	_ = codec.Decode(transaction.Payload, &resolution) // Validate has decoded the same bytes.
	action := resolution.Action
	if action != nil {
		if reason := e.checkAction(action); reason != protocol.ReasonNone {
			return reason
		}
	}
	registry := e.staking.GetRegistry()
	recordsReference := e.rules.ChecksResolutions && action != nil && action.ChangesSupply()
	switch parameters := resolution.Parameters; {
	// The repeat of an executed resolution is rejected for its nonce.
	case !e.rules.ChecksResolutions || !registry.UnionNonces.CanUse(resolution.Nonce):
	case recordsReference && e.isReferenceUsed(action):
		return protocol.ReasonReferenceUsed
	// The correction of a fee costs that fee, so somebody must be able to pay it.
	case parameters != nil && parameters.Fee > max(registry.Parameters.Fee, e.accounts.GetRecord(senderIndex).Balance-debit.Amount):
		return protocol.ReasonUnpayableFee
	}
	reason := e.staking.ApplyResolution(&resolution, e.version.Header.Time)
	if reason == protocol.ReasonNone && recordsReference {
		e.accounts.ModifyControls(e.accounts.FindOrCreateAccount(new(action.ComputeRecordAddress()))).OrderCount = 1
	}
	switch {
	case reason != protocol.ReasonNone || action == nil:
	case action.Kind == protocol.ActionRedeem:
		debit.Counterparty, debit.Reference = *e.getUnionAccount(), []byte(action.Reference)
	default:
		e.effects = append(e.effects, &resolvedAction{action, resolution.Nonce, transaction.ID})
	}
	return reason
}

// isReferenceUsed reads the order count of the action's record, which only applyResolution can raise. The account's
// existence would not do, because any transfer creates it.
func (e *execution) isReferenceUsed(action *protocol.AccountAction) bool {
	controls := e.accounts.ReadAccountKeys(action.ComputeRecordAddress()).Controls
	return controls != nil && controls.OrderCount > 0
}

func (e *execution) checkAction(action *protocol.AccountAction) protocol.RejectionReason {
	switch registry := e.staking.GetRegistry(); {
	case !action.ChangesSupply() && !e.genesis.CanFreeze:
		return protocol.ReasonFreezingDisabled
	case action.Kind == protocol.ActionRedeem && action.Amount > protocol.MaxAmount-registry.Redeemed,
		action.Kind == protocol.ActionIssue &&
			registry.Issued+action.Amount > min(protocol.MaxAmount, registry.Redeemed+e.genesis.ComputeIssueLimit()):
		return protocol.ReasonSupplyLimit
	}
	return protocol.ReasonNone
}
