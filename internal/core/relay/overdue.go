package relay

import (
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
)

// fullBlockCredits is at most what a proposer selects from a backlog, at the smallest credit limit.
const fullBlockCredits = 768

// channelWait is the wait of one channel's buffered entries for a finalized block.
type channelWait struct {
	arrivals      []arrival // Of the uncommitted entries, epoch changes and acknowledgements, oldest first.
	creditedIndex uint64    // The committed cursor at the last update.
	passedCount   int       // The full blocks in a row that have left a backlog in this channel without serving it.
	servedAt      time.Time // When a full block last left a backlog in this channel.
}

// arrival is the time at which the buffer first reached end.
type arrival struct {
	end progress
	at  time.Time
}

func (w *channelWait) getWaitingSince() time.Time {
	if len(w.arrivals) == 0 {
		return time.Time{}
	}
	return peer.PickLatest(w.arrivals[0].at, w.servedAt)
}

// computeWaitStart returns the time from which the channel's wait counts towards a due block, or zero. The wait of a heavy channel
// starts later, because every member holds its entries, and would offer them to the others after each slow view.
func (m *inboundChannel) computeWaitStart(now time.Time) time.Time {
	since := m.wait.getWaitingSince()
	if since.IsZero() || !m.isHeavy(now) || now.Before(m.offersUntil) {
		return since
	}
	return since.Add(heavyDeliveryInterval)
}

func hasEntries(segment protocol.Slice) bool { return len(segment.Entries) > 0 }

// UpdateCreditWaits returns since when a verified credit, epoch change or acknowledgement has been waiting for a
// finalized block, or zero. Only a full block restarts the wait, and only that of a channel with more than its share. So neither
// a trickle nor another channel hides censorship.
func (r *Relay) UpdateCreditWaits(now time.Time) (earliest time.Time) {
	committed, head := r.alignInboxes()
	var creditCount uint64
	for _, channel := range r.inbound {
		if channel != nil {
			creditCount += getCursor(committed, channel.source).Index - channel.wait.creditedIndex
		}
	}
	for _, channel := range r.inbound {
		if channel == nil {
			continue
		}
		wait, cursor := &channel.wait, getCursor(committed, channel.source)
		end := channel.updateArrivals(now, getProgress(committed, channel.source), getProgress(head, channel.source)).cursor
		share := uint64(fullBlockCredits / len(r.inbound))
		if cursor.Index >= wait.creditedIndex+share || len(wait.arrivals) == 0 {
			wait.passedCount = 0
		}
		// A proposer serves the channels in turn, so each has had one within as many full blocks as there are shards.
		if creditCount >= fullBlockCredits && end.Index > cursor.Index+share && wait.passedCount <= len(r.inbound) {
			wait.servedAt = now
			wait.passedCount++
		}
		wait.creditedIndex = cursor.Index
		earliest = peer.PickEarliest(earliest, channel.computeWaitStart(now))
	}
	return earliest
}

// updateArrivals drops the arrivals that are committed, or that neither the buffer nor the head has any more, and returns the buffer's end.
func (m *inboundChannel) updateArrivals(now time.Time, committed, head progress) (end progress) {
	wait := &m.wait
	if end = committed; len(m.segments) > 0 {
		end = progress{m.getEnd(), getAcknowledgement(&m.segments[len(m.segments)-1])}
	}
	wait.arrivals = slices.DeleteFunc(wait.arrivals, func(old arrival) bool {
		return !committed.isBefore(old.end) || (end.isBefore(old.end) && head.isBefore(old.end))
	})
	if last := len(wait.arrivals) - 1; committed.isBefore(end) && (last < 0 || wait.arrivals[last].end.isBefore(end)) {
		wait.arrivals = append(wait.arrivals, arrival{end, now})
	}
	return end
}

// listWaitingSegments returns each channel's segments up to its first unexecuted credit, or all without one, from the channel that
// has waited longest until they hold segmentEntries.
func (r *Relay) listWaitingSegments(now time.Time) (segments []protocol.Slice) {
	_, head := r.alignInboxes()
	channels := slices.DeleteFunc(slices.Clone(r.inbound), func(channel *inboundChannel) bool {
		return channel == nil || channel.computeWaitStart(now).After(now)
	})
	slices.SortStableFunc(channels, func(first, second *inboundChannel) int {
		return first.wait.getWaitingSince().Compare(second.wait.getWaitingSince())
	})
	entryCount := 0
	for _, channel := range channels {
		pending := getProgress(head, channel.source).dropKnownSegments(channel.segments)
		index := slices.IndexFunc(pending, hasEntries)
		if index < 0 && len(channel.wait.arrivals) > 0 {
			index = len(pending) - 1
		}
		if index >= 0 && entryCount < segmentEntries && len(segments)+index < protocol.MaxBlockSlices {
			segments, entryCount = append(segments, pending[:index+1]...), entryCount+len(pending[index].Entries)
		}
	}
	return segments
}

// OfferWaitingCredits offers members the credits that have waited longest, which proves to them that a block is due. It
// sends nothing while only an unfinalized block holds them.
func (r *Relay) OfferWaitingCredits(now time.Time, members []peer.ID) {
	r.offerSlices(members, r.listWaitingSegments(now))
}
