package datagramserver

import (
	"container/list"
	"time"

	"github.com/nalora/nalora/api/datagram"
	"github.com/nalora/nalora/internal/gateway/httplimit"
	"github.com/nalora/nalora/internal/gateway/ticket"
	"github.com/nalora/nalora/internal/httpserver/fairshare"
)

const (
	// maxWait is the time after which a request is refused instead of started. The refusal arrives before its client repeats it.
	maxWait = 150 * time.Millisecond
	// maxDeferredWait replaces it for a request that has been refused before. Such retries thus delay a first attempt no longer.
	maxDeferredWait = 50 * time.Millisecond
	// maxBacklogCount bounds the requests of one backlog, at about 800 bytes each.
	maxBacklogCount = 8192
)

// arrival is an authentic request.
type arrival struct {
	*datagram.Request
	id      datagram.ExchangeID
	keys    datagram.Keys
	session ticket.Session
	client  *httplimit.Client
	from    path

	expiresAt     time.Time
	flow          *flow
	inFlow, inAge *list.Element
}

// flow holds the arrivals of one source, oldest first.
type flow struct {
	source   fairshare.Source
	arrivals list.List
	turn     *list.Element
}

// backlog holds the requests that wait for CPU time, which the kernel would drop without regard to their sender or age. It serves their
// sources in turn. It is not safe for concurrent use.
type backlog struct {
	flows           map[fairshare.Source]*flow
	turns           list.List // Of the flows.
	first, deferred list.List // The arrivals by their Request.IsDeferred, oldest first.
}

func newBacklog() *backlog { return &backlog{flows: map[fairshare.Source]*flow{}} }

func (b *backlog) countArrivals() int { return b.first.Len() + b.deferred.Len() }

func (b *backlog) countSourceArrivals(source fairshare.Source) int {
	if found := b.flows[source]; found != nil {
		return found.arrivals.Len()
	}
	return 0
}

func (b *backlog) getAgeList(member *arrival) *list.List {
	if member.IsDeferred {
		return &b.deferred
	}
	return &b.first
}

func (b *backlog) addArrival(now time.Time, source fairshare.Source, added *arrival) {
	if added.flow = b.flows[source]; added.flow == nil {
		added.flow = &flow{source: source}
		added.flow.turn, b.flows[source] = b.turns.PushBack(added.flow), added.flow
	}
	if added.expiresAt = now.Add(maxWait); added.IsDeferred {
		added.expiresAt = now.Add(maxDeferredWait)
	}
	added.inFlow, added.inAge = added.flow.arrivals.PushBack(added), b.getAgeList(added).PushBack(added)
}

// takeNext returns the oldest arrival of the next source, or nil.
func (b *backlog) takeNext() *arrival {
	turn := b.turns.Front()
	if turn == nil {
		return nil
	}
	b.turns.MoveToBack(turn)
	return b.removeArrival(turn.Value.(*flow).arrivals.Front())
}

// takeExcess returns an arrival that has waited too long or exceeds keptCount, or nil.
func (b *backlog) takeExcess(now time.Time, keptCount int) *arrival {
	for _, oldest := range [...]*list.Element{b.deferred.Front(), b.first.Front()} {
		if oldest != nil && (b.countArrivals() > keptCount || now.After(oldest.Value.(*arrival).expiresAt)) {
			return b.removeArrival(oldest)
		}
	}
	return nil
}

func (b *backlog) removeArrival(element *list.Element) *arrival {
	removed := element.Value.(*arrival)
	b.getAgeList(removed).Remove(removed.inAge)
	if removed.flow.arrivals.Remove(removed.inFlow); removed.flow.arrivals.Len() == 0 {
		b.turns.Remove(removed.flow.turn)
		delete(b.flows, removed.flow.source)
	}
	return removed
}
