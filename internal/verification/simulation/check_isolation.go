package simulation

import (
	"slices"
	"time"
)

// settlementLimit leaves time for one certificate in each of two shards, and for a change of relay.
const settlementLimit = 2*certificationLimit + 2*time.Second

// checkSettlementTimes checks that a transfer becomes final whenever the shards that it involves can certify
// and reach each other, whatever happens to the rest. It counts those that settled beside a stalled shard.
func (w *world) checkSettlementTimes() {
	for _, s := range w.shards {
		s.recordInterruptedDownloads()
	}
	w.ledger.unsettled = slices.DeleteFunc(w.ledger.unsettled, func(submitted *submission) bool {
		source, destination := w.shards[submitted.Sender.Shard], w.shards[submitted.Recipient.Shard]
		isOtherShardStalled := slices.ContainsFunc(w.shards, func(s *shard) bool {
			return s != source && s != destination && max(s.progress.stalledAt, s.progress.isolatedUntil) > submitted.submittedAt
		})
		tag := TagLiveness
		if isOtherShardStalled {
			tag = TagIsolation
		}
		isFinal := w.ledger.isFinal(submitted)
		since := max(submitted.submittedAt, source.progress.stalledAt, source.progress.interruptedAt)
		needsDestination := source != destination && submitted.isDebited
		if needsDestination {
			since = max(since, destination.progress.stalledAt, destination.progress.interruptedAt,
				source.progress.isolatedUntil, destination.progress.isolatedUntil)
		}
		waited := w.Now() - since
		if waited > settlementLimit {
			if waited -= source.sumCatchUpTime(since, w.Now()); needsDestination {
				waited -= destination.sumCatchUpTime(since, w.Now())
			}
		}
		if isFinal || waited > settlementLimit {
			w.checkFact(tag, isFinal, "a transaction from shard %d to shard %d with debited=%t is not final %s after both could certify",
				source.id, destination.id, submitted.isDebited, settlementLimit)
		}
		return isFinal
	})
}

// recordInterruptedDownloads covers members that faults restart in turn while they download. The running ones can be a quorum at every
// check, although none has had the time to catch up. The liveness checker still bounds each uninterrupted download.
func (s *shard) recordInterruptedDownloads() {
	committee := s.getCommittee()
	for _, h := range s.validators {
		h.hasInterruptedDownload = h.hasInterruptedDownload && (h.process == nil || h.getHeight() < uint64(len(s.history)))
	}
	if !hasQuorum(&committee.Document, func(index int) bool {
		h := s.hostsByID[committee.Directory.NodeKeys[index]][0]
		return h.isHealthy() && !h.hasInterruptedDownload
	}) {
		s.progress.interruptedAt = s.Now()
	}
}
