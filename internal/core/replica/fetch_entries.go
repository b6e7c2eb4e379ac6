package replica

import (
	"time"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/core/relay"
)

// entryFetch is the request for the outbox entries that a proposal names and this validator lacks.
type entryFetch struct {
	missingItem
	leader peer.ID
	first  relay.EntryRange
}

// requireEntries requests ranges from leader when due, and returns the time of the next attempt.
func (f *fetcher) requireEntries(now time.Time, leader peer.ID, ranges []relay.EntryRange) (retryAt time.Time) {
	state := &f.entries
	if state.leader != leader || state.first != ranges[0] {
		*state = entryFetch{missingItem: newMissingItem(now.Add(fetchDelay)), leader: leader, first: ranges[0]}
	}
	if len(f.batchSources.SelectSources(now, &state.Request, leader, nil)) > 0 {
		f.send(leader, &FetchMessage{Kind: FetchEntryRequest, Ranges: ranges})
	}
	return state.GetRetryTime(now)
}

// serveEntries responds with an offer, which the requester's relay verifies like any other.
func (f *fetcher) serveEntries(now time.Time, requester peer.ID, ranges []relay.EntryRange) (err error) {
	f.sendWithinBudget(now, requester, peer.TopicRelay, func() (payload []byte) {
		payload, err = f.relay.EncodeOffer(ranges)
		return payload
	})
	return err
}
