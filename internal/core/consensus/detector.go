package consensus

import (
	"cmp"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
)

// failureDetector records when each member was last heard, and how quickly it responds. It outlives epochs.
type failureDetector struct {
	links map[peer.ID]*link
	// resumedAt is the end of the last pause of this process. Messages may have been waiting during it.
	resumedAt time.Time
	heardAt   time.Time // The arrival of the newest message of any member.
}

type link struct {
	watchedAt time.Time // Messages have been expected since then.
	heardAt   time.Time // The arrival of the newest message, whatever its epoch, or zero.
	// firstPollAt and lastPollAt are the times of the polls that a leader has left without a message, or zero. See pollLeaders.
	firstPollAt, lastPollAt time.Time
	roundTrip               time.Duration
	// retestTime, unless zero, is the PingTime of a ping that tests whether the round trip has really grown.
	retestTime uint64
	// hasWithheldNullify lasts until this validator has recovered, so that the member delays the probes of only one epoch.
	hasWithheldNullify bool
}

// watchMembers replaces the watched members by ids. It keeps the record of each that was watched before.
func (d *failureDetector) watchMembers(now time.Time, ids []peer.ID) {
	links := make(map[peer.ID]*link, len(ids))
	for _, id := range ids {
		links[id] = cmp.Or(d.links[id], &link{watchedAt: now})
	}
	d.links = links
}

// recordMessage discards all polls after a time in which nobody was heard, since this validator was probably cut off itself. It would
// otherwise skip every leader but the first that it hears again.
func (d *failureDetector) recordMessage(now time.Time, from peer.ID) {
	sender := d.links[from]
	if sender == nil {
		return
	}
	if now.Sub(d.heardAt) >= 2*BaseGracePeriod {
		for _, member := range d.links {
			member.firstPollAt, member.lastPollAt = time.Time{}, time.Time{}
		}
	}
	sender.heardAt, sender.firstPollAt, sender.lastPollAt, d.heardAt = now, time.Time{}, time.Time{}, now
}

// getSilenceStart returns the time since which id has sent nothing, although this process was listening.
func (d *failureDetector) getSilenceStart(id peer.ID) time.Time {
	member := d.links[id]
	return peer.PickLatest(peer.PickLatest(member.heardAt, member.watchedAt), d.resumedAt)
}

// getSilenceDeadline returns the time from which the member at memberIndex counts as failed.
func (e *Engine) getSilenceDeadline(memberIndex int) time.Time {
	id := e.epoch.members[memberIndex].id
	member, deadline := e.detector.links[id], e.detector.getSilenceStart(id).Add(e.timing.getSilenceTimeout(pingInterval))
	if member.firstPollAt.IsZero() {
		return deadline
	}
	polledAt := peer.PickLatest(member.firstPollAt, e.detector.resumedAt)
	return peer.PickEarliest(deadline, polledAt.Add(BaseGracePeriod+max(e.timing.roundTrip, member.roundTrip)))
}

// isOnline is the one test of whether the member at memberIndex is running and connected. An ignored member is not.
func (e *Engine) isOnline(now time.Time, memberIndex int) bool {
	return memberIndex == e.epoch.selfIndex ||
		(now.Before(e.getSilenceDeadline(memberIndex)) && !e.offenders.IsIgnored(now, e.epoch.members[memberIndex].id))
}

// sendHeartbeat broadcasts a ping when one is due. Between pings, the current leader broadcasts its status unless another
// broadcast has carried it recently.
func (e *Engine) sendHeartbeat(now time.Time) {
	epoch := e.epoch
	if !epoch.isMember() {
		return
	}
	if e.pollDeadline(now, e.nextPingAt) {
		e.nextPingAt = now.Add(pingInterval)
		e.broadcastMessage(now, &Message{PingTime: e.getPingTime(now)})
	}
	isLeading := epoch.getLeaderIndex(epoch.view) == epoch.selfIndex
	if isLeading && e.pollDeadline(now, epoch.broadcastAt.Add(leaderHeartbeatInterval)) {
		e.broadcastMessage(now, &Message{})
	}
	if epoch.round.isNullified || (!isLeading && e.pollDeadline(now, e.detector.getSilenceStart(epoch.getLeader().id).Add(BaseGracePeriod))) {
		e.pollLeaders(now)
	}
}

// pollLeaders runs while the current term may end, and requests a message from every silent leader. Several dead leaders in a row
// then cost one grace period in all, although the other leaders send no heartbeats.
func (e *Engine) pollLeaders(now time.Time) {
	for _, index := range e.epoch.leaderIndexes {
		id := e.epoch.members[index].id
		leader := e.detector.links[id]
		if index == e.epoch.selfIndex {
			continue
		}
		if e.pollDeadline(now, peer.PickLatest(e.detector.getSilenceStart(id), leader.lastPollAt).Add(leaderHeartbeatInterval)) {
			leader.firstPollAt, leader.lastPollAt = peer.PickEarliest(leader.firstPollAt, now), now
			e.sendMessage(id, &Message{IsChallenge: true})
		}
		e.scheduleTick(now, e.getSilenceDeadline(index))
	}
}

// getPingTime returns the microseconds since this process started, counting from 1.
func (e *Engine) getPingTime(now time.Time) uint64 {
	return uint64(now.Sub(e.startedAt).Microseconds()) + 1
}

func (e *Engine) respondToPing(to peer.ID, pingTime uint64) {
	e.sendMessage(to, &Message{Pong: &Pong{PingTime: pingTime, WriteMicroseconds: uint64(e.log.getRecentLatency().Microseconds())}})
}

// recordPong updates the round trip of a member. A rise counts only after a second ping has confirmed it, because a member that
// was paused responds late once.
func (e *Engine) recordPong(now time.Time, from peer.ID, pong *Pong) {
	member, pingTime := e.detector.links[from], e.getPingTime(now)
	limit := uint64(livenessBound.Microseconds())
	microseconds := pingTime - min(pong.PingTime, pingTime) + min(pong.WriteMicroseconds, limit)
	sample := time.Duration(min(microseconds, limit)) * time.Microsecond
	switch {
	case sample <= max(member.roundTrip, ordinaryRoundTrip) || (member.retestTime != 0 && pong.PingTime >= member.retestTime):
		member.roundTrip, member.retestTime = sample, 0
		e.updateRoundTrip(now)
	case member.retestTime == 0:
		member.retestTime = pingTime
		e.sendMessage(from, &Message{PingTime: pingTime})
	}
}

// updateRoundTrip sets the round trip to the time in which the fastest quorum of online members responds. Members that the quorum
// does not need cannot raise it, and under a third of the stake cannot lower it below honest values.
func (e *Engine) updateRoundTrip(now time.Time) {
	epoch, links := e.epoch, e.detector.links
	if self := links[e.config.Self]; self != nil {
		self.roundTrip = e.log.getRecentLatency()
	}
	var online []*memberState
	for index := range epoch.members {
		if e.isOnline(now, index) {
			online = append(online, &epoch.members[index])
		}
	}
	slices.SortFunc(online, func(first, second *memberState) int {
		return cmp.Compare(links[first.id].roundTrip, links[second.id].roundTrip)
	})
	var stake uint64
	for _, member := range online {
		if stake += member.stake; protocol.IsQuorum(stake, epoch.totalStake) {
			e.timing.roundTrip = links[member.id].roundTrip
			return
		}
	}
}
