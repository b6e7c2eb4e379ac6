package lightclient

import (
	"context"
	"fmt"

	"github.com/nalora/nalora/protocol"
)

// Status is what is known about a transaction.
type Status string

// Statuses. All but StatusUnknown and StatusRefused are proved by a certificate.
const (
	StatusUnknown     Status = "unknown"      // No verified answer. It may still execute.
	StatusRefused     Status = "refused"      // Gateways refused it. It may still execute until it expires.
	StatusDebited     Status = "debited"      // The sender has paid, and the recipient's shard will credit it.
	StatusSettled     Status = "settled"      // The recipient has the money.
	StatusRejected    Status = "rejected"     // It failed, used its nonce and paid the fee.
	StatusNotExecuted Status = "not_executed" // It did not execute and never can.
)

// IsFinal reports whether the status can never change.
func (s Status) IsFinal() bool {
	return s == StatusSettled || s == StatusRejected || s == StatusNotExecuted
}

// GetISO20022Code returns the ExternalPaymentTransactionStatus1Code of the status: ACSC once the debtor's
// account is debited, ACCC once the creditor's is credited, RJCT for a final failure, and otherwise PDNG.
func (s Status) GetISO20022Code() string {
	switch s {
	case StatusDebited:
		return "ACSC"
	case StatusSettled:
		return "ACCC"
	case StatusRejected, StatusNotExecuted:
		return "RJCT"
	default:
		return "PDNG"
	}
}

// ClassifyOwnReceipt returns what a verified receipt proves about the transaction that it names.
func ClassifyOwnReceipt(receipt *protocol.Receipt) Status {
	switch {
	case receipt.Kind == protocol.ReceiptRejected:
		return StatusRejected
	case receipt.Kind == protocol.ReceiptDebit && receipt.Counterparty.Shard != receipt.Account.Shard:
		return StatusDebited
	case receipt.Kind == protocol.ReceiptDebit, receipt.Kind == protocol.ReceiptCredit:
		return StatusSettled
	}
	return StatusUnknown
}

// ConsumesNonce reports whether receipt uses or voids nonce of sender.
func ConsumesNonce(receipt *protocol.Receipt, sender protocol.Address, nonce uint64) bool {
	if receipt.Account != sender {
		return false
	}
	if receipt.Kind == protocol.ReceiptVoid {
		return receipt.Voided.Contains(nonce)
	}
	return receipt.UsesNonce() && receipt.Nonce == nonce
}

// ClassifyReceipt returns what a verified receipt proves about transaction: StatusUnknown if nothing.
func ClassifyReceipt(transaction *protocol.Transaction, receipt *protocol.Receipt) Status {
	isOwn := receipt.TransactionID == transaction.ID
	switch {
	case isOwn && receipt.Kind == protocol.ReceiptCredit && receipt.Account == transaction.Recipient:
		return StatusSettled
	case !ConsumesNonce(receipt, transaction.Sender, transaction.Nonce):
		return StatusUnknown
	case isOwn && receipt.Kind != protocol.ReceiptVoid:
		return ClassifyOwnReceipt(receipt)
	}
	return StatusNotExecuted
}

// IsExpiryProved reports whether the sender's verified state shows that transaction expired with its
// nonce unused. A nonce that has left the window does not count as unused.
func IsExpiryProved(transaction *protocol.Transaction, sender *Balance) bool {
	return sender.Account.Address == transaction.Sender && sender.Header.Time > transaction.ValidUntil &&
		sender.Account.Nonces.IsUnused(transaction.Nonce)
}

// VerifyReceipts checks that the shard of source finalized the receipts of proof, and that they belong
// to its own accounts.
func (c *Client) VerifyReceipts(ctx context.Context, source *Gateway, proof *protocol.ReceiptProof) error {
	for index := range proof.Receipts {
		if account := proof.Receipts[index].Account; account.Shard != source.Shard {
			return fmt.Errorf("%w: receipt of %s from shard %d", protocol.ErrInvalidProof, account, source.Shard)
		}
	}
	if err := proof.VerifyInclusion(); err != nil {
		return err
	}
	return c.VerifyHeader(ctx, source, &proof.Header.Certified)
}
