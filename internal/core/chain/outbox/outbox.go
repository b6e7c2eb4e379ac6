package outbox

import (
	"fmt"

	"github.com/nalora/nalora/internal/core/chain/damage"
	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// CountDeletedEntries returns the number of outbox entries that no node of the shard with channel stores any longer.
func CountDeletedEntries(channel *protocol.Channel) uint64 {
	return channel.Acknowledged &^ (PageEntries - 1)
}

// An outbox page is an aligned, perfect subtree of the outbox's Merkle tree.
const (
	PageLevel   = 8
	PageEntries = 1 << PageLevel
	maxPages    = 2 * protocol.MaxChannelBacklog / PageEntries
	// EntryBytes is the typical size of an encoded entry.
	EntryBytes = 96
)

var tagPage = codec.Tag{Domain: "OP", Version: 1}

// Outbox holds the entries of one channel from the page with the first unacknowledged entry onwards.
// In steady state they are acknowledged while still in memory and never reach the disk. A backlog
// costs 40 bytes of memory per page.
//
// Its slices only grow at the end and shrink at the front, so a copy of the value is an immutable view.
type Outbox struct {
	Base     protocol.Frontier // Of the dropped pages.
	Spilled  []SpilledPage
	resident []*Page // Full pages after the spilled ones.
	Tail     Page    // Never full.
}

// SpilledPage locates a full page in the outbox log.
type SpilledPage struct {
	Root     protocol.Hash
	Position store.Position
}

// Page holds up to PageEntries consecutive entries.
type Page struct {
	Entries []protocol.OutboxEntry
	leaves  []protocol.Hash // Nil in a decoded page.
	root    protocol.Hash   // Only of a resident page.
}

// Code implements codec.Value.
func (p *Page) Code(c *codec.Codec) {
	c.Tag(tagPage)
	protocol.CodeOutboxEntries(c, &p.Entries, PageEntries)
}

// Code serves the manifest.
func (o *Outbox) Code(c *codec.Codec) {
	o.Base.Code(c)
	codec.List(c, &o.Spilled, maxPages, func(page *SpilledPage, c *codec.Codec) {
		page.Root.Code(c)
		c.Varint(&page.Position)
	})
	var entries []protocol.OutboxEntry
	for _, page := range o.resident {
		entries = append(entries, page.Entries...)
	}
	entries = append(entries, o.Tail.Entries...)
	protocol.CodeOutboxEntries(c, &entries, maxPages*PageEntries)
	if c.IsDecoding() {
		o.AppendEntries(entries, protocol.HashEach(entries))
	}
}

// GetSize returns the number of entries that the channel has ever had.
func (o *Outbox) GetSize() uint64 {
	return o.Base.Size + uint64((len(o.Spilled)+len(o.resident))*PageEntries+len(o.Tail.Entries))
}

// AppendEntries copies entries, whose hashes are leaves.
func (o *Outbox) AppendEntries(entries []protocol.OutboxEntry, leaves []protocol.Hash) {
	for len(entries) > 0 {
		previousCount := len(o.Tail.Entries)
		count := min(len(entries), PageEntries-previousCount)
		o.Tail.Entries, o.Tail.leaves = append(o.Tail.Entries, entries[:count]...), append(o.Tail.leaves, leaves[:count]...)
		protocol.CopyReferences(o.Tail.Entries[previousCount:])
		entries, leaves = entries[count:], leaves[count:]
		if len(o.Tail.Entries) == PageEntries {
			o.resident = append(o.resident, &Page{
				Entries: o.Tail.Entries,
				leaves:  o.Tail.leaves,
				root:    protocol.NewTree(o.Tail.leaves).Root,
			})
			o.Tail = Page{
				Entries: make([]protocol.OutboxEntry, 0, PageEntries),
				leaves:  make([]protocol.Hash, 0, PageEntries),
			}
		}
	}
}

// DropAcknowledged drops the pages whose entries are all below acknowledged.
func (o *Outbox) DropAcknowledged(acknowledged uint64) {
	if o.Base.Size+PageEntries > acknowledged {
		return
	}
	for o.Base = o.Base.Clone(); o.Base.Size+PageEntries <= acknowledged; {
		o.Base.AppendSubtree(PageLevel, o.getPageRoot(0), nil)
		if len(o.Spilled) > 0 {
			o.Spilled = o.Spilled[1:]
		} else {
			o.resident = o.resident[1:]
		}
	}
}

// SpillPages moves the oldest resident pages above maxResidentPages to log. While the log's buffer is
// full they stay in memory.
func (o *Outbox) SpillPages(log *store.Segments, maxResidentPages int) {
	for len(o.resident) > maxResidentPages {
		position, err := log.Append(o.resident[0])
		if err != nil {
			return
		}
		o.Spilled = append(o.Spilled, SpilledPage{o.resident[0].root, position})
		o.resident = o.resident[1:]
	}
}

// getPageRoot returns the root of the full page that has pageOffset retained pages before it.
func (o *Outbox) getPageRoot(pageOffset int) protocol.Hash {
	if pageOffset < len(o.Spilled) {
		return o.Spilled[pageOffset].Root
	}
	return o.resident[pageOffset-len(o.Spilled)].root
}

// PageReader reads a spilled page.
type PageReader func(pageNumber uint64, position store.Position) (*Page, error)

// LoadPage returns the page that holds the retained entry at index.
func (o *Outbox) LoadPage(readPage PageReader, index uint64) (*Page, error) {
	switch pageOffset := int((index - o.Base.Size) >> PageLevel); {
	case pageOffset < len(o.Spilled):
		return readPage(index>>PageLevel, o.Spilled[pageOffset].Position)
	case pageOffset < len(o.Spilled)+len(o.resident):
		return o.resident[pageOffset-len(o.Spilled)], nil
	}
	return &o.Tail, nil
}

// ReadRange returns up to maxEntries entries from firstIndex, and the proof of the rest of the first size entries.
func (o *Outbox) ReadRange(
	readPage PageReader, firstIndex uint64, maxEntries int, size uint64,
) ([]protocol.OutboxEntry, protocol.Proof, error) {
	if firstIndex < o.Base.Size || firstIndex > size {
		return nil, nil, fmt.Errorf("%w: outbox entry %d is outside the range from %d to %d",
			damage.ErrUnavailable, firstIndex, o.Base.Size, size)
	}
	end := firstIndex + min(uint64(max(maxEntries, 0)), size-firstIndex)
	var entries []protocol.OutboxEntry
	if end > firstIndex {
		entries = make([]protocol.OutboxEntry, 0, end-firstIndex)
	}
	for index := firstIndex; index < end; index = firstIndex + uint64(len(entries)) {
		page, err := o.LoadPage(readPage, index)
		if err != nil {
			return nil, nil, err
		}
		unread := page.Entries[index%PageEntries:]
		entries = append(entries, unread[:min(uint64(len(unread)), end-index)]...)
	}
	remainder, err := o.proveRange(readPage, end, size)
	return entries, remainder, err
}

func (o *Outbox) proveRange(readPage PageReader, begin, end uint64) (proof protocol.Proof, err error) {
	var page *Page
	var pageNumber uint64
	for level, index := range protocol.CoverRange(begin, end) {
		firstIndex, leafCount := index<<level, uint64(1)<<level
		if level >= PageLevel {
			var roots protocol.Frontier
			for offset := range leafCount >> PageLevel {
				roots.AppendLeaf(o.getPageRoot(int((firstIndex-o.Base.Size)>>PageLevel + offset)))
			}
			proof = append(proof, roots.Roots[0])
			continue
		}
		if page == nil || pageNumber != firstIndex>>PageLevel {
			if page, err = o.LoadPage(readPage, firstIndex); err != nil {
				return nil, err
			}
			pageNumber = firstIndex >> PageLevel
		}
		if offset := firstIndex % PageEntries; page.leaves != nil {
			proof = append(proof, protocol.NewTree(page.leaves[offset:offset+leafCount]).Root)
		} else {
			proof = append(proof, protocol.NewTree(protocol.HashEach(page.Entries[offset:offset+leafCount])).Root)
		}
	}
	return proof, nil
}

// FindFloor returns the lowest position in the outbox log that outboxes need, given the log's end.
func FindFloor(outboxes []Outbox, end store.Position) store.Position {
	for _, box := range outboxes {
		if len(box.Spilled) > 0 {
			end = min(end, box.Spilled[0].Position)
		}
	}
	return end
}
