package retry

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/peer"
)

// Bounds on the time after which a Request asks further sources.
const (
	MinTimeout = 100 * time.Millisecond
	// MaxTimeout is also the time after which it asks the same sources again.
	MaxTimeout = 750 * time.Millisecond
)

// Fetcher holds what the requests for one kind of data have shown about the sources and the link.
// Its Penalties include timeouts, which honest sources have too, so they only put a source last.
type Fetcher struct {
	Penalties
	random  *rand.Rand
	fanout  int
	timeout time.Duration
}

// New returns a Fetcher whose requests ask one source first, and fanout sources in each later attempt.
func New(random *rand.Rand, fanout int) *Fetcher {
	return &Fetcher{random: random, fanout: fanout, timeout: MinTimeout}
}

// SetFanout replaces the fanout of New.
func (f *Fetcher) SetFanout(fanout int) { f.fanout = fanout }

// Request is the retry state of one missing item. The zero value is due at once.
type Request struct {
	asked     []peer.ID // The sources of the current round, in order.
	awaited   []peer.ID // The sources of the last attempt that have not responded.
	startedAt time.Time // The time of the round's first attempt.
	repeatAt  time.Time // The earliest start of the next round.
	dueAt     time.Time
}

// Postpone makes no attempt due before until.
func (r *Request) Postpone(until time.Time) { r.dueAt = peer.PickLatest(r.dueAt, until) }

// IsDue reports whether Fetcher.SelectSources may return a source. It saves building the list of sources.
func (r *Request) IsDue(now time.Time) bool { return !now.Before(r.dueAt) }

// IsStarted reports whether a source has been asked in the current round.
func (r *Request) IsStarted() bool { return len(r.asked) > 0 }

// CountSources returns the number of sources asked in the current round.
func (r *Request) CountSources() int { return len(r.asked) }

// GetRetryTime returns when to call Fetcher.SelectSources again with the same sources, or zero if there are none.
func (r *Request) GetRetryTime(now time.Time) time.Time {
	switch {
	case !r.IsDue(now):
		return r.dueAt
	case r.repeatAt.After(now):
		return r.repeatAt
	}
	return time.Time{}
}

// RecordRefusal records that source has responded without the item. Once all sources of the last attempt have, the
// next attempt is due.
func (r *Request) RecordRefusal(source peer.ID) {
	if index := slices.Index(r.awaited, source); index >= 0 {
		if r.awaited = slices.Delete(r.awaited, index, index+1); len(r.awaited) == 0 {
			r.dueAt = time.Time{}
		}
	}
}

// SelectSources returns the sources to ask now, which are none unless an attempt is due. It penalizes those that
// let the last attempt time out. It takes preferred first, unless that is zero, then the others in random order,
// and ignored sources last.
func (f *Fetcher) SelectSources(now time.Time, request *Request, preferred peer.ID, sources []peer.ID) []peer.ID {
	if !request.IsDue(now) {
		return nil
	}
	f.PenalizeTimeouts(now, request)
	isAsked := func(source peer.ID) bool { return slices.Contains(request.asked, source) }
	candidates := slices.DeleteFunc(slices.Clone(sources), func(source peer.ID) bool { return source == preferred })
	if preferred != (peer.ID{}) {
		candidates = append(candidates, preferred)
	}
	switch {
	case slices.ContainsFunc(candidates, func(source peer.ID) bool { return !isAsked(source) }):
		candidates = slices.DeleteFunc(candidates, isAsked)
	case now.Before(request.repeatAt):
		return nil
	default:
		request.asked = nil
	}
	if len(candidates) == 0 {
		return nil
	}
	sourceCount := f.fanout
	if !request.IsStarted() {
		sourceCount, request.startedAt = 1, now
	}
	f.SortSources(now, preferred, candidates)
	selected := candidates[:min(sourceCount, len(candidates))]
	request.asked, request.awaited = append(request.asked, selected...), slices.Clone(selected)
	request.dueAt, request.repeatAt = now.Add(f.timeout), now.Add(MaxTimeout)
	return selected
}

// PenalizeTimeouts is the first step of SelectSources, for a caller that may drop request instead.
func (f *Fetcher) PenalizeTimeouts(now time.Time, request *Request) {
	if request.IsDue(now) {
		for _, source := range request.awaited {
			f.AddPenalty(now, source)
		}
		request.awaited = nil
	}
}

// SortSources puts preferred first, the others in random order, and ignored sources last.
func (f *Fetcher) SortSources(now time.Time, preferred peer.ID, sources []peer.ID) {
	getRank := func(source peer.ID) int {
		switch {
		case f.IsIgnored(now, source):
			return 2
		case source != preferred:
			return 1
		}
		return 0
	}
	f.random.Shuffle(len(sources), func(first, second int) { sources[first], sources[second] = sources[second], sources[first] })
	slices.SortStableFunc(sources, func(first, second peer.ID) int { return getRank(first) - getRank(second) })
}

// RecordFailure penalizes source for invalid data or for a claim that it did not deliver, and counts as its refusal.
func (f *Fetcher) RecordFailure(now time.Time, request *Request, source peer.ID) {
	f.AddPenalty(now, source)
	request.RecordRefusal(source)
}

// RecordDelivery resets request, whose item arrived from source at receivedAt. The timeout follows twice the response
// time. It rises only if sources that were asked later were no faster, so one slow source cannot raise it.
func (f *Fetcher) RecordDelivery(receivedAt time.Time, request *Request, source peer.ID) {
	if request.IsStarted() && source == request.asked[0] {
		measured := min(max(2*receivedAt.Sub(request.startedAt), MinTimeout), MaxTimeout)
		if measured < f.timeout || len(request.asked) > 1 {
			f.timeout = measured
		}
	}
	*request = Request{}
}
