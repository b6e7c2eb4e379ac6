package health

import (
	"cmp"
	"regexp"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	// MaxNameBytes bounds a node's name. It admits any advertised address.
	MaxNameBytes   = 128
	maxReportCodes = 32
)

var (
	tagMessage = codec.Tag{Domain: "HR", Version: 3}
	// textPattern keeps control characters that a peer sends out of terminals, logs and metric labels.
	textPattern = regexp.MustCompile(`^[!-~]+$`)
)

// Position orders the views of all epochs.
type Position struct {
	Epoch uint64
	View  uint64
}

// GetVotePosition returns the position of vote.
func GetVotePosition(vote *protocol.Vote) Position {
	return Position{Epoch: vote.Epoch, View: vote.View}
}

// Compare returns -1, 0 or 1 if p is before, at or after other.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Epoch, other.Epoch), cmp.Compare(p.View, other.View))
}

func (p *Position) code(c *codec.Codec) {
	c.Varint(&p.Epoch)
	c.Varint(&p.View)
}

// Tip describes a node's newest finalized block. It is zero at height 0.
type Tip struct {
	Position Position
	Height   uint64
	Time     protocol.Timestamp
}

// report is what a member states about itself once per reportInterval.
type report struct {
	NodeKey         peer.ID
	Name            string
	Release         string
	ProtocolVersion uint64
	CreatedAt       int64 // The member's clock, in microseconds.
	// HeldMicroseconds is the time for which the member and gateways have held the report.
	HeldMicroseconds uint64
	Tip              Tip
	// Vote is the position of its newest notarize vote. Only that kind of vote requires executing a block: a member
	// that executes nothing still signs finalize and nullify votes.
	Vote      Position
	IsBlocked bool // One of its conditions is blocking.
	Codes     []Code
	// StallSignature, if not nil, signs the protocol.StallStatement with Tip.Height and CreatedAt.
	StallSignature *protocol.Signature
}

// isAble reports whether the member has voted since its start, and nothing blocks it.
func (r *report) isAble() bool { return !r.IsBlocked && r.Vote != Position{} }

// CodeText codes a name or a release. Decoding refuses one that is not printable.
func CodeText(text *string, c *codec.Codec) {
	c.String(text, MaxNameBytes)
	if c.IsDecoding() && !textPattern.MatchString(*text) {
		c.Failf("text %q is empty or not printable ASCII", *text)
	}
}

func (r *report) code(c *codec.Codec) {
	r.NodeKey.Code(c)
	CodeText(&r.Name, c)
	CodeText(&r.Release, c)
	c.Varint(&r.ProtocolVersion)
	c.Int64(&r.CreatedAt)
	c.Varint(&r.HeldMicroseconds)
	r.Tip.Position.code(c)
	c.Varint(&r.Tip.Height)
	r.Tip.Time.Code(c)
	r.Vote.code(c)
	c.Bool(&r.IsBlocked)
	codec.List(c, &r.Codes, maxReportCodes, func(code *Code, c *codec.Codec) { CodeText((*string)(code), c) })
	codec.Optional(c, &r.StallSignature, (*protocol.Signature).Code)
}

// message is the payload of peer.TopicHealth: a member's own report, or those that a gateway forwards.
type message struct{ Reports []report }

// Code implements codec.Value.
func (m *message) Code(c *codec.Codec) {
	c.Tag(tagMessage)
	codec.List(c, &m.Reports, protocol.MaxCommitteeSize, (*report).code)
}
