// Package single defines the requests with which a client that has one transfer gets its final result over one HTTP/1.1
// connection. They need no request header, so a browser sends them without a CORS preflight.
//
// A request body is the canonical encoding of its type. A response has status 200, and its body is a sequence of
// Messages, each after its length as four big-endian bytes.
package single

import (
	"encoding/binary"
	"fmt"
	"io"
	"time"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	// TransferPath takes a POST of a TransferRequest at a gateway of the sender's shard. The first Message has a refusal, or the
	// receipt that used the payment key or nonce. After a cross-shard debit, a second one has the credit if the gateway obtains it.
	TransferPath = "/v1/transfer"
	// CreditsPath takes a POST of a CreditsRequest at a gateway of the recipients' shard. Each query gets one Message.
	CreditsPath = "/v1/credits"

	// WatchPath takes a GET with WatchHeightParameter. The response has no body. Status 200 states that the
	// shard has a later block, and that the results of held requests are due. Status 204 follows after StallReportInterval without one.
	WatchPath = "/v1/resumption"
	// WatchHeightParameter is the query parameter with the height of a stall proof.
	WatchHeightParameter = "after_height"
	// WatchEpochParameter is the optional one with its epoch. Status 200 then comes without a delay, and its body is a Notice.
	WatchEpochParameter = "epoch"

	// HoldQuery is the query with which either path permits stall reports. While the shard is stalled, the gateway sends one per
	// StallReportInterval and holds the request. A response that ends after a report releases the request, and leaves a
	// transaction in the gateway's pool.
	HoldQuery = "stall=hold"
	// ResumeQuery is HoldQuery that also permits a Resumption before the result.
	ResumeQuery = "stall=resume"
	// StallReportInterval is the time between two stall reports of one response. The rest of protocol.StallProofLifetime covers the
	// age of a proof, and the time in which a gateway responds to its held requests after the stall.
	StallReportInterval = 12 * time.Second

	// MaxQueries bounds CreditsRequest.Queries.
	MaxQueries = 4096
	// MaxMessageBytes bounds the encoding of a Message, and each field of a request.
	MaxMessageBytes = 1 << 20

	lengthBytes = 4
)

var (
	tagTransferRequest = codec.Tag{Domain: "QT", Version: 1}
	tagCreditsRequest  = codec.Tag{Domain: "QC", Version: 1}
)

// TransferRequest submits one transaction.
type TransferRequest struct {
	Transaction []byte // The encoding of a protocol.Transaction.
	// DestinationEpoch is the epoch of the stake document that the client trusts for the recipient's shard.
	DestinationEpoch uint64
}

// Code implements codec.Value.
func (r *TransferRequest) Code(c *codec.Codec) {
	c.Tag(tagTransferRequest)
	c.Bytes(&r.Transaction, MaxMessageBytes)
	c.Varint(&r.DestinationEpoch)
}

// CreditQuery names the credit of a cross-shard debit. Knowing TransactionID authorizes reading it.
type CreditQuery struct {
	Source        protocol.ShardID
	OutboxIndex   uint64
	TransactionID protocol.Hash
}

// NewCreditQuery returns the query for the credit of debit.
func NewCreditQuery(debit *protocol.Receipt) CreditQuery {
	return CreditQuery{Source: debit.Account.Shard, OutboxIndex: debit.OutboxIndex, TransactionID: debit.TransactionID}
}

// Code implements codec.Value.
func (q *CreditQuery) Code(c *codec.Codec) {
	q.Source.Code(c)
	c.Varint(&q.OutboxIndex)
	q.TransactionID.Code(c)
}

// CreditsRequest waits for credits.
type CreditsRequest struct{ Queries []CreditQuery }

// Code implements codec.Value.
func (r *CreditsRequest) Code(c *codec.Codec) {
	c.Tag(tagCreditsRequest)
	codec.List(c, &r.Queries, MaxQueries, (*CreditQuery).Code)
}

// Refusal has the fields of an api.Refusal.
type Refusal struct {
	CodeNumber       uint64 // An api.RefusalCode.
	Text             string
	RetryAfterMillis uint64
}

// Code implements codec.Value.
func (r *Refusal) Code(c *codec.Codec) {
	c.Varint(&r.CodeNumber)
	c.String(&r.Text, MaxMessageBytes)
	c.Varint(&r.RetryAfterMillis)
}

