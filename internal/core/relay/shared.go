package relay

import (
	"fmt"
	"slices"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// EntryRange names the entries of one channel from FirstIndex to before EndIndex. Only verified entries are buffered, so
// a range means the same entries to every member.
type EntryRange struct {
	Source               protocol.ShardID
	FirstIndex, EndIndex uint64
}

// Code implements codec.Value.
func (e *EntryRange) Code(c *codec.Codec) {
	e.Source.Code(c)
	c.Varint(&e.FirstIndex)
	c.Varint(&e.EndIndex)
}

// MissingEntriesError lists the ranges that are not buffered.
type MissingEntriesError struct {
	Ranges []EntryRange
}

func (e *MissingEntriesError) Error() string {
	return fmt.Sprintf("%d ranges of outbox entries are missing", len(e.Ranges))
}

// OmitBroadcastEntries removes from a result of CollectSlices the entries that a relayer has broadcast, and returns their ranges.
func (r *Relay) OmitBroadcastEntries(collected []protocol.Slice) (omitted []EntryRange) {
	for index := range collected {
		slice := &collected[index]
		source := slice.Source.Header.Shard
		if endIndex := min(r.broadcast[source].cursor.Index, getEnd(slice).Index); endIndex > slice.FirstIndex {
			omitted = append(omitted, EntryRange{Source: source, FirstIndex: slice.FirstIndex, EndIndex: endIndex})
			*slice = trimSlice(*slice, endIndex)
		}
	}
	return omitted
}

// RestoreEntries reverses OmitBroadcastEntries on a copy of proposed. It fails with *MissingEntriesError if it can succeed later.
// Each slice has at most one range, and omitted is in the order of proposed. The result can share entries with the inboxes.
func (r *Relay) RestoreEntries(proposed []protocol.Slice, omitted []EntryRange) ([]protocol.Slice, error) {
	r.alignInboxes()
	if err := r.checkRanges(omitted); err != nil {
		return nil, err
	}
	missing := slices.DeleteFunc(slices.Clone(omitted), func(named EntryRange) bool { return r.inbound[named.Source].holdsRange(named) })
	if len(missing) > 0 {
		return nil, &MissingEntriesError{Ranges: missing}
	}
	restored := slices.Clone(proposed)
	remaining := restored
	for _, named := range omitted {
		index := slices.IndexFunc(remaining, func(slice protocol.Slice) bool {
			return slice.Source.Header.Shard == named.Source && slice.FirstIndex == named.EndIndex
		})
		if index < 0 {
			return nil, fmt.Errorf("no slice of shard %d continues the omitted entries at index %d", named.Source, named.EndIndex)
		}
		slice := &remaining[index]
		remaining = remaining[index+1:]
		slice.FirstIndex, slice.Entries = named.FirstIndex, slices.Clip(joinEntries(r.inbound[named.Source].getRange(named), slice.Entries))
	}
	return restored, nil
}

func (r *Relay) checkRanges(ranges []EntryRange) error {
	var entryCount uint64
	for _, named := range ranges {
		if _, err := r.getInboundChannel(named.Source); err != nil {
			return err
		}
		if named.EndIndex <= named.FirstIndex || named.EndIndex-named.FirstIndex > protocol.MaxBlockCredits-entryCount {
			return fmt.Errorf("range from %d to %d is empty, or exceeds the block's %d credits",
				named.FirstIndex, named.EndIndex, protocol.MaxBlockCredits)
		}
		entryCount += named.EndIndex - named.FirstIndex
	}
	return nil
}

// EncodeOffer returns a payload of peer.TopicRelay with the buffered slices that hold ranges, or nil if there are none.
// A small range selects a whole segment, so the payload holds each segment once, and ends after the credits of one block.
func (r *Relay) EncodeOffer(ranges []EntryRange) ([]byte, error) {
	if err := r.checkRanges(ranges); err != nil {
		return nil, err
	}
	var offer []protocol.Slice
	isOffered, entryCount := map[*protocol.Slice]bool{}, 0
	for _, named := range ranges {
		segments := r.inbound[named.Source].segments
		for index := range segments {
			segment := &segments[index]
			isNamed := segment.FirstIndex < named.EndIndex && getEnd(segment).Index > named.FirstIndex
			if isNamed && !isOffered[segment] && len(offer) < protocol.MaxBlockSlices && entryCount < protocol.MaxBlockCredits {
				trimmed := trimSlice(*segment, named.FirstIndex)
				offer, isOffered[segment], entryCount = append(offer, trimmed), true, entryCount+len(trimmed.Entries)
			}
		}
	}
	if len(offer) == 0 {
		return nil, nil
	}
	return codec.Encode(&Message{Offer: offer}), nil
}

func (b *inbox) holdsRange(named EntryRange) bool {
	return len(b.segments) > 0 && b.segments[0].FirstIndex <= named.FirstIndex && named.EndIndex <= b.frontier.Size
}

// getRange requires holdsRange.
func (b *inbox) getRange(named EntryRange) (entries []protocol.OutboxEntry) {
	var parts [][]protocol.OutboxEntry
	for index := range b.segments {
		segment := &b.segments[index]
		if first, end := max(segment.FirstIndex, named.FirstIndex), min(getEnd(segment).Index, named.EndIndex); first < end {
			part := segment.Entries[first-segment.FirstIndex : end-segment.FirstIndex]
			if !areAdjacent(entries, part) {
				parts, entries = append(parts, entries), nil
			}
			entries = joinEntries(entries, part)
		}
	}
	if len(parts) == 0 {
		return entries
	}
	return slices.Concat(append(parts, entries)...)
}
