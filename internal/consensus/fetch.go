package consensus

import (
	"math"
	"time"

	"github.com/nalora/nalora/internal/peer"
)

// selectSource returns preferred if it is another member and responsive, and otherwise a random member.
func (e *Engine) selectSource(now time.Time, preferred peer.ID) peer.ID {
	index, isMember := e.epoch.memberIndexes[preferred]
	if isMember && index != e.epoch.selfIndex && now.Before(e.getSilenceDeadline(index)) {
		return preferred
	}
	if id, isFound := e.selectMember(func(member *memberState) bool { return member.isOnline(now) }); isFound {
		return id
	}
	return preferred
}

// selectMember draws one of the other members that satisfy predicate.
func (e *Engine) selectMember(predicate func(*memberState) bool) (id peer.ID, isFound bool) {
	matchCount := 0
	for index := range e.epoch.members {
		if member := &e.epoch.members[index]; index != e.epoch.selfIndex && predicate(member) {
			matchCount++
			if e.config.Random.IntN(matchCount) == 0 {
				id = member.id
			}
		}
	}
	return id, matchCount > 0
}

// requestNewerCertificates asks one of the members that claim to be ahead.
func (e *Engine) requestNewerCertificates(now time.Time) {
	source, isFound := e.selectMember(func(member *memberState) bool {
		return member.isOnline(now) && (member.status.View > e.epoch.view || member.status.FinalizedView > e.epoch.finalizedView)
	})
	if isFound {
		e.sendMessage(source, &Message{RequestView: math.MaxUint64})
	}
}

// requestCertificates asks for the certificates up to view: first from the current leader, which needed
// them to propose, and then from everyone, since few members may hold them.
func (e *Engine) requestCertificates(now time.Time, view uint64) {
	epoch := e.epoch
	if !e.isDue(now, epoch.requestedAt.Add(periodicInterval)) {
		return
	}
	leaderIndex := epoch.getLeaderIndex(epoch.view)
	if leaderIndex == epoch.selfIndex || epoch.requestedAt.After(epoch.round.enteredAt) {
		e.broadcastMessage(now, &Message{RequestView: view})
	} else {
		e.sendMessage(epoch.members[leaderIndex].id, &Message{RequestView: view})
	}
	epoch.requestedAt = now
}

// isStuckBehind reports whether a member's status shows a view that this validator left so long ago that the
// certificate has probably not reached that member.
func (e *Engine) isStuckBehind(now time.Time, status *SenderStatus) bool {
	return status.View < e.epoch.view && now.Sub(e.epoch.round.enteredAt) > e.timeouts.addViewDelays(periodicInterval)
}

func (e *Engine) answerRequest(now time.Time, requester *memberState, highestView uint64) {
	epoch := e.epoch
	if now.Sub(requester.answeredAt) < minResponseInterval {
		return
	}
	var response Message
	if epoch.finalizedView > requester.status.FinalizedView {
		response.Certificates = append(response.Certificates, epoch.getBlockCertificate(epoch.finalizedView))
	}
	highestView = min(highestView, epoch.view-1)
	lowestView := max(epoch.finalizedView, requester.status.FinalizedView, highestView-min(highestView, maxResponseCertificates/2))
	for view := highestView; view > lowestView; view-- {
		response.Certificates = epoch.appendCertificates(response.Certificates, view)
	}
	if len(response.Certificates) > 0 {
		requester.answeredAt = now
		e.sendMessage(requester.id, &response)
	}
}
