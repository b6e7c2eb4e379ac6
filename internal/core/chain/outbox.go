package chain

import (
	"fmt"
	"slices"

	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// An outbox page is an aligned, perfect subtree of the outbox's Merkle tree.
const (
	outboxPageLevel   = 8
	outboxPageEntries = 1 << outboxPageLevel
	maxOutboxPages    = 2 * protocol.MaxChannelBacklog / outboxPageEntries
	// referenceBufferBytes is the size of the allocations that references share.
	referenceBufferBytes = 4096
)

// outbox holds the entries of one channel from the page with the first unacknowledged entry onwards.
// In steady state they are acknowledged while still in memory and never reach the disk. A backlog
// costs 40 bytes of memory per page.
//
// Its slices only grow at the end and shrink at the front, so a copy of the value is an immutable view.
type outbox struct {
	base     protocol.Frontier // Of the dropped pages.
	spilled  []spilledPage
	resident []*outboxPage // Full pages after the spilled ones.
	tail     outboxPage    // Never full.
	// references ends with the reference of the newest entry, and has capacity for later ones.
	references []byte
}

type spilledPage struct {
	root     protocol.Hash
	position store.Position
}

type outboxPage struct {
	entries []protocol.OutboxEntry
	leaves  []protocol.Hash // Nil in a decoded page.
	root    protocol.Hash   // Only of a resident page.
}

func (p *outboxPage) Code(c *codec.Codec) {
	c.Tag(tagOutboxPage)
	protocol.CodeOutboxEntries(c, &p.entries, outboxPageEntries)
}

// Code serves the manifest.
func (o *outbox) Code(c *codec.Codec) {
	o.base.Code(c)
	codec.List(c, &o.spilled, maxOutboxPages, func(page *spilledPage, c *codec.Codec) {
		page.root.Code(c)
		c.Varint(&page.position)
	})
	var entries []protocol.OutboxEntry
	for _, page := range o.resident {
		entries = append(entries, page.entries...)
	}
	entries = append(entries, o.tail.entries...)
	protocol.CodeOutboxEntries(c, &entries, maxOutboxPages*outboxPageEntries)
	if c.IsDecoding() {
		o.appendEntries(entries, protocol.HashEach(entries))
	}
}

func (o *outbox) getSize() uint64 {
	return o.base.Size + uint64((len(o.spilled)+len(o.resident))*outboxPageEntries+len(o.tail.entries))
}

func (o *outbox) appendEntries(entries []protocol.OutboxEntry, leaves []protocol.Hash) {
	for index, entry := range entries {
		entry.Reference = o.copyReference(entry.Reference)
		o.tail.entries = append(o.tail.entries, entry)
		o.tail.leaves = append(o.tail.leaves, leaves[index])
		if len(o.tail.entries) == outboxPageEntries {
			o.resident = append(o.resident, &outboxPage{
				entries: o.tail.entries,
				leaves:  o.tail.leaves,
				root:    protocol.NewTree(o.tail.leaves).Root,
			})
			o.tail = outboxPage{
				entries: make([]protocol.OutboxEntry, 0, outboxPageEntries),
				leaves:  make([]protocol.Hash, 0, outboxPageEntries),
			}
		}
	}
}

// copyReference returns a copy of reference, which would otherwise keep its whole block in memory.
func (o *outbox) copyReference(reference []byte) []byte {
	if len(reference) == 0 {
		return nil
	}
	if len(o.references)+len(reference) > cap(o.references) {
		o.references = make([]byte, 0, referenceBufferBytes)
	}
	o.references = append(o.references, reference...)
	return slices.Clip(o.references[len(o.references)-len(reference):])
}

// dropAcknowledged drops the pages whose entries are all below acknowledged.
func (o *outbox) dropAcknowledged(acknowledged uint64) {
	if o.base.Size+outboxPageEntries > acknowledged {
		return
	}
	for o.base = o.base.Clone(); o.base.Size+outboxPageEntries <= acknowledged; {
		o.base.AppendSubtree(outboxPageLevel, o.getPageRoot(0), nil)
		if len(o.spilled) > 0 {
			o.spilled = o.spilled[1:]
		} else {
			o.resident = o.resident[1:]
		}
	}
}

// spillPages moves the oldest resident pages above maxResidentPages to log. While the log's buffer is
// full they stay in memory.
func (o *outbox) spillPages(log *store.Segments, maxResidentPages int) {
	for len(o.resident) > maxResidentPages {
		position, err := log.Append(o.resident[0])
		if err != nil {
			return
		}
		o.spilled = append(o.spilled, spilledPage{o.resident[0].root, position})
		o.resident = o.resident[1:]
	}
}

// getPageRoot returns the root of the full page that has pageOffset retained pages before it.
func (o *outbox) getPageRoot(pageOffset int) protocol.Hash {
	if pageOffset < len(o.spilled) {
		return o.spilled[pageOffset].root
	}
	return o.resident[pageOffset-len(o.spilled)].root
}

// pageReader reads a spilled page.
type pageReader func(pageNumber uint64, position store.Position) (*outboxPage, error)

// loadPage returns the page that holds the retained entry at index.
func (o *outbox) loadPage(readPage pageReader, index uint64) (*outboxPage, error) {
	switch pageOffset := int((index - o.base.Size) >> outboxPageLevel); {
	case pageOffset < len(o.spilled):
		return readPage(index>>outboxPageLevel, o.spilled[pageOffset].position)
	case pageOffset < len(o.spilled)+len(o.resident):
		return o.resident[pageOffset-len(o.spilled)], nil
	}
	return &o.tail, nil
}

// readRange returns up to maxEntries entries from firstIndex, and the proof of the rest of the first size entries.
func (o *outbox) readRange(
	readPage pageReader, firstIndex uint64, maxEntries int, size uint64,
) ([]protocol.OutboxEntry, protocol.Proof, error) {
	if firstIndex < o.base.Size || firstIndex > size {
		return nil, nil, fmt.Errorf("%w: outbox entry %d is outside the range from %d to %d", ErrUnavailable, firstIndex, o.base.Size, size)
	}
	end := firstIndex + min(uint64(max(maxEntries, 0)), size-firstIndex)
	var entries []protocol.OutboxEntry
	if end > firstIndex {
		entries = make([]protocol.OutboxEntry, 0, end-firstIndex)
	}
	for index := firstIndex; index < end; index = firstIndex + uint64(len(entries)) {
		page, err := o.loadPage(readPage, index)
		if err != nil {
			return nil, nil, err
		}
		unread := page.entries[index%outboxPageEntries:]
		entries = append(entries, unread[:min(uint64(len(unread)), end-index)]...)
	}
	remainder, err := o.proveRange(readPage, end, size)
	return entries, remainder, err
}

func (o *outbox) proveRange(readPage pageReader, begin, end uint64) (proof protocol.Proof, err error) {
	var page *outboxPage
	var pageNumber uint64
	for level, index := range protocol.CoverRange(begin, end) {
		firstIndex, leafCount := index<<level, uint64(1)<<level
		if level >= outboxPageLevel {
			var roots protocol.Frontier
			for offset := range leafCount >> outboxPageLevel {
				roots.AppendLeaf(o.getPageRoot(int((firstIndex-o.base.Size)>>outboxPageLevel + offset)))
			}
			proof = append(proof, roots.Roots[0])
			continue
		}
		if page == nil || pageNumber != firstIndex>>outboxPageLevel {
			if page, err = o.loadPage(readPage, firstIndex); err != nil {
				return nil, err
			}
			pageNumber = firstIndex >> outboxPageLevel
		}
		if offset := firstIndex % outboxPageEntries; page.leaves != nil {
			proof = append(proof, protocol.NewTree(page.leaves[offset:offset+leafCount]).Root)
		} else {
			proof = append(proof, protocol.NewTree(protocol.HashEach(page.entries[offset:offset+leafCount])).Root)
		}
	}
	return proof, nil
}

// findOutboxFloor returns the lowest position in the outbox log that outboxes need, given the log's end.
func findOutboxFloor(outboxes []outbox, end store.Position) store.Position {
	for _, box := range outboxes {
		if len(box.spilled) > 0 {
			end = min(end, box.spilled[0].position)
		}
	}
	return end
}
