package lightclient

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nalora/nalora/internal/sdk/failover"
	"github.com/nalora/nalora/protocol"
)

// Status is what is known about a payment, which is every signing of one content under one payment key or nonce.
type Status string

// Statuses. All but StatusUnknown and StatusRefused are proved by a certificate.
const (
	StatusUnknown  Status = "unknown"  // No verified response. It may still execute.
	StatusRefused  Status = "refused"  // Gateways refused a signing, or it expired. The payment may still execute.
	StatusDebited  Status = "debited"  // The sender has paid, and the recipient's shard will credit it.
	StatusSettled  Status = "settled"  // The recipient has the money.
	StatusRejected Status = "rejected" // It failed, used its key or nonce, and paid the fee.
	// StatusNotExecuted means that no signing executed or ever can: the payment was cancelled, or its nonce is
	// void or was used for other content.
	StatusNotExecuted Status = "not_executed"
	// StatusConflict means that the key names a payment with other content. It is not final, because the
	// caller must not conclude that the key is unpaid.
	StatusConflict Status = "conflict"
	// StatusImported means that the key names the payment under the receipt's ImportedNonce.
	StatusImported Status = "imported"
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
	case receipt.Kind == protocol.ReceiptCancelled:
		return StatusNotExecuted
	case receipt.Kind == protocol.ReceiptImported:
		return StatusImported
	case receipt.Kind == protocol.ReceiptDebit && receipt.Counterparty.Shard != receipt.Account.Shard:
		return StatusDebited
	case receipt.Kind == protocol.ReceiptDebit, receipt.Kind == protocol.ReceiptCredit:
		return StatusSettled
	}
	return StatusUnknown
}

// DescribesTransfer reports whether receipt, which is a sender's, is of a transfer or import with this content.
func DescribesTransfer(receipt *protocol.Receipt, recipient protocol.Address, amount uint64, reference []byte) bool {
	return receipt.UsesNonce() && receipt.Operation.HasReference() &&
		receipt.Counterparty == recipient && receipt.Amount == amount && bytes.Equal(receipt.Reference, reference)
}

// matchesContent reports whether receipt agrees with transaction in every field that it holds. That is the whole content
// of a transfer or a capture, but not the payload of another operation.
func matchesContent(transaction *protocol.Transaction, receipt *protocol.Receipt) bool {
	if transaction.Kind.HasReference() {
		return DescribesTransfer(receipt, transaction.Recipient, transaction.Amount, transaction.Payload)
	}
	if transaction.Kind == protocol.KindCapture {
		return bytes.Equal(receipt.Reference, transaction.ComputeCaptureDigest())
	}
	return receipt.Operation == transaction.Kind && receipt.Amount == transaction.GetDebitAmount()
}

// ClassifyOtherContent returns the status of transaction if other content has used its key or nonce.
func ClassifyOtherContent(transaction *protocol.Transaction) Status {
	if transaction.PaymentKey.IsZero() {
		return StatusNotExecuted
	}
	return StatusConflict
}

// ClassifyReceipt returns what a verified receipt proves about the payment of transaction: StatusUnknown if
// nothing. The payment of a cancellation is whichever transaction used its key or nonce. The receipt of another operation with
// the same kind and amount decides nothing, because its payload may or may not be that of transaction.
func ClassifyReceipt(transaction *protocol.Transaction, receipt *protocol.Receipt) Status {
	isOwn := receipt.TransactionID == transaction.ID
	switch {
	case isOwn && receipt.Kind == protocol.ReceiptCredit && receipt.Account == transaction.Recipient:
		return StatusSettled
	case !receipt.Consumes(&transaction.TransactionContent):
		return StatusUnknown
	case receipt.Kind == protocol.ReceiptVoid, receipt.Kind == protocol.ReceiptCancelled:
		return StatusNotExecuted
	case isOwn, transaction.Kind == protocol.KindCancel:
	case !matchesContent(transaction, receipt):
		return ClassifyOtherContent(transaction)
	case !transaction.Kind.HasReference() && transaction.Kind != protocol.KindCapture:
		return StatusUnknown
	}
	return ClassifyOwnReceipt(receipt)
}

// VerifyReceipts checks that the shard of source finalized the receipts of proof, and that they belong
// to its own accounts.
func (c *Client) VerifyReceipts(ctx context.Context, source *Gateway, proof *protocol.ReceiptProof) error {
	if err := verifyInclusion(source.Shard, proof); err != nil {
		return err
	}
	return c.VerifyHeader(ctx, source, &proof.Header.Certified)
}

// AwaitReceipts is VerifyReceipts for a proof that arrived at receivedAt. It repeats the witnesses' confirmation until ctx ends
// while they report overload, and maxWitnessTimeouts times if they are too slow. Fetching the proof again would add to their load.
func (c *Client) AwaitReceipts(ctx context.Context, source *Gateway, proof *protocol.ReceiptProof, receivedAt time.Time) error {
	shard, err := c.openShard(source.Shard)
	if err := cmp.Or(err, verifyInclusion(source.Shard, proof)); err != nil {
		return err
	}
	for timeoutCount := 0; ; {
		err := shard.verifyHeaderAt(ctx, source, &proof.Header.Certified, receivedAt)
		delay := failover.FindRetryAfter(err)
		if delay == 0 && errors.Is(err, errWitnessTimeout) && timeoutCount < maxWitnessTimeouts {
			delay, timeoutCount = witnessRetryDelay, timeoutCount+1
		}
		if !errors.Is(err, ErrUnconfirmed) || delay == 0 || !failover.Sleep(ctx, failover.AddJitter(delay)) {
			return err
		}
	}
}

// VerifyRelayedReceipts is VerifyReceipts for receipts of shard that another shard's gateway has passed on. It performs no I/O,
// and fails with ErrUnconfirmed where a catch-up or witnesses are needed, since those must be independent of the proof's origin.
func (c *Client) VerifyRelayedReceipts(shard protocol.ShardID, proof *protocol.ReceiptProof) error {
	state, err := c.openShard(shard)
	if err != nil {
		return err
	}
	if err := verifyInclusion(shard, proof); err != nil {
		return err
	}
	required, err := state.acceptHeader(&proof.Header.Certified, c.config.Now())
	if err == nil && required != (requirement{}) {
		err = fmt.Errorf("%w: a relayed header of epoch %d of shard %d", ErrUnconfirmed, proof.Header.Certified.Header.Epoch, shard)
	}
	return err
}

func verifyInclusion(shard protocol.ShardID, proof *protocol.ReceiptProof) error {
	for index := range proof.Receipts {
		if account := proof.Receipts[index].Account; account.Shard != shard {
			return fmt.Errorf("%w: receipt of %s from shard %d", protocol.ErrInvalidProof, account, shard)
		}
	}
	return proof.VerifyInclusion()
}
