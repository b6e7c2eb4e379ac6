package replica

import "time"

// HandOver makes the validator give up its duties before its process stops, and reports whether other members have taken them.
func (r *Replica) HandOver(now time.Time) (isDone bool) {
	r.isStopping = true
	r.updateResignation(now)
	return r.checker.IsHalted() || r.engine.HasHandedOver(now)
}

func (r *Replica) updateResignation(now time.Time) {
	committed := r.chain.State().Committed()
	r.engine.SetResigned(now, r.isStopping || r.config.Upgrades.IsLeftBehind(&committed.Committee.Document, committed.Registry))
}
