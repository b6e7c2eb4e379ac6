package chain

import (
	"bytes"
	"encoding/binary"

	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

var (
	tagCommitRecord = codec.Tag{Domain: "FC", Version: 1}
	tagEpochRecord  = codec.Tag{Domain: "ER", Version: 1}
	tagManifest     = codec.Tag{Domain: "MF", Version: 1}
	tagOutboxPage   = codec.Tag{Domain: "OP", Version: 1}
)

// commitRecord follows a block in its log once the block is final. Every other record of a block log
// is a notarizationRecord or an encoded protocol.Block.
type commitRecord struct {
	header        protocol.Header
	blockPosition store.Position
	certificate   *protocol.Certificate // Nil if the block was finalized through a descendant.
}

func (r *commitRecord) Code(c *codec.Codec) {
	c.Tag(tagCommitRecord)
	r.header.Code(c)
	c.Varint(&r.blockPosition)
	codec.Optional(c, &r.certificate, (*protocol.Certificate).Code)
}

func isCommitRecord(record []byte) bool {
	return bytes.HasPrefix(record, []byte("N"+tagCommitRecord.Domain))
}

// epochRecord keeps what a destination needs from an epoch however late it asks.
type epochRecord struct {
	change   protocol.EpochChange
	channels protocol.ChannelTable // The channel table of the closing header.
}

func (r *epochRecord) Code(c *codec.Codec) {
	isExtended := c.ExtensibleTag(tagEpochRecord, len(r.channels.ExtraLeaves) > 0)
	r.change.Code(c)
	codec.List(c, &r.channels.Channels, protocol.MaxShards, (*protocol.Channel).Code)
	if isExtended && c.IsDecoding() {
		r.channels.ExtraLeaves = make([]protocol.Hash, 2)
	}
	for index := range r.channels.ExtraLeaves {
		r.channels.ExtraLeaves[index].Code(c)
	}
}

// location is a row of the height index or of the epoch index.
type location struct {
	position     store.Position
	isBackfilled bool // The record is in the backfill log.
}

func (l location) encodeRow() (row store.Row) {
	binary.BigEndian.PutUint64(row[:], l.position)
	if l.isBackfilled {
		row[8] = 1
	}
	return row
}

func decodeLocation(row store.Row) location {
	return location{position: binary.BigEndian.Uint64(row[:]), isBackfilled: row[8] == 1}
}

// rawRecord is an already encoded record.
type rawRecord []byte

func (r rawRecord) Code(c *codec.Codec) { c.Fixed(r) }

// GetEpochRecordTag returns the tag that begins a snapshot's PartEpoch.
func GetEpochRecordTag() codec.Tag { return tagEpochRecord }