// Resumption precedes the result of a held request if the epoch of its stall reports has closed. Every waiting client then needs
// the next stake document and its witnesses.
type Resumption struct {
	Chain []byte // The encoding of the protocol.Chain from that epoch to the next.
	// WitnessDelayMillis is the time for which the client should wait before it asks witnesses. It spreads their connections.
	WitnessDelayMillis uint64
}

// Code implements codec.Value.
func (r *Resumption) Code(c *codec.Codec) {
	c.Bytes(&r.Chain, MaxMessageBytes)
	c.Varint(&r.WitnessDelayMillis)
}

// Notice states that the shard has a block above the height of a watch.
type Notice struct {
	// ClosingHash is the hash of the header that has closed the watched epoch, or nil while that epoch is open.
	ClosingHash *protocol.Hash
	// DelayMillis estimates the time in which the gateways send their waiting results. Only then should a client ask for its own again.
	DelayMillis uint64
}

// Code implements codec.Value.
func (n *Notice) Code(c *codec.Codec) {
	codec.Optional(c, &n.ClosingHash, (*protocol.Hash).Code)
	c.Varint(&n.DelayMillis)
}

// Message responds to one element of a request, with either Receipt or Refusal. A refusal of a whole request has the Index 0.
// A stall report has only Stall.
type Message struct {
	Index uint64 // In CreditsRequest.Queries, or else 0.
	// Receipt is the encoding of a protocol.ReceiptProof of one receipt, so it discloses no other client's transfer.
	Receipt []byte
	// PeerCommittee accompanies a cross-shard debit if its shard records a later epoch than TransferRequest.DestinationEpoch,
	// and the credit if that shard has recorded a still later one since the debit.
	PeerCommittee *protocol.PeerCommitteeProof
	Refusal       *Refusal
	// Tariff accompanies a refusal that the current fee or block time explains.
	Tariff *protocol.TariffProof
	Stall  *protocol.StallProof // Of the gateway's own shard.
	// Resumption is the only field of its message. The encoding of any other message ends before it.
	Resumption *Resumption
}

// Code implements codec.Value.
func (m *Message) Code(c *codec.Codec) {
	c.Varint(&m.Index)
	c.Bytes(&m.Receipt, MaxMessageBytes)
	codec.Optional(c, &m.PeerCommittee, (*protocol.PeerCommitteeProof).Code)
	codec.Optional(c, &m.Refusal, (*Refusal).Code)
	codec.Optional(c, &m.Tariff, (*protocol.TariffProof).Code)
	codec.Optional(c, &m.Stall, (*protocol.StallProof).Code)
	if c.IsDecoding() && len(c.Buffer()) > 0 {
		m.Resumption = &Resumption{}
	}
	if m.Resumption != nil {
		m.Resumption.Code(c)
	}
}

// DecodeReceipt returns the unverified proof in m.Receipt, which has exactly one receipt.
func (m *Message) DecodeReceipt() (*protocol.ReceiptProof, error) {
	proof := &protocol.ReceiptProof{}
	if err := codec.Decode(m.Receipt, proof); err != nil {
		return nil, err
	}
	if len(proof.Receipts) != 1 {
		return nil, fmt.Errorf("%w: %d receipts, expected 1", protocol.ErrInvalidProof, len(proof.Receipts))
	}
	return proof, nil
}

// WriteMessage writes message with its length, in one call of writer.
func WriteMessage(writer io.Writer, message *Message) error {
	const otherFieldBytes = 64
	frame := codec.Append(make([]byte, lengthBytes, otherFieldBytes+len(message.Receipt)), message)
	binary.BigEndian.PutUint32(frame, uint32(len(frame)-lengthBytes))
	_, err := writer.Write(frame)
	return err
}

// ReadMessage returns the next message of a response body, or io.EOF after the last one.
func ReadMessage(body io.Reader) (*Message, error) {
	var prefix [lengthBytes]byte
	if _, err := io.ReadFull(body, prefix[:]); err != nil {
		return nil, err
	}
	length := binary.BigEndian.Uint32(prefix[:])
	if length == 0 || length > MaxMessageBytes {
		return nil, fmt.Errorf("response message has %d bytes, expected 1 to %d", length, MaxMessageBytes)
	}
	encoded, message := make([]byte, length), &Message{}
	if _, err := io.ReadFull(body, encoded); err != nil {
		return nil, fmt.Errorf("response message is truncated: %s", err.Error()) // The cause can be io.EOF, which must not match.
	}
	return message, codec.Decode(encoded, message)
}
