package execution

import (
	"fmt"

	"github.com/nalora/nalora/internal/core/ledger/accounts"
	"github.com/nalora/nalora/internal/core/ledger/recentkeys"
	"github.com/nalora/nalora/internal/core/ledger/recordstore"
	"github.com/nalora/nalora/protocol"
)

// Authorizer decides which transactions one block skips.
type Authorizer struct {
	Accounts   *accounts.Table
	RecentKeys *recentkeys.Index
	Parent     *Version
	BlockTime  protocol.Timestamp
	Rules      *protocol.Rules
}

// AuthorizeTransaction returns the sender's index, or the reason to skip transaction. It formats no
// message for the reasons that a flood of retries causes. Of several reasons it returns a permanent one,
// and that of checkReplay before ErrExpired, because the transaction may then have a receipt.
func (a *Authorizer) AuthorizeTransaction(transaction *protocol.Transaction) (uint32, error) {
	if err := a.validateContent(&transaction.TransactionContent); err != nil {
		return 0, err
	}
	if transaction.Sender.Shard != a.Accounts.Shard {
		return 0, ErrWrongShard
	}
	index, isFound := a.Accounts.FindAccount(&transaction.Sender)
	if !isFound {
		index = recordstore.ListHeadIndex // Its record has no used nonce or key.
	}
	if err := a.checkReplay(index, transaction); err != nil {
		return 0, err
	}
	sender, extended := a.Accounts.GetRecord(index), a.Accounts.ReadExtension(index)
	isKeyed, fee := !transaction.PaymentKey.IsZero(), computeFee(a.Parent, sender, transaction)
	switch {
	case transaction.ValidUntil < a.BlockTime:
		return 0, ErrExpired
	case transaction.ValidUntil > a.BlockTime.Add(protocol.MaxValidity):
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
		return index, checkControls(extended.Controls, transaction, fee, a.BlockTime)
	}
	return index, nil
}

func (a *Authorizer) validateContent(content *protocol.TransactionContent) error {
	if !a.Rules.AcceptsFeeLimits {
		if content.HasMaxFee {
			return fmt.Errorf("%w: a block of version 1 takes no transaction of version 2", ErrUnsupportedVersion)
		}
		// Version 1 reserves no nonces for payment keys.
		content = new(*content)
		content.Nonce = min(content.Nonce, protocol.KeyedNonceBase)
	}
	return content.Validate(a.Parent.Header.Network, len(a.Parent.Channels))
}

// checkReplay returns an error unless the payment key of transaction, or without one its nonce, is known to be unused.
func (a *Authorizer) checkReplay(senderIndex uint32, transaction *protocol.Transaction) error {
	sender := a.Accounts.GetRecord(senderIndex)
	switch keyCount := sender.PaymentKeys.Count; {
	case transaction.PaymentKey.IsZero():
		if transaction.Nonce <= sender.HighestNonce && !a.Accounts.ReadExtension(senderIndex).UnusedNonces.Contains(transaction.Nonce) {
			return ErrNonceUsed
		}
	case a.RecentKeys.ContainsKey(&recentkeys.Key{PaymentKey: transaction.PaymentKey, AccountIndex: senderIndex}):
		return ErrKeyUsed
	case transaction.KeyPoint < keyCount-a.RecentKeys.CountKeys(senderIndex):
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
