package blockstore

import (
	"bytes"
	"encoding/binary"

	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

var tagNotarizationRecord = codec.Tag{Domain: "FN", Version: 1}

// NotarizationRecord is an entry of a validator's block log. One precedes each finalize vote, so the block logs of a quorum
// name every final block even if all vote logs are lost.
type NotarizationRecord struct {
	// Certificate is nil in the marker that precedes each block. The marker distinguishes a block that has no
	// notarization from one of format version 2, which stored none.
	Certificate *protocol.Certificate
}

// Code implements codec.Value.
func (r *NotarizationRecord) Code(c *codec.Codec) {
	c.Tag(tagNotarizationRecord)
	codec.Optional(c, &r.Certificate, (*protocol.Certificate).Code)
}

// IsNotarizationRecord reports whether record has the tag of a NotarizationRecord.
func IsNotarizationRecord(record []byte) bool { return hasDomain(record, tagNotarizationRecord) }

var (
	tagCommitRecord    = codec.Tag{Domain: "FC", Version: 1}
	tagUncheckedRecord = codec.Tag{Domain: "FU", Version: 1}
	tagDeferredRecord  = codec.Tag{Domain: "FD", Version: 1}
	tagEpochRecord     = codec.Tag{Domain: "ER", Version: 1}
)

// CommitRecord follows a block in its log once the block is final. A record of a block log without one of the
// tags in this file is an encoded protocol.Block.
type CommitRecord struct {
	Header        protocol.Header
	BlockPosition store.Position
	Certificate   *protocol.Certificate // Nil if the block was finalized through a descendant.
}

// Code implements codec.Value.
func (r *CommitRecord) Code(c *codec.Codec) {
	c.Tag(tagCommitRecord)
	r.Header.Code(c)
	c.Varint(&r.BlockPosition)
	codec.Optional(c, &r.Certificate, (*protocol.Certificate).Code)
}

// IsCommitRecord reports whether record has the tag of a CommitRecord.
func IsCommitRecord(record []byte) bool { return hasDomain(record, tagCommitRecord) }

// EpochRecord keeps what a destination needs from an epoch however late it asks.
type EpochRecord struct {
	Change   protocol.EpochChange
	channels protocol.ChannelTable // The channel table of the closing header.
}

// Code implements codec.Value.
func (r *EpochRecord) Code(c *codec.Codec) {
	isExtended := c.ExtensibleTag(tagEpochRecord, len(r.channels.ExtraLeaves) > 0)
	r.Change.Code(c)
	codec.List(c, &r.channels.Channels, protocol.MaxShards, (*protocol.Channel).Code)
	if isExtended && c.IsDecoding() {
		r.channels.ExtraLeaves = make([]protocol.Hash, 2)
	}
	for index := range r.channels.ExtraLeaves {
		r.channels.ExtraLeaves[index].Code(c)
	}
}

// Location is a row of the height index or of the epoch index.
type Location struct {
	Position     store.Position
	IsBackfilled bool // The record is in the backfill log.
}

// EncodeRow returns l as a row of an index.
func (l Location) EncodeRow() (row store.Row) {
	binary.BigEndian.PutUint64(row[:], l.Position)
	if l.IsBackfilled {
		row[8] = 1
	}
	return row
}

// DecodeLocation is the inverse of EncodeRow.
func DecodeLocation(row store.Row) Location {
	return Location{Position: binary.BigEndian.Uint64(row[:]), IsBackfilled: row[8] == 1}
}

// RawRecord is an already encoded record.
type RawRecord []byte

// Code implements codec.Value.
func (r RawRecord) Code(c *codec.Codec) { c.Fixed(r) }

// GetEpochRecordTag returns the tag that begins a snapshot's PartEpoch.
func GetEpochRecordTag() codec.Tag { return tagEpochRecord }

// UncheckedRecord takes the place of the marker of a NotarizationRecord before a block whose transactions' signatures were not verified.
type UncheckedRecord struct{}

// Code implements codec.Value.
func (*UncheckedRecord) Code(c *codec.Codec) { c.Tag(tagUncheckedRecord) }

// IsUncheckedRecord reports whether record has the tag of an UncheckedRecord.
func IsUncheckedRecord(record []byte) bool { return hasDomain(record, tagUncheckedRecord) }

// DeferredRecord is a finalization whose blocks were stored and not yet executed. CommitRecords follow once they are.
type DeferredRecord struct {
	protocol.CertifiedHeader
}

// Code implements codec.Value.
func (r *DeferredRecord) Code(c *codec.Codec) {
	c.Tag(tagDeferredRecord)
	r.CertifiedHeader.Code(c)
}

// IsDeferredRecord reports whether record has the tag of a DeferredRecord.
func IsDeferredRecord(record []byte) bool { return hasDomain(record, tagDeferredRecord) }

func hasDomain(record []byte, tag codec.Tag) bool {
	return bytes.HasPrefix(record, []byte("N"+tag.Domain))
}

// HeaderPrefix decodes the header of a block record, and skips its body. Every other record has another tag.
type HeaderPrefix struct{ protocol.Header }

// Code implements codec.Value, only for decoding.
func (h *HeaderPrefix) Code(c *codec.Codec) {
	h.Header.Code(c)
	c.SkipRest()
}
