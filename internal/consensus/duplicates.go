package consensus

import (
	"time"

	"github.com/nalora/nalora/internal/peer"
	"github.com/nalora/nalora/protocol"
)

// admitInstance reports whether a message comes from the one instance of its sender that this validator listens to. That is
// the first that it has heard, until that one misses a heartbeat. Any other instance is told so, and gets no probe reply.
func (e *Engine) admitInstance(now time.Time, from peer.ID, message *Message) bool {
	sender, instanceID := e.detector.links[from], message.Sender.InstanceID
	if sender == nil {
		return true
	}
	if sender.instanceID == instanceID || sender.heardAt.IsZero() || !now.Before(e.getLeaseEnd(from)) {
		sender.instanceID = instanceID
		return true
	}
	if message.RefusedInstanceID == 0 && !isAnsweredRecently(now, sender.refusalSentAt) {
		sender.refusalSentAt = now
		e.sendMessage(from, &Message{RefusedInstanceID: instanceID})
	}
	return false
}

// getLeaseEnd returns when another instance may replace the one of a member that has been silent.
func (e *Engine) getLeaseEnd(member peer.ID) time.Time {
	index := e.epoch.memberIndexes[member]
	leaseEnd := e.detector.getSilenceStart(member).Add(pingInterval + e.timing.getGracePeriod())
	return peer.PickEarliest(leaseEnd, e.getSilenceDeadline(index))
}

// recordRefusal runs when a member says that it listens to another instance of this validator. Once a third of the stake
// does, an honest member is among them: the other instance may be signing, so this one recovers like one with an old log.
func (e *Engine) recordRefusal(now time.Time, from peer.ID) {
	sender := e.detector.links[from]
	if sender == nil {
		return
	}
	sender.refusedUntil = now.Add(warmWait)
	if e.updateIsDuplicate(now); e.isDuplicate {
		e.log.setComplete(false)
		e.recovery = recoveryState{nextProbeAt: now.Add(e.timing.getGracePeriod())}
	}
}

func (e *Engine) updateIsDuplicate(now time.Time) {
	epoch := e.epoch
	refusingStake := epoch.sumStake(func(index int) bool { return now.Before(e.detector.links[epoch.members[index].id].refusedUntil) })
	e.isDuplicate = protocol.IntersectsQuorums(refusingStake, epoch.totalStake)
}
