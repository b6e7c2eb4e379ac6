package pagestore

import (
	"encoding/binary"
	"errors"
	"math"

	"github.com/nalora/nalora/internal/core/ledger/commitment"
	"github.com/nalora/nalora/protocol"
)

// Extent is the consecutive encodings of some records of one page.
type Extent struct {
	Position uint64
	// size is the number of bytes, plus partialFlag if the records are partial ones, which need an earlier extent with the whole records.
	size       uint32
	RecordMask uint32 // Has a bit for each record, by its offset in the page.
}

const partialFlag = 1 << 31

// CountBytes returns the size of the encodings.
func (e Extent) CountBytes() uint32 { return e.size &^ partialFlag }

func (e Extent) isPartial() bool { return e.size&partialFlag != 0 }

// Entry is an extent of the page at PageIndex. One without records only carries that page's roots.
type Entry struct {
	Extent
	PageIndex uint32
	// HasLargeRecord is set if one of the records can exceed the size that a snapshot assumes for all of them.
	HasLargeRecord bool
}

// The bits of the byte that follows the accounts' root in the encoding of an entry.
const (
	hasLargeRecordFlag = 1 << iota
	hasLinkRootFlag    // Since version 2 of the format.
	isPartialFlag      // Since version 3.
)

const hashBytes = len(protocol.Hash{})

var errMalformedEntry = errors.New("page entry is truncated, or has an unknown flag")

// EntryCoder codes the consecutive entries of one record of a checkpoint.
type EntryCoder struct {
	// IsRelative selects version 3, in which a position and a page index are differences from those of the previous entry.
	IsRelative bool
	previous   Entry
}

func (c *EntryCoder) getPreviousEnd() uint64 {
	return c.previous.Position + uint64(c.previous.CountBytes())
}

// AppendEntry appends entry and the roots of its page to output. A zero roots.Links takes no space.
func (c *EntryCoder) AppendEntry(output []byte, entry *Entry, roots *commitment.Roots) []byte {
	order := binary.BigEndian
	if c.IsRelative {
		output = binary.AppendUvarint(binary.AppendUvarint(output, entry.Position-c.getPreviousEnd()), uint64(entry.CountBytes()))
		output = order.AppendUint32(binary.AppendUvarint(output, uint64(entry.PageIndex-c.previous.PageIndex)), entry.RecordMask)
	} else {
		output = order.AppendUint32(binary.AppendUvarint(output, entry.Position), entry.CountBytes())
		output = order.AppendUint32(order.AppendUint32(output, entry.RecordMask), entry.PageIndex)
	}
	output, c.previous = append(output, roots.Accounts[:]...), *entry
	var flags byte
	if entry.HasLargeRecord {
		flags = hasLargeRecordFlag
	}
	if entry.isPartial() {
		flags |= isPartialFlag
	}
	if roots.Links.IsZero() {
		return append(output, flags)
	}
	return append(append(output, flags|hasLinkRootFlag), roots.Links[:]...)
}

// DecodeEntry reads one result of AppendEntry from the start of encoded, and returns the rest.
func (c *EntryCoder) DecodeEntry(encoded []byte, entry *Entry, roots *commitment.Roots) (rest []byte, err error) {
	if rest = c.decodeLocation(encoded, entry); len(rest) <= hashBytes || entry.isPartial() {
		return nil, errMalformedEntry
	}
	flags := rest[hashBytes]
	roots.Accounts, roots.Links, entry.HasLargeRecord = protocol.Hash(rest), protocol.Hash{}, flags&hasLargeRecordFlag != 0
	if flags&isPartialFlag != 0 {
		entry.size |= partialFlag
	}
	switch c.previous, rest = *entry, rest[hashBytes+1:]; {
	case flags >= 2*isPartialFlag || (flags&hasLinkRootFlag != 0 && len(rest) < hashBytes):
		return nil, errMalformedEntry
	case flags&hasLinkRootFlag == 0:
		return rest, nil
	}
	roots.Links = protocol.Hash(rest)
	return rest[hashBytes:], nil
}

// decodeLocation returns nil if encoded is malformed.
func (c *EntryCoder) decodeLocation(encoded []byte, entry *Entry) (rest []byte) {
	order := binary.BigEndian
	if entry.Position, rest = cutVarint(encoded); !c.IsRelative {
		if len(rest) < 12 {
			return nil
		}
		entry.size, entry.RecordMask, entry.PageIndex = order.Uint32(rest), order.Uint32(rest[4:]), order.Uint32(rest[8:])
		return rest[12:]
	}
	byteCount, rest := cutVarint(rest)
	pageDistance, rest := cutVarint(rest)
	if len(rest) < 4 || max(byteCount, pageDistance) > math.MaxInt32 {
		return nil
	}
	entry.Position += c.getPreviousEnd()
	entry.size, entry.RecordMask, entry.PageIndex = uint32(byteCount), order.Uint32(rest), c.previous.PageIndex+uint32(pageDistance)
	return rest[4:]
}

// cutVarint returns zero values unless encoded starts with a varint.
func cutVarint(encoded []byte) (value uint64, rest []byte) {
	value, length := binary.Uvarint(encoded)
	if length <= 0 {
		return 0, nil
	}
	return value, encoded[length:]
}
