package replica

import (
	"slices"
	"time"

	"github.com/nalora/nalora/internal/consensus"
	"github.com/nalora/nalora/internal/peer"
)

// creditWait is the state of the credits that this validator holds and that no finalized block has.
type creditWait struct {
	// since is when they began to wait, or when the last block with credits was committed. It is zero without any.
	since         time.Time
	offeredAt     time.Time
	offeredHeight uint64 // The committed height at offeredAt.
}

// spreadWaitingCredits makes credits count as waiting work for every member once they are due. Only leaders receive credits,
// so each faulty leader could otherwise hold them back for an idle interval. A leader offers them to all members, and another
// member to the leaders, so that no honest leader is expected to propose credits that it lacks. A stall repeats no offer.
func (r *Replica) spreadWaitingCredits(now time.Time, status *consensus.Status, leaders []peer.ID) (tickAt time.Time) {
	wait, committed := &r.creditWait, r.chain.State().Committed()
	if !status.IsMember || !r.relay.HasWaitingCredits() {
		*wait = creditWait{}
		return time.Time{}
	}
	if wait.since.IsZero() {
		wait.since = now
	}
	dueAt := peer.PickLatest(wait.since.Add(computePacingExtension(status.WriteLatency)), wait.offeredAt).Add(status.GracePeriod)
	if now.Before(dueAt) {
		return dueAt
	}
	if wait.offeredAt.IsZero() || wait.offeredHeight < committed.Header.Height {
		wait.offeredAt, wait.offeredHeight = now, committed.Header.Height
		recipients := leaders
		if slices.Contains(leaders, r.self) {
			recipients = committed.Committee.Directory.NodeKeys
		}
		r.relay.OfferWaitingCredits(recipients)
	}
	return time.Time{}
}
