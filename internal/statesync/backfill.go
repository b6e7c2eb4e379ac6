package statesync

import (
	"time"

	"github.com/nalora/nalora/internal/chain"
	"github.com/nalora/nalora/internal/peer"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	// backfillInterval limits backfill to about 20 MB/s, so that it leaves the core and the disk to consensus.
	backfillInterval = 50 * time.Millisecond
	// The pause doubles with each consecutive failure.
	maxBackfillDoublings  = 5
	failuresBeforeWarning = 7
)

// backfill fetches what a snapshot skipped, one request at a time.
type backfill struct {
	exchange
	gap                          chain.Gap // Of the outstanding request.
	nextAt                       time.Time
	failureCount, selectionCount int
	// snapshotSource served the newest snapshot.
	snapshotSource peer.ID
	// offeringSource has reported that it stores blocks of a gap. Offers are unverified, so they get every other attempt.
	offeringSource peer.ID
	hasTriedOffer  bool
}

func (s *Syncer) tickBackfill(now time.Time) time.Time {
	b, gaps := &s.backfill, s.chain.ListGaps()
	if b.checkTimeout(now) {
		s.finishBackfill(now, errTimeout)
	}
	switch {
	case b.isBusy || len(gaps) == 0 || s.download.isBusy:
		return b.deadline
	case now.Before(b.nextAt):
		return b.nextAt
	}
	if b.source == (peer.ID{}) {
		b.source = s.selectBackfillSource(now)
		if b.source == (peer.ID{}) {
			return time.Time{}
		}
	}
	// The oldest gap comes first, but one that no source can fill must not block the others.
	b.gap = gaps[0]
	if b.failureCount > 0 {
		b.gap = gaps[s.config.Random.IntN(len(gaps))]
	}
	if b.gap.NextHash < b.gap.End {
		s.sendRequest(now, &b.exchange, KindGetHashes, &RangeRequest{b.gap.NextHash, b.gap.End})
	} else {
		s.sendRequest(now, &b.exchange, KindGetBackfill, &RangeRequest{FirstHeight: b.gap.NextBlock})
	}
	return b.deadline
}

// selectBackfillSource takes turns between an offer, the current sources and earlier ones, because after a
// turnover every current source may have joined by snapshot too. It returns zero if there is none.
func (s *Syncer) selectBackfillSource(now time.Time) (source peer.ID) {
	b := &s.backfill
	b.hasTriedOffer = !b.hasTriedOffer && b.offeringSource != (peer.ID{})
	if b.hasTriedOffer {
		source, b.offeringSource = b.offeringSource, peer.ID{}
		return source
	}
	var formerSources []peer.ID
	if b.snapshotSource != (peer.ID{}) {
		formerSources = append(formerSources, b.snapshotSource)
	}
	if b.failureCount > 0 && s.config.ListFormerSources != nil {
		formerSources = append(formerSources, s.config.ListFormerSources()...)
	}
	b.selectionCount++
	if (b.failureCount == 0 || b.selectionCount%2 == 1) && len(formerSources) > 0 {
		return formerSources[s.config.Random.IntN(len(formerSources))]
	}
	source, _ = s.sources.selectNext(now)
	return source
}

func (s *Syncer) handleBackfill(now time.Time, header Envelope, body []byte) (err error) {
	gap := s.backfill.gap
	switch {
	case header.Kind != KindData:
		s.finishBackfill(now, errRefused)
	case gap.NextHash < gap.End:
		run := new(chain.HashRun)
		if err = codec.Decode(body, run); err == nil {
			s.chain.BackfillHashes(gap, run, s.finishBackfill)
		}
	default:
		var runs RunList
		if err = codec.Decode(body, &runs); err == nil {
			s.chain.BackfillBlocks(gap, runs, s.finishBackfill)
		}
	}
	if err != nil {
		s.finishBackfill(now, err)
	}
	return err
}

func (s *Syncer) finishBackfill(now time.Time, err error) {
	b := &s.backfill
	b.isBusy = false
	if err != nil {
		b.failureCount++
		if b.failureCount == failuresBeforeWarning {
			s.config.Logger.Warn("no source has supplied the blocks that a snapshot skipped; still trying",
				"height", b.gap.NextBlock, "reason", err)
		}
		b.source = peer.ID{}
		for _, source := range s.sources.list() { // Those that have the blocks answer with an offer.
			s.sendInventory(source)
		}
	} else {
		b.failureCount = 0
		if len(s.chain.ListGaps()) == 0 {
			s.config.Logger.Info("backfill is complete", "first_height", s.chain.GetFirstHeight())
		}
	}
	b.nextAt = now.Add(backfillInterval << min(b.failureCount, maxBackfillDoublings))
}
