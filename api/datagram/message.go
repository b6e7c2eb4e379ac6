package datagram

import (
	"encoding/base64"
	"time"

	"github.com/nalora/nalora/api/single"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	// GrantHeader asks for a Grant in any HTTP request, with any value. In the response it holds the result of FormatGrant.
	GrantHeader = "Nalora-Ticket"
	// GrantPath takes a POST without a body, for a client that needs only a Grant.
	GrantPath = "/v1/ticket"
	// TicketLifetime is the time for which a gateway accepts a ticket.
	TicketLifetime = 7 * 24 * time.Hour
	// MaxSessionAge ends the renewals of the Grant of an HTTPS response. Each Reply brings the next keys, so a stolen key exposes all of
	// them. The client enforces it too, because a thief can reply instead of the gateway.
	MaxSessionAge = 30 * 24 * time.Hour
	// MaxSilence is the time after which a gateway forgets an exchange without a request. It is also the shortest timeout of common NATs.
	MaxSilence = 30 * time.Second

	maxTicketBytes, maxStatementBytes = 255, 255
	// maxReplyMessages permits a single.Resumption and the result.
	maxReplyMessages = 2
)

var (
	tagRequest = codec.Tag{Domain: "UQ", Version: 1}
	tagReply   = codec.Tag{Domain: "UP", Version: 1}
	tagGrant   = codec.Tag{Domain: "UG", Version: 1}
)

// Grant permits exchanges with one gateway. It is secret. A client uses it for one exchange, unless no reply has brought another.
type Grant struct {
	Keys   Keys
	Ticket []byte
	Port   uint16 // The gateway's UDP port, or 0 for the port of its URL.
	// LifetimeSeconds is the time for which the gateway accepts Ticket: TicketLifetime, or the rest of its session.
	LifetimeSeconds uint64
}

// Code implements codec.Value.
func (g *Grant) Code(c *codec.Codec) {
	c.Tag(tagGrant)
	g.Keys.Code(c)
	c.Bytes(&g.Ticket, maxTicketBytes)
	c.Uint16(&g.Port)
	c.Varint(&g.LifetimeSeconds)
}

// FormatGrant returns the value of GrantHeader in a response.
func FormatGrant(grant *Grant) string {
	return base64.RawURLEncoding.EncodeToString(codec.Encode(grant))
}

// ParseGrant reverses FormatGrant.
func ParseGrant(header string) (*Grant, error) {
	encoded, err := base64.RawURLEncoding.DecodeString(header)
	if err != nil {
		return nil, err
	}
	grant := &Grant{}
	return grant, codec.Decode(encoded, grant)
}

// AddressToken proves that its client receives what is sent to an address.
type AddressToken [16]byte

// Request is the content of a request datagram. It has exactly one of Transfer, Credit, Watch and Account, which stay the same
// within an exchange. A client repeats it until the last Reply.
type Request struct {
	Counter      uint64       // It starts at 1, and rises with each datagram of the exchange.
	AddressToken AddressToken // From the newest Reply, or zero.
	// HasResult means that the client has the debit, and waits only for the credit.
	HasResult bool
	// IsDeferred means that a gateway has refused this transfer as overloaded. A gateway with a backlog serves other requests first.
	IsDeferred bool
	// NextEpoch is one more than the epoch that the client trusts, or 0. Once it has begun, a single.Resumption precedes the result.
	NextEpoch uint64

	Transfer *single.TransferRequest
	Credit   *single.CreditQuery
	Watch    *Watch
	Account  *AccountQuery
}

