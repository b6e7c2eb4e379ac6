//go:build version6

package staking

// RecordPledge counts one protocol.KindPledge.
func (t *Transition) RecordPledge() { t.modifyRegistry().PledgeCount++ }
