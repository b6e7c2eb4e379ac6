package execution

import (
	"fmt"

	"github.com/nalora/nalora/internal/core/ledger/accounts"
	"github.com/nalora/nalora/internal/core/ledger/recentkeys"
	"github.com/nalora/nalora/internal/core/ledger/recordstore"
	"github.com/nalora/nalora/protocol"
)

// authorizer decides which transactions one block skips.
type authorizer struct {
	accounts   *accounts.Table
	recentKeys *recentkeys.Index
	parent     *Version
	blockTime  protocol.Timestamp
	rules      *protocol.Rules
	capture    *checkedCapture // Of the last KindCapture. Each one reuses its memory.
}

// authorizeTransaction returns the sender's index, or the reason to skip transaction. It formats no
// message for the reasons that a flood of retries causes. Of several reasons it returns a permanent one,
// and that of checkReplay before ErrExpired, because the transaction may then have a receipt.
func (a *authorizer) authorizeTransaction(transaction *protocol.Transaction) (uint32, error) {
	if err := a.validateContent(&transaction.TransactionContent); err != nil {
		return 0, err
	}
	if transaction.Sender.Shard != a.accounts.Shard {
		return 0, ErrWrongShard
	}
	if transaction.Kind == protocol.KindCapture {
		return recordstore.ListHeadIndex, a.authorizeCapture(transaction)
	}
	index, isFound := a.accounts.FindAccount(&transaction.Sender)
	if !isFound {
		index = recordstore.ListHeadIndex // Its record has no used nonce or key.
	}
	if err := a.checkReplay(index, transaction); err != nil {
		return 0, err
	}
	sender, extended := a.accounts.GetRecord(index), a.accounts.ReadExtension(index)
	isKeyed, fee := !transaction.PaymentKey.IsZero(), computeFee(a.parent, sender, transaction)
	switch {
	case transaction.ValidUntil < a.blockTime:
		return 0, ErrExpired
	case transaction.ValidUntil > a.blockTime.Add(protocol.MaxValidity):
		return 0, ErrValidityTooLong
	case !isFound:
		return 0, ErrUnknownSender
	case !isAuthorized(extended, transaction):
		return 0, ErrWrongKey
	case !isKeyed && transaction.Nonce > sender.HighestNonce && transaction.Nonce-sender.HighestNonce > protocol.NonceWindow:
		return 0, ErrNonceTooHigh
	case isKeyed && transaction.KeyPoint > sender.PaymentKeys.Count:
		return 0, ErrFuturePoint
	case transaction.HasMaxFee && fee > transaction.MaxFee:
		return 0, ErrFeeAboveLimit
	case sender.Balance < fee:
		return 0, ErrCannotPayFee
	case extended.Controls != nil:
		return index, checkControls(extended.Controls, transaction, fee, a.blockTime)
	}
	return index, nil
}

func (a *authorizer) validateContent(content *protocol.TransactionContent) error {
	if !a.rules.AcceptsAuthorizations && content.UsesAuthorizations() {
		return fmt.Errorf("%w: authorizations need version 5", ErrUnsupportedVersion)
	}
	if !a.rules.AcceptsFeeLimits {
		if content.HasMaxFee {
			return fmt.Errorf("%w: a block of version 1 takes no transaction of version 2", ErrUnsupportedVersion)
		}
		// Version 1 reserves no nonces for payment keys.
		content = new(*content)
		content.Nonce = min(content.Nonce, protocol.KeyedNonceBase)
	}
	if err := checkTestKind(a.rules, content.Kind); err != nil {
		return err
	}
	if content.Kind != protocol.KindAuthorize && content.Kind != protocol.KindCapture {
		return content.Validate(a.parent.Header.Network, len(a.parent.Channels))
	}
	if a.capture == nil {
		a.capture = new(checkedCapture)
	}
	return content.ValidateInto(&a.capture.payload, a.parent.Header.Network, len(a.parent.Channels))
}

// checkReplay returns an error unless the payment key of transaction, or without one its nonce, is known to be unused.
func (a *authorizer) checkReplay(senderIndex uint32, transaction *protocol.Transaction) error {
	sender := a.accounts.GetRecord(senderIndex)
	switch keyCount := sender.PaymentKeys.Count; {
	case transaction.PaymentKey.IsZero():
		if transaction.Nonce <= sender.HighestNonce && !a.accounts.ReadExtension(senderIndex).UnusedNonces.Contains(transaction.Nonce) {
			return ErrNonceUsed
		}
	case a.recentKeys.ContainsKey(&recentkeys.Key{PaymentKey: transaction.PaymentKey, AccountIndex: senderIndex}):
		return ErrKeyUsed
	case transaction.KeyPoint < keyCount-a.recentKeys.CountKeys(senderIndex):
		return ErrStalePoint
	}
	return nil
}

// computeFee returns what transaction pays in a block on parent. An import is free while sender has fewer keys than
// other entries, which covers all its earlier payments and bounds the free entries by the paid ones.
func computeFee(parent *Version, sender *recordstore.Record, transaction *protocol.Transaction) uint64 {
	if transaction.Kind == protocol.KindImport && 2*sender.PaymentKeys.Count < sender.EntryCount {
		return 0
	}
	return parent.Registry.Parameters.Fee
}

func isAuthorized(sender *recordstore.Extension, transaction *protocol.Transaction) bool {
	if sender == &recordstore.EmptyExtension {
		return transaction.HasFirstKey()
	}
	if transaction.Kind == protocol.KindSetAccountKeys && sender.RecoveryKey != (protocol.PublicKey{}) {
		return transaction.Key == sender.RecoveryKey
	}
	if sender.Key == (protocol.PublicKey{}) {
		return transaction.HasFirstKey() && !sender.Controls.HasQuorum()
	}
	return transaction.Key == sender.Key
}
