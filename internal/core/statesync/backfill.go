package statesync

import (
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/chain/blockstore"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	// backfillPauseFactor is the pause after a response, in units of the time that storing it took. It leaves three
	// quarters of the core and the disk to consensus.
	backfillPauseFactor = 3
	roundsBeforeWarning = 5
	// After roundsBeforeSkip without a delivery, the next block may be lost everywhere, and a source may respond with later ones.
	roundsBeforeSkip = 2
	// budgetCheckInterval is the pause of a backfill for which the disk budget has no room.
	budgetCheckInterval = 250 * time.Millisecond
)

// backfill fetches what a snapshot skipped, one response at a time.
type backfill struct {
	requester
	gap       blockstore.Gap // The gap of the newest request.
	isStoring bool
	// offers holds the peers that have claimed or delivered blocks of a gap, oldest first. They need not be sources.
	offers           []peer.ID
	failedRoundCount int
	// isFailing means that the source asked first has not delivered, or that there is none.
	isFailing bool
}

func (b *backfill) recordOffer(source peer.ID) {
	if !slices.Contains(b.offers, source) {
		b.offers = append(b.offers, source)
	}
}

func (s *Syncer) tickBackfill(now time.Time) time.Time {
	b, gaps := &s.backfill, s.chain.ListGaps()
	if b.isStoring || len(gaps) == 0 || s.isReceivingData() {
		return time.Time{}
	}
	if !b.request.IsDue(now) {
		return b.request.GetRetryTime(now)
	}
	// Header hashes do not wait for room: without them the node cannot verify the archive, and so cannot delete anything.
	if !s.chain.HasBackfillRoom(targetRunBytes) {
		if gaps = slices.DeleteFunc(slices.Clone(gaps), func(gap blockstore.Gap) bool { return gap.NextHash >= gap.End }); len(gaps) == 0 {
			return now.Add(budgetCheckInterval)
		}
	}
	// After a turnover every current source may have joined by snapshot too.
	sources := slices.Clone(s.config.ListSources())
	for _, source := range slices.Concat(s.config.ListFormerSources(), b.offers) {
		if !slices.Contains(sources, source) {
			sources = append(sources, source)
		}
	}
	b.isFailing = b.isFailing || len(sources) == 0 // The only member of a committee depends on its followers' offers.
	var preferred peer.ID
	if index := slices.IndexFunc(b.offers, func(id peer.ID) bool { return !b.IsIgnored(now, id) }); index >= 0 {
		preferred = b.offers[index]
	}
	wasStarted := b.request.IsStarted()
	for _, source := range s.selectSources(now, &b.requester, preferred, sources) {
		b.isFailing = b.isFailing || wasStarted
		if b.request.CountSources() == 1 {
			s.beginBackfillRound(gaps, wasStarted)
		}
		b.offers = slices.DeleteFunc(b.offers, func(id peer.ID) bool { return id == source })
		switch {
		case b.gap.NextHash < b.gap.End:
			s.sendRequest(now, &b.requester, source, KindGetHashes, &RangeRequest{b.gap.NextHash, b.gap.End})
		case b.failedRoundCount >= roundsBeforeSkip:
			s.sendRequest(now, &b.requester, source, KindGetBackfill, &RangeRequest{b.gap.NextBlock, b.gap.End})
		default:
			s.sendRequest(now, &b.requester, source, KindGetBackfill, &RangeRequest{FirstHeight: b.gap.NextBlock})
		}
	}
	return b.request.GetRetryTime(now)
}

// beginBackfillRound takes the oldest gap first, but one that no source can fill must not block the others.
func (s *Syncer) beginBackfillRound(gaps []blockstore.Gap, hasRoundFailed bool) {
	b := &s.backfill
	if hasRoundFailed {
		if b.failedRoundCount++; b.failedRoundCount == roundsBeforeWarning {
			s.config.Logger.Warn("no source has supplied the blocks that a snapshot skipped; still trying", "height", b.gap.NextBlock)
		}
	}
	isSameGap := func(gap blockstore.Gap) bool { return gap.End == b.gap.End }
	index := slices.IndexFunc(gaps, isSameGap)
	if hasRoundFailed || index < 0 {
		index = (index + 1) % len(gaps)
	}
	if b.gap != gaps[index] {
		b.gap = gaps[index]
		b.requestID++
	}
}

func (s *Syncer) handleBackfill(received *response) (err error) {
	b, now, from, body := &s.backfill, received.receivedAt, received.source, received.body
	if received.RequestID != b.requestID || b.isStoring {
		return nil
	}
	if received.Kind != KindData || !slices.Contains(s.chain.ListGaps(), b.gap) {
		b.RecordFailure(now, &b.request, from)
		return nil
	}
	isShort := false
	finishStoring := func(doneAt time.Time, err error) {
		b.isStoring = false
		if err != nil {
			s.failSource(doneAt, &b.requester, from, err)
			return
		}
		s.measureLink(doneAt, received)
		b.RecordDelivery(now, &b.request, from)
		b.request.Postpone(doneAt.Add(backfillPauseFactor * doneAt.Sub(now)))
		s.finishBackfill(doneAt, from, isShort)
	}
	b.isStoring = true
	if b.gap.NextHash < b.gap.End {
		run := new(blockstore.HashRun)
		if err = codec.Decode(body, run); err == nil {
			s.chain.BackfillHashes(b.gap, run, finishStoring)
		}
	} else {
		var runs RunList
		if err = codec.Decode(body, &runs); err == nil {
			isShort = len(body) < targetRunBytes/2 && len(runs) < maxMessageRuns &&
				len(runs[len(runs)-1].Blocks) < blockstore.MaxRunBlocks/2
			storeRuns := s.chain.BackfillBlocks
			if b.failedRoundCount >= roundsBeforeSkip {
				storeRuns = s.chain.BackfillPastHole
			}
			storeRuns(b.gap, runs, finishStoring)
		}
	}
	if err != nil {
		finishStoring(now, err)
	}
	return err
}

// finishBackfill asks the same source next, unless its response was short: it could go on with one block at a time.
func (s *Syncer) finishBackfill(now time.Time, source peer.ID, isShort bool) {
	b := &s.backfill
	b.failedRoundCount, b.isFailing = 0, false
	b.recordOffer(source)
	if len(s.chain.ListGaps()) == 0 {
		b.offers = nil
		s.config.Logger.Info("backfill is complete", "first_height", s.chain.GetFirstHeight())
	} else if isShort {
		b.AddPenalty(now, source)
	}
}
