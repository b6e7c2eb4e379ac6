package payout

import (
	"crypto/sha256"
	"encoding/hex"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/sdk/jsonview"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// Statuses that only rows have.
const (
	StatusPending   client.Status = "pending"   // No run has signed the row.
	StatusWithdrawn client.Status = "withdrawn" // Its key is cancelled, so no host pays it in this batch.
)

// reasonNoReceipt is the reason of an unknown row whose key is used.
const reasonNoReceipt = "receipt_unavailable"

const (
	maxStatusBytes  = 128
	maxRecordStates = 4096
)

var (
	tagRowStates = codec.Tag{Domain: "PJ", Version: 1}
	tagRowKey    = codec.Tag{Domain: "PR", Version: 1}
)

// rowID identifies a row within its batch, on whichever line it is.
type rowID struct {
	Payment
	occurrence uint64 // The number of identical rows above it.
}

// deriveKey returns the payment key of one attempt to pay the row. Changing this function would pay old batches again.
func (r rowID) deriveKey(batchName string, attempt uint64) string {
	var encoder codec.Codec
	encoder.Reset(make([]byte, 0, 256))
	encoder.Tag(tagRowKey)
	encoder.String(&batchName, maxBatchNameBytes)
	r.codePayment(&encoder)
	encoder.Varint(&r.occurrence)
	encoder.Varint(&attempt)
	digest := sha256.Sum256(encoder.Buffer())
	return "payout-" + hex.EncodeToString(digest[:16])
}

func (p Payment) toClientPayment(key string) client.Payment {
	return client.Payment{Key: key, Recipient: p.Recipient, Amount: p.Amount, Reference: []byte(p.Reference)}
}

// RowState is what is known about one row. In a journal it replaces the previous state of its row.
type RowState struct {
	rowID
	attempt uint64 // The number of the row's earlier keys, none of which paid.
	Nonce   uint64 // In its receipt, or in a version 1 journal the one that it was signed under.
	Status  client.Status
	Reason  string
	ID      protocol.Hash
	Fee     uint64             // Of all its attempts.
	Time    protocol.Timestamp // Of the block that settled or rejected it.
	// validUntil is the expiry of its signing under Nonce. Only a version 1 journal has it.
	validUntil protocol.Timestamp
}

// hasFailed reports whether a receipt proves that the current attempt paid nothing.
func (s *RowState) hasFailed() bool {
	return s.Status == client.StatusRejected || s.Status == client.StatusNotExecuted || s.Status == StatusWithdrawn
}

// isOpen reports whether the row can still be paid in its batch.
func (s *RowState) isOpen() bool {
	isPaid := s.Status == client.StatusSettled || s.Status == client.StatusDebited
	return !isPaid && s.Status != StatusWithdrawn && s.Reason != reasonNoReceipt
}

// mayHavePaid reports whether the current attempt has paid or can still pay.
func (s *RowState) mayHavePaid() bool { return s.Status != StatusPending && !s.hasFailed() }

// getOpenAttempt returns the first attempt that is not known to have failed.
func (s *RowState) getOpenAttempt() uint64 {
	if s.hasFailed() {
		return s.attempt + 1
	}
	return s.attempt
}

// startAttempt records that the open attempt may have been signed.
func (s *RowState) startAttempt() {
	if !s.mayHavePaid() {
		*s = RowState{rowID: s.rowID, attempt: s.getOpenAttempt(), Status: client.StatusUnknown, Fee: s.Fee}
	}
}

// applyResult records a result of the current attempt.
func (s *RowState) applyResult(result client.Result) {
	if s.Reason == reasonNoReceipt && result.Receipt == nil {
		return // The key stays used.
	}
	view := jsonview.NewResult(result)
	if s.Status != client.StatusDebited {
		s.Fee += view.Fee
	} else if view.Status != client.StatusSettled {
		return // A proved debit is followed only by its credit.
	}
	s.Status, s.Reason, s.ID, s.Nonce = view.Status, view.Reason, view.ID, view.Nonce
	s.detectWithdrawal()
	if s.Status == client.StatusSettled || s.Status == client.StatusRejected {
		s.Time = protocol.NewTimestamp(view.Time)
	}
}

// detectWithdrawal distinguishes a cancellation from the other causes of StatusNotExecuted, after which a row is paid under its next key.
func (s *RowState) detectWithdrawal() {
	if s.Status == client.StatusNotExecuted && s.Reason == protocol.ReceiptCancelled.String() {
		s.Status = StatusWithdrawn
	}
}

// stateRecord is one record of a journal. Version 1 paid under nonces, and had no keys.
type stateRecord struct {
	hasKeys bool
	states  []RowState
}

func (r *stateRecord) Code(c *codec.Codec) {
	r.hasKeys = c.ExtensibleTag(tagRowStates, r.hasKeys)
	codec.List(c, &r.states, maxRecordStates, func(state *RowState, c *codec.Codec) {
		state.codePayment(c)
		c.Varint(&state.occurrence)
		c.Varint(&state.Nonce)
		if r.hasKeys {
			c.Varint(&state.attempt)
		} else {
			state.validUntil.Code(c)
		}
		c.String((*string)(&state.Status), maxStatusBytes)
		c.String(&state.Reason, maxStatusBytes)
		state.ID.Code(c)
		c.Varint(&state.Fee)
		state.Time.Code(c)
	})
}

// getState returns the state at index. In version 1 a row that was not executed has not used its first key, so it is pending.
func (r *stateRecord) getState(index int) *RowState {
	state := &r.states[index]
	if !r.hasKeys && state.Status == client.StatusNotExecuted {
		return &RowState{rowID: state.rowID, Status: StatusPending, Fee: state.Fee}
	}
	state.detectWithdrawal()
	return state
}
