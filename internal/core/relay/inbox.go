package relay

import (
	"errors"
	"slices"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/protocol"
)

const (
	// windowEntries bounds the buffered entries of one channel beyond the committed cursor.
	windowEntries = 1 << 16
	// segmentEntries is the size of the largest delivered slice, and the size up to which small ones merge.
	segmentEntries = 2048
	maxSegments    = 64
	// An array of entries holds about slicesPerArray slices, or maxArrayEntries.
	slicesPerArray  = 16
	maxArrayEntries = 4 * segmentEntries
	// maxSliceEntries bounds a received slice, and thereby a segment. A selection takes up to MaxCreditLimit
	// credits, one more segment and the channels' shares, which together must not exceed protocol.MaxBlockCredits.
	maxSliceEntries = protocol.MaxBlockCredits - 2*MaxCreditLimit
)

var errGap = errors.New("slice starts beyond the buffered entries")

// inbox buffers the verified slices of one source. They are consecutive, and end at frontier under document.
type inbox struct {
	source   protocol.ShardID
	segments []protocol.Slice
	frontier protocol.Frontier
	document *protocol.StakeDocument
	// unusedEntries follows the entries of the newest segment in their array, so consecutive segments usually join without a copy.
	unusedEntries []protocol.OutboxEntry
	// overtaken is the buffer that an unfinalized block has passed. It is restored if that block is abandoned.
	overtaken *inbox
}

func getCursor(version *ledger.Version, source protocol.ShardID) Position {
	channel := &version.Channels[source]
	return Position{Epoch: channel.PeerEpoch, Index: channel.Inbox.Size}
}

func (b *inbox) getEnd() Position { return Position{Epoch: b.document.Epoch, Index: b.frontier.Size} }

// progress is what a state, or a receiver of slices, already has of one channel.
type progress struct {
	cursor       Position
	acknowledged uint64
}

func getProgress(version *ledger.Version, source protocol.ShardID) progress {
	return progress{getCursor(version, source), version.Channels[source].Acknowledged}
}

func (p progress) isBefore(other progress) bool {
	return p.cursor.isBefore(other.cursor) || (p.cursor == other.cursor && p.acknowledged < other.acknowledged)
}

func (p progress) pickLater(other progress) progress {
	if p.isBefore(other) {
		return other
	}
	return p
}

// getBufferedProgress returns what head and the buffer hold together.
func (b *inbox) getBufferedProgress(head *ledger.Version) progress {
	buffered := progress{b.getEnd(), head.Channels[b.source].Acknowledged}
	if last := len(b.segments) - 1; last >= 0 {
		buffered.acknowledged = max(buffered.acknowledged, getAcknowledgement(&b.segments[last]))
	}
	return buffered
}

// isAdvancedBy reports whether slice has entries, an epoch change or an acknowledgement beyond p.
func (p progress) isAdvancedBy(slice *protocol.Slice) bool {
	end := getEnd(slice)
	return p.cursor.isBefore(end) ||
		(end == p.cursor && getStart(slice).Epoch == p.cursor.Epoch && getAcknowledgement(slice) > p.acknowledged)
}

// dropKnownSegments returns the suffix of the consecutive segments that advances p.
func (p progress) dropKnownSegments(segments []protocol.Slice) []protocol.Slice {
	for len(segments) > 0 && !p.isAdvancedBy(&segments[0]) {
		segments = segments[1:]
	}
	return segments
}

// align drops what committed has credited, and restarts the buffer at head unless it covers head's cursor.
func (b *inbox) align(committed, head *ledger.Version) {
	b.dropCredited(committed)
	if b.overtaken != nil {
		if b.overtaken.dropCredited(committed); len(b.overtaken.segments) == 0 {
			b.overtaken = nil
		}
	}
	switch cursor := getCursor(head, b.source); {
	case b.coversCursor(cursor):
		return
	case b.overtaken != nil && b.overtaken.coversCursor(cursor):
		*b = *b.overtaken
		return
	case b.overtaken == nil && len(b.segments) > 0 && b.getEnd().isBefore(cursor):
		b.overtaken = new(*b)
	}
	b.unusedEntries = nil // overtaken can extend its segments.
	b.segments, b.frontier, b.document = nil, head.Inboxes[b.source], head.PeerDocuments[b.source]
}

func (b *inbox) dropCredited(committed *ledger.Version) {
	credited := getProgress(committed, b.source)
	b.segments = slices.DeleteFunc(b.segments, func(segment protocol.Slice) bool { return !credited.isAdvancedBy(&segment) })
	if len(b.segments) > 0 {
		b.segments[0] = trimSlice(b.segments[0], credited.cursor.Index)
	}
}

