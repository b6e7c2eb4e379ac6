package payout

import (
	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// StatusPending is the status of a row that no run has signed.
const StatusPending client.Status = "pending"

const (
	maxStatusBytes  = 128
	maxRecordStates = 4096
)

var tagRowStates = codec.Tag{Domain: "PJ", Version: 1}

// rowKey identifies a row within its batch, on whichever line it is.
type rowKey struct {
	Payment
	occurrence uint64 // The number of identical rows above it.
}

// RowState is what is known about one row. In a journal it replaces the previous state of its row.
type RowState struct {
	rowKey
	Nonce      uint64 // 0 until the row is assigned.
	validUntil protocol.Timestamp
	Status     client.Status
	Reason     string
	ID         protocol.Hash
	Fee        uint64             // Of all its transactions, the rejected ones included.
	Time       protocol.Timestamp // Of the block that settled or rejected it.
}

// needsAssignment reports whether no transaction of the row has paid or can still pay.
func (s *RowState) needsAssignment() bool {
	return s.Status == StatusPending || s.Status == client.StatusRejected || s.Status == client.StatusNotExecuted
}

func (s *RowState) codeState(c *codec.Codec) {
	s.codePayment(c)
	c.Varint(&s.occurrence)
	c.Varint(&s.Nonce)
	s.validUntil.Code(c)
	c.String((*string)(&s.Status), maxStatusBytes)
	c.String(&s.Reason, maxStatusBytes)
	s.ID.Code(c)
	c.Varint(&s.Fee)
	s.Time.Code(c)
}

// stateRecord is one record of a journal.
type stateRecord []RowState

func (r *stateRecord) Code(c *codec.Codec) {
	c.Tag(tagRowStates)
	codec.List(c, (*[]RowState)(r), maxRecordStates, (*RowState).codeState)
}
