package relay

import (
	"slices"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/protocol"
)

const (
	// MaxCreditLimit is the largest creditLimit of CollectSlices.
	MaxCreditLimit = 8192
	// segmentCost is the number of credits that cost about as much as a segment's certificate.
	segmentCost = 32
)

// selection is the part of one channel's buffer that continues the head.
type selection struct {
	channel       *inboundChannel
	segments      []protocol.Slice
	selectedCount int
}

// selectSegments takes one segment from each included channel in turn, until it has creditLimit credits. The
// first channel rotates with the height. A first segment within its channel's equal share is taken even
// beyond the limit, so a backlog from one shard does not delay the others.
func (r *Relay) selectSegments(head *ledger.Version, creditLimit int, isIncluded func(*inboundChannel) bool) (selections []selection) {
	for offset := range r.inbound {
		channel := r.inbound[(head.Header.Height+uint64(offset))%uint64(len(r.inbound))]
		if channel == nil || !isIncluded(channel) {
			continue
		}
		if pending := getProgress(head, channel.source).dropKnownSegments(channel.segments); len(pending) > 0 {
			selections = append(selections, selection{channel: channel, segments: pending})
		}
	}
	totalCost := 0
	for round, hasTaken := 0, true; hasTaken; round++ {
		hasTaken = false
		for index := range selections {
			selected := &selections[index]
			if round >= len(selected.segments) {
				continue
			}
			cost := segmentCost + len(trimSlice(selected.segments[round], getCursor(head, selected.channel.source).Index).Entries)
			isWithinShare := round == 0 && cost <= creditLimit/len(r.inbound)
			if totalCost < creditLimit || isWithinShare {
				selected.selectedCount++
				totalCost, hasTaken = totalCost+cost, true
			}
		}
	}
	return selections
}

// appendSlices appends what the selected segments hold beyond known, as one slice per source epoch.
func (s *selection) appendSlices(collected []protocol.Slice, known progress) []protocol.Slice {
	for index, segment := range known.dropKnownSegments(s.segments[:s.selectedCount]) {
		if last := len(collected) - 1; index > 0 && collected[last].NextDocument == nil {
			collected[last] = joinSlices(collected[last], segment)
		} else {
			collected = append(collected, trimSlice(segment, known.cursor.Index))
		}
	}
	return collected
}

// CollectSlices returns the slices for a proposal on top of the state's head. They usually hold at most
// one segment more than creditLimit, and never more than protocol.MaxBlockCredits.
func (r *Relay) CollectSlices(creditLimit int) (collected []protocol.Slice) {
	_, head := r.alignInboxes()
	for _, selected := range r.selectSegments(head, creditLimit, func(*inboundChannel) bool { return true }) {
		collected = selected.appendSlices(collected, getProgress(head, selected.channel.source))
	}
	return collected
}

// HasPendingSlices reports whether CollectSlices would return a slice, which may be without credits.
func (r *Relay) HasPendingSlices() bool {
	_, head := r.alignInboxes()
	return slices.ContainsFunc(r.inbound, func(channel *inboundChannel) bool {
		return channel != nil && len(getProgress(head, channel.source).dropKnownSegments(channel.segments)) > 0
	})
}
