package chain

import (
	"github.com/nalora/nalora/internal/ledger"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// Sizes of the parts of a snapshot. Only the last part of a kind is smaller, so a source cannot
// prolong a download with tiny parts.
const (
	epochsPerPart        = 128
	chunksPerPart        = 2
	outboxEntriesPerPart = 32 * outboxPageEntries
)

// PartKind is one stage of a snapshot. Each is verified against those before it.
type PartKind uint8

// Part kinds, in the order of a download.
const (
	PartHeader   PartKind = iota + 1 // The certified header, which selects the snapshot.
	PartEpochs                       // Epoch changes with their closing channel tables, from epoch Index on.
	PartManifest                     // The ledger state apart from the accounts.
	PartChunks                       // Accounts, from chunk Index on.
	PartOutbox                       // Unacknowledged entries for Destination, from entry Index on.
)

// PartID names one part of the snapshot at Height. For PartHeader, Height is the lowest acceptable one.
type PartID struct {
	Kind        PartKind
	Height      uint64
	Destination protocol.ShardID
	Index       uint64
}

// Code implements codec.Value.
func (p *PartID) Code(c *codec.Codec) {
	c.Uint8((*uint8)(&p.Kind))
	if p.Kind < PartHeader || p.Kind > PartOutbox {
		c.Failf("unknown snapshot part kind %d", p.Kind)
	}
	c.Varint(&p.Height)
	p.Destination.Code(c)
	c.Varint(&p.Index)
}

type epochsPart []epochRecord

func (p *epochsPart) Code(c *codec.Codec) {
	codec.List(c, (*[]epochRecord)(p), epochsPerPart, (*epochRecord).Code)
}

type chunksPart [][]byte

func (p *chunksPart) Code(c *codec.Codec) {
	codec.List(c, (*[][]byte)(p), chunksPerPart, func(chunk *[]byte, c *codec.Codec) { c.Bytes(chunk, ledger.MaxChunkBytes) })
}

type outboxPart struct {
	base      protocol.Frontier // Of the entries before the outbox's first part.
	entries   []protocol.OutboxEntry
	remainder protocol.Proof
}

func (p *outboxPart) Code(c *codec.Codec) {
	p.base.Code(c)
	codec.List(c, &p.entries, outboxEntriesPerPart, (*protocol.OutboxEntry).Code)
	p.remainder.Code(c)
}
