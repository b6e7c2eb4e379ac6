package staking

import "github.com/nalora/nalora/protocol"

// canActivateTarget reports whether the epoch with nextStakes runs Registry.TargetVersion. The next committee must be able to
// execute it. The current one counts too, because only members vouch for the shard's gateways.
func (t *Transition) canActivateTarget(nextStakes []uint64) bool {
	registry := t.registry
	if !t.rules.RequiresActivationStake {
		return hasReadyQuorum(registry.Validators, nextStakes, registry.TargetVersion)
	}
	return protocol.IsActivationStake(registry.SumAnnouncedStake(), t.document.SumStake()) &&
		protocol.IsActivationStake(sumReadyStake(registry.Validators, nextStakes, registry.TargetVersion), sumStakes(nextStakes))
}
