package relay

import (
	"fmt"
	"maps"
	"time"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// After a slow view or a change of the term, every member offers the same waiting entries to leaders that usually hold them. So a large
// offer is only announced, and its recipient requests what it lacks.

// maxUnannouncedCost is the cost of the largest offer that is sent without a request, in entries and segmentCost per slice.
const maxUnannouncedCost = 256

// announcements is the state of one channel's announced offers.
type announcements struct {
	sentEnds      map[peer.ID]progress // By recipient, until it has requested them.
	requestedEnds map[peer.ID]requestedEnd
}

// requestedEnd is the end of an announcement that this validator has requested from its sender.
type requestedEnd struct {
	end progress
	at  time.Time
}

func getEndProgress(slice *protocol.Slice) progress {
	return progress{getEnd(slice), getAcknowledgement(slice)}
}

// offerSlices sends or announces buffered slices, whose segments of one source must be adjacent and in order.
func (r *Relay) offerSlices(recipients []peer.ID, offer []protocol.Slice) {
	cost := 0
	for index := range offer {
		cost += segmentCost + len(offer[index].Entries)
	}
	if cost <= maxUnannouncedCost {
		r.sendOffer(recipients, &Message{Offer: offer})
		return
	}
	var ends []ChannelProgress
	for index := range offer {
		if source := offer[index].Source.Header.Shard; index+1 == len(offer) || offer[index+1].Source.Header.Shard != source {
			ends = append(ends, ChannelProgress{source, getEndProgress(&offer[index])})
		}
	}
	for _, announced := range ends {
		sentEnds := r.inbound[announced.Source].sentEnds
		maps.DeleteFunc(sentEnds, func(_ peer.ID, end progress) bool {
			return !getProgress(r.alignedWith[0], announced.Source).isBefore(end)
		})
		for _, recipient := range recipients {
			sentEnds[recipient] = sentEnds[recipient].pickLater(announced.progress)
		}
	}
	r.sendToOthers(recipients, &Message{Announcement: ends})
}

// getInboundChannel fails unless source is another shard.
func (r *Relay) getInboundChannel(source protocol.ShardID) (*inboundChannel, error) {
	if int(source) >= len(r.inbound) || r.inbound[source] == nil {
		return nil, fmt.Errorf("%w %d as the source of a channel", protocol.ErrUnknownShard, source)
	}
	return r.inbound[source], nil
}

// handleAnnouncement requests the channels in which from holds more than this validator.
func (r *Relay) handleAnnouncement(now time.Time, from peer.ID, ends []ChannelProgress, head *ledger.Version) error {
	var request []ChannelProgress
	for _, announced := range ends {
		channel, err := r.getInboundChannel(announced.Source)
		if err != nil {
			return err
		}
		buffered := channel.getBufferedProgress(head)
		if buffered.isBefore(announced.progress) && !channel.hasHonestSupplier(now, announced.progress, head.Committee) {
			channel.requestedEnds[from] = requestedEnd{announced.progress, now}
			request = append(request, ChannelProgress{announced.Source, buffered})
		}
	}
	if len(request) > 0 {
		r.config.Network.Send(from, peer.TopicRelay, codec.Encode(&Message{Request: request}))
	}
	return nil
}

// hasHonestSupplier reports whether members with a third of the stake have just been asked for everything up to end.
func (a *announcements) hasHonestSupplier(now time.Time, end progress, committee *protocol.Committee) bool {
	maps.DeleteFunc(a.requestedEnds, func(_ peer.ID, requested requestedEnd) bool { return now.Sub(requested.at) >= deliveryInterval })
	var stake uint64
	for index, member := range committee.Directory.NodeKeys {
		if requested, isRequested := a.requestedEnds[member]; isRequested && !requested.end.isBefore(end) {
			stake += committee.Document.Members[index].Stake
		}
	}
	return protocol.IntersectsQuorums(stake, committee.Document.SumStake())
}

// handleRequest responds at most once to each announcement, so a requester cannot multiply this validator's upload.
func (r *Relay) handleRequest(from peer.ID, request []ChannelProgress, head *ledger.Version) error {
	var offer []protocol.Slice
	for _, requested := range request {
		channel, err := r.getInboundChannel(requested.Source)
		if err != nil {
			return err
		}
		end := channel.sentEnds[from]
		delete(channel.sentEnds, from)
		known := requested.pickLater(getProgress(head, requested.Source))
		for _, segment := range known.dropKnownSegments(channel.segments) {
			if !known.isBefore(end) {
				break
			}
			offer, known = append(offer, trimSlice(segment, known.cursor.Index)), getEndProgress(&segment)
		}
	}
	r.sendOffer([]peer.ID{from}, &Message{Offer: offer[:min(len(offer), protocol.MaxBlockSlices)]})
	return nil
}