// Code implements codec.Value.
func (r *Request) Code(c *codec.Codec) {
	c.Tag(tagRequest)
	c.Varint(&r.Counter)
	c.Fixed(r.AddressToken[:])
	c.Bool(&r.HasResult)
	c.Bool(&r.IsDeferred)
	c.Varint(&r.NextEpoch)
	codec.Optional(c, &r.Transfer, (*single.TransferRequest).Code)
	codec.Optional(c, &r.Credit, (*single.CreditQuery).Code)
	codec.Optional(c, &r.Watch, (*Watch).Code)
	codec.Optional(c, &r.Account, (*AccountQuery).Code)
	kindCount := 0
	for _, isSet := range [...]bool{r.Transfer != nil, r.Credit != nil, r.Watch != nil, r.Account != nil} {
		if isSet {
			kindCount++
		}
	}
	if c.IsDecoding() && kindCount != 1 {
		c.Failf("the request has %d of a transfer, a credit, a watch and an account, expected 1", kindCount)
	}
}

// Watch asks a witness for a Notice at the end of the stall at Height of Epoch. With the Height 0 it asks for one at once.
type Watch struct {
	Epoch, Height uint64
	// WithChain asks for a single.Resumption if Epoch has closed recently, and WithTariff for a last message with the tariff.
	WithChain, WithTariff bool
}

// Code implements codec.Value.
func (w *Watch) Code(c *codec.Codec) {
	c.Varint(&w.Epoch)
	c.Varint(&w.Height)
	c.Bool(&w.WithChain)
	c.Bool(&w.WithTariff)
}

// AccountQuery has the fields of an api.GetAccountRequest. Its Reply has an AccountView, or one message with a refusal.
type AccountQuery struct {
	Token                       protocol.ReadToken
	CheckpointHeight, MinHeight uint64
}

// Code implements codec.Value.
func (q *AccountQuery) Code(c *codec.Codec) {
	q.Token.Code(c)
	c.Varint(&q.CheckpointHeight)
	c.Varint(&q.MinHeight)
}

// Notice is the reply to a Watch.
type Notice = single.Notice

// Stage is the part of an exchange that a Reply belongs to.
type Stage uint8

// Stages of a Reply.
const (
	// StageWaiting confirms that the gateway has the request. It can have a stall report.
	StageWaiting Stage = iota
	// StageDebited has a cross-shard debit. Another Reply follows with its credit, or without a message.
	StageDebited
	// StageCredited follows StageDebited, and ends the exchange.
	StageCredited
	// StageFinal has any other result, a refusal or a Notice, and ends the exchange.
	StageFinal
)

// Reply is the content of one or more reply datagrams. A gateway sends one for each result, and for each repeated request except the
// first with HasResult and a valid AddressToken.
type Reply struct {
	Stage        Stage
	Grant        Grant // It has no ticket in a transfer's confirmation, in StageCredited, or in the refusal of an overloaded gateway.
	AddressToken AddressToken
	// NeedsToken asks the client to repeat its request with AddressToken, because the next Reply may be too large without it.
	NeedsToken bool
	// ListSequence and Time are the values of protocol.GatewayListHTTPHeader and of the header Date.
	ListSequence uint64
	Time         protocol.Timestamp
	Messages     [][]byte // Encodings of single.Message.
	Notice       *Notice
	// OpenEpoch accompanies a Notice if the watched epoch is the gateway's current one. It is the result of protocol.FormatOpenEpoch,
	// because a ticket does not show which network and shard its gateway serves.
	OpenEpoch   string
	AccountView []byte // The encoding of a protocol.AccountView.
}

// Code implements codec.Value.
func (r *Reply) Code(c *codec.Codec) {
	c.Tag(tagReply)
	if c.Uint8((*uint8)(&r.Stage)); r.Stage > StageFinal {
		c.Failf("the stage is %d, expected at most %d", r.Stage, StageFinal)
	}
	r.Grant.Code(c)
	c.Fixed(r.AddressToken[:])
	c.Bool(&r.NeedsToken)
	c.Varint(&r.ListSequence)
	r.Time.Code(c)
	codec.List(c, &r.Messages, maxReplyMessages, func(message *[]byte, c *codec.Codec) { c.Bytes(message, MaxReplyBytes) })
	codec.Optional(c, &r.Notice, (*Notice).Code)
	c.String(&r.OpenEpoch, maxStatementBytes)
	c.Bytes(&r.AccountView, MaxReplyBytes)
}
