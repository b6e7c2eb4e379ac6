package consensus

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/peer"
)

// selectSource returns preferred if it is another member and online, and otherwise a random member that is. A validator
// that trails its term draws a member that does not, because preferred is then the leader, whose load bounds the shard.
func (e *Engine) selectSource(now time.Time, preferred peer.ID) peer.ID {
	if epoch := e.epoch; epoch.finalizedView > epoch.committedView+1 && GetTerm(epoch.committedView) == GetTerm(epoch.view) {
		isAhead := func(status *SenderStatus) bool {
			return status.CanPropose && status.FinalizedView > epoch.committedView
		}
		if id, isFound := e.selectOnlineMember(now, isAhead); isFound {
			return id
		}
	}
	index, isMember := e.epoch.memberIndexes[preferred]
	if isMember && index != e.epoch.selfIndex && e.isOnline(now, index) {
		return preferred
	}
	if id, isFound := e.selectOnlineMember(now, func(*SenderStatus) bool { return true }); isFound {
		return id
	}
	return preferred
}

// selectOnlineMember draws one of the other online members whose status satisfies predicate.
func (e *Engine) selectOnlineMember(now time.Time, predicate func(*SenderStatus) bool) (id peer.ID, isFound bool) {
	matchCount := 0
	for index := range e.epoch.members {
		if member := &e.epoch.members[index]; index != e.epoch.selfIndex && predicate(&member.status) && e.isOnline(now, index) {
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
	source, isFound := e.selectOnlineMember(now, func(status *SenderStatus) bool {
		return status.View > e.epoch.view || status.FinalizedView > e.epoch.finalizedView
	})
	if isFound {
		e.sendMessage(source, &Message{RequestView: math.MaxUint64})
	}
}

// forwardCertificate sends the certificate that opened the term to its leader when the term timeout starts, and to all
// members if a block was already due. Otherwise the previous leader could start that timeout while it keeps them out of the term.
func (e *Engine) forwardCertificate(now time.Time) {
	epoch, round, dueAt := e.epoch, &e.epoch.round, e.getDueTime()
	if round.isForwarded || !IsFirstView(epoch.view) || round.isNullified || !e.pollDeadline(now, dueAt) {
		return
	}
	round.isForwarded = true
	payload := e.encodeMessage(&Message{Certificates: epoch.appendOpeningCertificates(nil)})
	for index := range epoch.members {
		isRecipient := index == epoch.getLeaderIndex(epoch.view) || round.enteredAt.After(dueAt)
		if member := &epoch.members[index]; isRecipient && index != epoch.selfIndex && member.status.View < epoch.view {
			e.config.Network.Send(member.id, peer.TopicConsensus, payload)
		}
	}
}

// requestCertificates asks for the certificates up to view: first from the current leader, which needed
// them to propose, and then from everyone, since few members may hold them.
func (e *Engine) requestCertificates(now time.Time, view uint64) {
	epoch := e.epoch
	if !e.pollDeadline(now, epoch.requestedAt.Add(periodicInterval)) {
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
	return status.View < e.epoch.view && now.Sub(e.epoch.round.enteredAt) > periodicInterval+e.timing.roundTrip
}

// hasRespondedRecently limits a requester to twice the rate of an honest one, because responses are much larger than requests.
func hasRespondedRecently(now, respondedAt time.Time) bool {
	return now.Sub(respondedAt) < periodicInterval/2
}

func (e *Engine) respondToRequest(now time.Time, requester *memberState, highestView uint64) {
	epoch := e.epoch
	if hasRespondedRecently(now, requester.respondedAt) {
		return
	}
	var response Message
	if epoch.finalizedView > requester.status.FinalizedView {
		response.Certificates = append(response.Certificates, epoch.getBlockCertificate(epoch.finalizedView))
	}
	lowestView := max(epoch.finalizedView, requester.status.FinalizedView)
	for _, view := range slices.Backward(slices.Sorted(maps.Keys(epoch.views))) {
		if lowestView < view && view <= highestView && len(response.Certificates) < maxResponseCertificates {
			response.Certificates = epoch.appendCertificates(response.Certificates, view)
		}
	}
	if len(response.Certificates) > 0 {
		requester.respondedAt = now
		e.sendMessage(requester.id, &response)
	}
}
