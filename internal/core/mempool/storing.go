package mempool

import (
	"slices"
	"time"
)

// storingPauseFactor lengthens the wait before a check by a multiple of the last one's duration. A fast machine thus lists a batch as
// early as ever, and a slow one verifies nothing while an honest leader serves the gateways.
const storingPauseFactor = 7

// SetStoring declares whether the validator stores blocks without verifying their batches.
func (p *Pool) SetStoring(isStoring bool) { p.isStoring = isStoring }

// TakeOverrun reports, once per signature check, that it is taking or has taken longer than any machine that keeps up needs.
func (p *Pool) TakeOverrun(now time.Time) (hasOverrun bool) {
	if hasOverrun = !p.verifier.overrunAt.IsZero() && !now.Before(p.verifier.overrunAt); hasOverrun {
		p.verifier.overrunAt = time.Time{}
	}
	return hasOverrun
}

// verifyOverdue verifies the share of a block of each gateway that has long been unserved, so that BuildWaitingList lists it. The
// honest members that keep up may hold under a third of the stake, and a faulty leader could then censor that gateway.
func (p *Pool) verifyOverdue(now time.Time) {
	var overdue []*entry
	gateways := p.listGateways()
	delay := min(maxVerificationDelay+storingPauseFactor*p.verifier.lastJobTime, listLifetime)
	for _, queue := range gateways {
		if now.Sub(queue.getWaitingSince()) < delay {
			continue
		}
		for index, cost := 0, 0; index < len(queue.entries) && cost <= MaxBatchCost/len(gateways); index++ {
			if cost += queue.entries[index].getCost(); isUnverified(queue.entries[index]) {
				overdue = append(overdue, queue.entries[index])
			}
		}
	}
	if len(overdue) == 0 || p.isLagging {
		return
	}
	if !slices.ContainsFunc(p.verifier.required, isAwaitingVerification) {
		p.verifier.required = overdue
	}
	p.StartVerifiers(now)
}
