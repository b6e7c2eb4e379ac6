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
		since := max(submitted.submittedAt, source.progress.stalledAt)
		if source != destination && submitted.isDebited {
			since = max(since, destination.progress.stalledAt, source.progress.isolatedUntil, destination.progress.isolatedUntil)
		}
		if isFinal || w.Now()-since > settlementLimit {
			w.checkFact(tag, isFinal, "a transaction from shard %d to shard %d with debited=%t is not final %s after both could certify",
				source.id, destination.id, submitted.isDebited, settlementLimit)
		}
		return isFinal
	})
}
