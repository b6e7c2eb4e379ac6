package ledger

import (
	"fmt"

	"github.com/nalora/nalora/protocol"
)

// CheckTransaction returns the reason for which a block on Head with blockTime would skip transaction
// if it came first, or nil if it would execute. It does not verify the signature.
//
// After a block has consumed a batch without executing one of its transactions, the same call with that
// block's time gives the reason that still holds. Nil then means that the block had reached a limit, or
// that a later transaction removed the cause, and that the transaction should be sent again.
func (s *State) CheckTransaction(transaction *protocol.Transaction, blockTime protocol.Timestamp) error {
	checker := authorizer{accounts: s.accounts, recentKeys: s.recentKeys, parent: s.Head(), blockTime: blockTime}
	_, err := checker.authorizeTransaction(transaction)
	return err
}

// authorizer decides which transactions one block skips.
type authorizer struct {
	accounts   *accountTable
	recentKeys *recentKeys
	parent     *Version
	blockTime  protocol.Timestamp
	isVersion1 bool
}

// authorizeTransaction returns the sender's index, or the reason to skip transaction. It formats no
// message for the reasons that a flood of retries causes. Of several reasons it returns a permanent one,
// and that of checkReplay before ErrExpired, because the transaction may then have a receipt.
func (a *authorizer) authorizeTransaction(transaction *protocol.Transaction) (uint32, error) {
	if err := a.validateContent(&transaction.TransactionContent); err != nil {
		return 0, err
	}
	if transaction.Sender.Shard != a.accounts.shard {
		return 0, ErrWrongShard
	}
	index, isFound := a.accounts.findAccount(&transaction.Sender)
	if !isFound {
		index = listHeadIndex // Its record has no used nonce or key.
	}
	if err := a.checkReplay(index, transaction); err != nil {
		return 0, err
	}
	sender, extended := a.accounts.getRecord(index), a.accounts.readExtension(index)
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
	case !isKeyed && transaction.Nonce > sender.highestNonce && transaction.Nonce-sender.highestNonce > protocol.NonceWindow:
		return 0, ErrNonceTooHigh
	case isKeyed && transaction.KeyPoint > sender.paymentKeys.Count:
		return 0, ErrFuturePoint
	case transaction.HasMaxFee && fee > transaction.MaxFee:
		return 0, ErrFeeAboveLimit
	case sender.balance < fee:
		return 0, ErrCannotPayFee
	case extended.controls != nil:
		return index, checkControls(extended.controls, transaction, fee, a.blockTime)
	}
	return index, nil
}

func (a *authorizer) validateContent(content *protocol.TransactionContent) error {
	if a.isVersion1 {
		if content.HasMaxFee {
			return fmt.Errorf("%w: a block of version 1 takes no transaction of version 2", ErrUnsupportedVersion)
		}
		// Version 1 reserves no nonces for payment keys.
		content = new(*content)
		content.Nonce = min(content.Nonce, protocol.KeyedNonceBase)
	}
	return content.Validate(a.parent.Header.Network, len(a.parent.Channels))
}

// checkReplay returns an error unless the payment key of transaction, or without one its nonce, is known to be unused.
func (a *authorizer) checkReplay(senderIndex uint32, transaction *protocol.Transaction) error {
	sender := a.accounts.getRecord(senderIndex)
	switch keyCount := sender.paymentKeys.Count; {
	case transaction.PaymentKey.IsZero():
		if transaction.Nonce <= sender.highestNonce && !a.accounts.readExtension(senderIndex).unusedNonces.contains(transaction.Nonce) {
			return ErrNonceUsed
		}
	case a.recentKeys.containsKey(&recentKey{transaction.PaymentKey, senderIndex}):
		return ErrKeyUsed
	case transaction.KeyPoint < keyCount-a.recentKeys.countKeys(senderIndex):
		return ErrStalePoint
	}
	return nil
}

// computeFee returns what transaction pays in a block on parent. An import is free while sender has fewer keys than
// other entries, which covers all its earlier payments and bounds the free entries by the paid ones.
func computeFee(parent *Version, sender *record, transaction *protocol.Transaction) uint64 {
	if transaction.Kind == protocol.KindImport && 2*sender.paymentKeys.Count < sender.entryCount {
		return 0
	}
	return parent.Registry.Parameters.Fee
}

func isAuthorized(sender *extension, transaction *protocol.Transaction) bool {
	if sender == &emptyExtension {
		return transaction.HasFirstKey()
	}
	if transaction.Kind == protocol.KindSetAccountKeys && sender.recoveryKey != (protocol.PublicKey{}) {
		return transaction.Key == sender.recoveryKey
	}
	if sender.key == (protocol.PublicKey{}) {
		return transaction.HasFirstKey() && !sender.controls.HasQuorum()
	}
	return transaction.Key == sender.key
}