func (b *inbox) coversCursor(cursor Position) bool {
	if b.document == nil {
		return false
	}
	start := b.getEnd()
	if len(b.segments) > 0 {
		start = getStart(&b.segments[0])
	}
	return !cursor.isBefore(start) && !b.getEnd().isBefore(cursor)
}

// containsPosition reports whether position is inside a verified segment, or at its end.
func (b *inbox) containsPosition(position Position) bool {
	for index := range b.segments {
		start, end := getStart(&b.segments[index]), getEnd(&b.segments[index])
		if position == end || (position.Epoch == start.Epoch && start.Index <= position.Index && position.Index <= end.Index) {
			return true
		}
	}
	return false
}

// copySlice returns a copy that keeps neither the message of slice nor its trimmed entries in memory. Only joinEntries may use the
// capacity of its entries. Unless preceding is nil, it is the newest segment, and moves along to a new array.
func (b *inbox) copySlice(slice protocol.Slice, preceding *protocol.Slice) protocol.Slice {
	slice.Source.Certificate.Signers = slices.Clone(slice.Source.Certificate.Signers)
	count := len(slice.Entries)
	if count > len(b.unusedEntries) {
		var moved []protocol.OutboxEntry
		if preceding != nil {
			moved = preceding.Entries
		}
		array := make([]protocol.OutboxEntry, len(moved)+max(count, min(slicesPerArray*count, maxArrayEntries)))
		if b.unusedEntries = array[copy(array, moved):]; preceding != nil {
			preceding.Entries = array[:len(moved)]
		}
	}
	copy(b.unusedEntries, slice.Entries)
	slice.Entries, b.unusedEntries = b.unusedEntries[:count], b.unusedEntries[count:]
	protocol.CopyReferences(slice.Entries)
	return slice
}

// trimSlice drops the entries below index.
func trimSlice(slice protocol.Slice, index uint64) protocol.Slice {
	if index = min(index, getEnd(&slice).Index); index > slice.FirstIndex {
		slice.Entries, slice.FirstIndex = slice.Entries[index-slice.FirstIndex:], index
	}
	return slice
}

// joinSlices returns the entries of both under the proof of second, which must start at the end of first.
func joinSlices(first, second protocol.Slice) protocol.Slice {
	second.FirstIndex = first.FirstIndex
	second.Entries = joinEntries(first.Entries, second.Entries)
	return second
}

// areAdjacent reports whether joinEntries needs no copy.
func areAdjacent(first, second []protocol.OutboxEntry) bool {
	return len(first) == 0 || len(second) == 0 || (len(first)+len(second) <= cap(first) && &first[:len(first)+1][len(first)] == &second[0])
}

// joinEntries returns the concatenation of first and second, and writes to the array of neither.
func joinEntries(first, second []protocol.OutboxEntry) []protocol.OutboxEntry {
	switch {
	case len(first) == 0:
		return second
	case areAdjacent(first, second):
		return first[:len(first)+len(second)]
	}
	return slices.Concat(first, second)
}

// add verifies and buffers slice. It ignores one that adds nothing or exceeds the window or maxSliceEntries,
// and returns errGap for one that does not connect.
func (b *inbox) add(slice protocol.Slice, committed, head *ledger.Version) error {
	if len(slice.Entries) > maxSliceEntries {
		return nil
	}
	end, buffered, last := b.getEnd(), b.getBufferedProgress(head), len(b.segments)-1
	if end.isBefore(getStart(&slice)) {
		return errGap
	}
	endIndex := getEnd(&slice).Index
	continuesBuffer := getStart(&slice).Epoch == end.Epoch && buffered.isAdvancedBy(&slice) && endIndex >= end.Index
	fitsWindow := endIndex <= getCursor(committed, b.source).Index+2*windowEntries && len(b.segments) < maxSegments
	if !continuesBuffer || !fitsWindow {
		return nil
	}
	slice = trimSlice(slice, end.Index)
	frontier, err := slice.Verify(head.Header.Network, b.document, head.Header.Shard, &b.frontier)
	if err != nil {
		return err
	}
	b.frontier = frontier
	if slice.NextDocument != nil {
		b.document = slice.NextDocument
	}
	if last >= 0 && b.segments[last].NextDocument == nil && len(b.segments[last].Entries)+len(slice.Entries) <= segmentEntries {
		copied := b.copySlice(slice, &b.segments[last])
		b.segments[last] = joinSlices(b.segments[last], copied)
	} else {
		b.segments = append(b.segments, b.copySlice(slice, nil))
	}
	return nil
}
