package protocol

import (
	"fmt"
	"slices"

	"github.com/nalora/nalora/protocol/codec"
)

// MemberDelta is a member of a base document, or a literal one.
type MemberDelta struct {
	BaseNumber uint64 // One more than the index in the base document, or 0 for Literal.
	Literal    Member
}

// Code implements codec.Value.
func (m *MemberDelta) Code(c *codec.Codec) {
	c.Varint(&m.BaseNumber)
	if m.BaseNumber == 0 {
		m.Literal.Code(c)
	}
}

// DocumentDelta encodes a stake document relative to an earlier one of the same shard.
type DocumentDelta struct {
	EndsAt          Timestamp
	ProtocolVersion uint64
	Members         []MemberDelta
	DirectoryHash   *Hash // Nil if it equals the base document's.
}

func newDocumentDelta(base, document *StakeDocument) DocumentDelta {
	delta := DocumentDelta{
		EndsAt:          document.EndsAt,
		ProtocolVersion: document.ProtocolVersion,
		Members:         make([]MemberDelta, len(document.Members)),
	}
	for index, member := range document.Members {
		if baseIndex := slices.Index(base.Members, member); baseIndex >= 0 {
			delta.Members[index].BaseNumber = uint64(baseIndex) + 1
		} else {
			delta.Members[index].Literal = member
		}
	}
	if document.DirectoryHash != base.DirectoryHash {
		delta.DirectoryHash = new(document.DirectoryHash)
	}
	return delta
}

// Code implements codec.Value.
func (d *DocumentDelta) Code(c *codec.Codec) {
	d.EndsAt.Code(c)
	c.Varint(&d.ProtocolVersion)
	codec.List(c, &d.Members, MaxCommitteeSize, (*MemberDelta).Code)
	codec.Optional(c, &d.DirectoryHash, (*Hash).Code)
}

func (d *DocumentDelta) buildDocument(base *StakeDocument, epoch uint64, previousHash Hash) (*StakeDocument, error) {
	document := &StakeDocument{
		Shard: base.Shard, Epoch: epoch, PreviousHash: previousHash, EndsAt: d.EndsAt,
		ProtocolVersion: d.ProtocolVersion, Members: make([]Member, len(d.Members)), DirectoryHash: base.DirectoryHash,
	}
	for index, member := range d.Members {
		switch {
		case member.BaseNumber == 0:
			document.Members[index] = member.Literal
		case member.BaseNumber <= uint64(len(base.Members)):
			document.Members[index] = base.Members[member.BaseNumber-1]
		default:
			return nil, fmt.Errorf("%w: delta names member %d of %d", ErrInvalidDocument, member.BaseNumber, len(base.Members))
		}
	}
	if d.DirectoryHash != nil {
		document.DirectoryHash = *d.DirectoryHash
	}
	return document, nil
}
