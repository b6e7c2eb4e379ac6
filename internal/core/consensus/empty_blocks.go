package consensus

import "time"

// Every node stores each block and its certificate, and a block without effect pays no fee. So a term has an allowance of those, which
// time and the other blocks refill. Members complain about a leader that has used it up, and an honest one slows down at half of it.

// emptyBlockBurst covers the blocks that restarted members need for their recovery.
const emptyBlockBurst = 128

// emptyBlockDebt is the used part of the allowance, as the time in which one block per periodicInterval repays it.
type emptyBlockDebt struct {
	repaidAt    time.Time
	lastEmptyAt time.Time // Zero if the newest block had an effect.
}

func (d *emptyBlockDebt) recordBlock(now time.Time, hasEffect bool) {
	if d.repaidAt.Before(now) {
		d.repaidAt = now
	}
	if hasEffect {
		d.repaidAt, d.lastEmptyAt = d.repaidAt.Add(-periodicInterval), time.Time{}
	} else {
		d.repaidAt, d.lastEmptyAt = d.repaidAt.Add(periodicInterval), now
	}
}

func (d *emptyBlockDebt) isExceeded(now time.Time) bool {
	return d.repaidAt.Sub(now) > emptyBlockBurst*periodicInterval
}

// getProposalHold returns until when a leader waits, or zero. Only a gateway whose batches are all skipped makes an honest one wait.
func (d *emptyBlockDebt) getProposalHold() time.Time {
	if d.lastEmptyAt.IsZero() || d.repaidAt.Sub(d.lastEmptyAt) < emptyBlockBurst/2*periodicInterval {
		return time.Time{}
	}
	return d.lastEmptyAt.Add(periodicInterval)
}
