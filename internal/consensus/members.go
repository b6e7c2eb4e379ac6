package consensus

import (
	"slices"
	"time"

	"github.com/nalora/nalora/internal/peer"
	"github.com/nalora/nalora/protocol"
)

// memberState is this validator's knowledge of one member. It affects liveness only.
type memberState struct {
	id      peer.ID
	stake   uint64
	status  SenderStatus
	heardAt time.Time
	// responsiveAt is when the member last showed that it also receives: it was in the current view, or in
	// a later view than before.
	responsiveAt time.Time
	answeredAt   time.Time   // When it was last sent requested certificates.
	newestVote   *SignedVote // Not verified.

	hasWithheldNullify bool

	collectionTime time.Duration // In its last notarized turn.
	demotionTurns  int           // The length of its last demotion, or zero after a successful turn.
	remainingTurns int           // Of that demotion.
}

func (e *Engine) recordStatus(now time.Time, member *memberState, status SenderStatus) {
	expectedView := e.epoch.view
	if now.Sub(e.epoch.round.enteredAt) < baseResendInterval {
		expectedView-- // The certificate may still be on its way to the member.
	}
	if status.View >= expectedView || status.View > member.status.View {
		member.responsiveAt = now
	}
	member.status, member.heardAt = status, now
}

func (m *memberState) isOnline(now time.Time) bool { return now.Sub(m.heardAt) < onlineInterval }

func (e *Engine) getSenderStatus() SenderStatus {
	epoch := e.epoch
	status := SenderStatus{Epoch: epoch.number, View: epoch.view, FinalizedView: epoch.finalizedView}
	if e.canSign() {
		status.FirstActiveView = e.recovery.fence + 1
		status.CanPropose = !epoch.isLagging
	}
	return status
}

// sumActiveStake returns the stake that can vote in the current view, among the members that satisfy isPresent.
func (e *Engine) sumActiveStake(isPresent func(memberIndex int) bool) uint64 {
	epoch := e.epoch
	return epoch.sumStake(func(index int) bool {
		if index == epoch.selfIndex {
			return e.isActiveIn(epoch.view)
		}
		return epoch.members[index].status.isActiveIn(epoch.view) && isPresent(index)
	})
}

// isShortOfActiveStake reports whether the current view cannot be notarized because of fenced members.
// They need nullify votes in order to pass their fence.
func (e *Engine) isShortOfActiveStake(now time.Time) bool {
	epoch := e.epoch
	if !epoch.hasFencedMember(now) {
		return false
	}
	isPresent := func(index int) bool {
		member := &epoch.members[index]
		switch {
		case slices.Contains(epoch.leaderIndexes, index):
			return now.Before(e.getSilenceDeadline(index))
		case epoch.getCertificate(epoch.view-1, protocol.VoteNullify) != nil: // Every member that receives has just broadcast a vote.
			return member.responsiveAt.After(epoch.round.enteredAt.Add(-e.timeouts.getDetectionInterval()))
		}
		return member.isOnline(now)
	}
	return !protocol.IsQuorum(e.sumActiveStake(isPresent), epoch.totalStake)
}

func (s *epochState) hasFencedMember(now time.Time) bool {
	for index := range s.members {
		if member := &s.members[index]; member.status.FirstActiveView > s.view && member.isOnline(now) {
			return true
		}
	}
	return false
}

// sendHeartbeat broadcasts the status unless another broadcast has carried it recently.
func (e *Engine) sendHeartbeat(now time.Time) {
	epoch := e.epoch
	interval := memberHeartbeatInterval
	if slices.Contains(epoch.leaderIndexes, epoch.selfIndex) {
		interval = leaderHeartbeatInterval
	}
	if epoch.isMember() && e.isDue(now, epoch.broadcastAt.Add(interval)) {
		e.broadcastMessage(now, &Message{})
	}
}

// announceStatusChange tells the members at once when this one starts or stops voting or proposing.
func (e *Engine) announceStatusChange(now time.Time) {
	status, announced := e.getSenderStatus(), &e.epoch.broadcastStatus
	if e.epoch.isMember() && (status.FirstActiveView != announced.FirstActiveView || status.CanPropose != announced.CanPropose) {
		e.broadcastMessage(now, &Message{})
	}
}
