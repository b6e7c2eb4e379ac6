package consensus

import (
	"time"

	"github.com/nalora/nalora/protocol"
)

// confirmationState is what a validator needs in order to report PhaseRecovered. A warm probe lets it vote, but the third of the
// stake that replied can consist of Byzantine members and one stale honest member. Only a quorum's replies bound the forgotten votes.
type confirmationState struct {
	nonce      uint64 // Of the newest probe.
	hasReplied []bool // By member index, to any probe of this recovery.
	// fence is what the fence would have been at the time when a quorum had replied, or zero until then.
	fence uint64
	// notarizedHash names the highest notarized block at that time, or is zero if the epoch had none.
	notarizedHash protocol.Hash
}

// advanceConfirmation repeats the probe of a validator that has a fence, until a quorum has replied.
func (e *Engine) advanceConfirmation(now time.Time) {
	recovery, confirmation, epoch := &e.recovery, &e.recovery.confirmation, e.epoch
	if recovery.phase == PhaseProbing || recovery.phase == PhaseRecovered || confirmation.fence != 0 {
		return
	}
	repliedStake := epoch.sumStake(func(index int) bool { return index == epoch.selfIndex || confirmation.hasReplied[index] })
	if !protocol.IsQuorum(repliedStake, epoch.totalStake) {
		e.sendProbe(now)
		return
	}
	confirmation.fence = max(recovery.fence, epoch.view-1+fenceDistance)
	if certificate := epoch.getBlockCertificate(epoch.notarizedView); certificate != nil {
		confirmation.notarizedHash = certificate.Vote.HeaderHash
	}
}

// confirmRecovery runs when the tip has advanced to a block that does not close the current epoch. If its view is above the
// confirmed fence, every forgotten vote is obsolete, and no earlier process of this validator can have reached a later epoch.
func (e *Engine) confirmRecovery() {
	if fence := e.recovery.confirmation.fence; fence != 0 && e.epoch.committedView > max(fence, e.recovery.fence) {
		e.finishRecovery()
	}
}

// confirmRecoveryAtClosing runs when closing has ended the current epoch. The signers of an earlier finalization of that block would
// have stored its notarization, the probe would have reached one of them, and no other block is notarized in a later view. So if the
// probe found another block, no earlier process has signed in a later epoch.
func (e *Engine) confirmRecoveryAtClosing(closing *protocol.Certificate) {
	confirmation := &e.recovery.confirmation
	if confirmation.fence != 0 && !e.epoch.hasSuccessor && closing.Vote.HeaderHash != confirmation.notarizedHash {
		e.finishRecovery()
	}
}

func (e *Engine) finishRecovery() {
	e.recovery = recoveryState{fence: e.recovery.fence, hasCaughtUp: true}
	e.log.setComplete(true)
	e.setPhase(PhaseRecovered)
}
