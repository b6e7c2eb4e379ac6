package pagestore

import (
	"encoding/binary"
	"errors"

	"github.com/nalora/nalora/internal/core/ledger/commitment"
	"github.com/nalora/nalora/protocol"
)

// Extent is the consecutive encodings of some records of one page.
type Extent struct {
	Position   uint64
	ByteCount  uint32
	RecordMask uint32 // Has a bit for each record, by its offset in the page.
}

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
	hasLinkRootFlag    // Only in version 2 of the format.
)

const hashBytes = len(protocol.Hash{})

var errMalformedEntry = errors.New("page entry is truncated, or has an unknown flag")

// AppendEncoding appends e and the roots of its page to output. A zero roots.Links takes no space.
func (e *Entry) AppendEncoding(output []byte, roots *commitment.Roots) []byte {
	order := binary.BigEndian
	output = order.AppendUint32(order.AppendUint32(binary.AppendUvarint(output, e.Position), e.ByteCount), e.RecordMask)
	output = append(order.AppendUint32(output, e.PageIndex), roots.Accounts[:]...)
	var flags byte
	if e.HasLargeRecord {
		flags = hasLargeRecordFlag
	}
	if roots.Links.IsZero() {
		return append(output, flags)
	}
	return append(append(output, flags|hasLinkRootFlag), roots.Links[:]...)
}

// Decode reads one result of AppendEncoding from the start of encoded, and returns the rest.
func (e *Entry) Decode(encoded []byte, roots *commitment.Roots) (rest []byte, err error) {
	const flagsOffset = 12 + hashBytes
	position, length := binary.Uvarint(encoded)
	if length <= 0 || len(encoded) <= length+flagsOffset {
		return nil, errMalformedEntry
	}
	order, fields := binary.BigEndian, encoded[length:]
	e.Position, e.ByteCount, e.RecordMask, e.PageIndex = position, order.Uint32(fields), order.Uint32(fields[4:]), order.Uint32(fields[8:])
	flags, rest := fields[flagsOffset], fields[flagsOffset+1:]
	roots.Accounts, roots.Links, e.HasLargeRecord = protocol.Hash(fields[12:]), protocol.Hash{}, flags&hasLargeRecordFlag != 0
	switch {
	case flags < hasLinkRootFlag:
		return rest, nil
	case flags > hasLinkRootFlag|hasLargeRecordFlag || len(rest) < hashBytes:
		return nil, errMalformedEntry
	}
	roots.Links = protocol.Hash(rest)
	return rest[hashBytes:], nil
}
