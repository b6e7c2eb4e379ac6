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
	// resumedAt is the end of the last pause or disconnection of this process, during which it could not hear running members.
	resumedAt time.Time
	heardAt   time.Time // The arrival of the newest message of any member.
	// fencePingedAt is the time of the newest ping that a fenced member has triggered.
	fencePingedAt time.Time
}

type link struct {
	watchedAt time.Time // Messages have been expected since then.
	heardAt   time.Time // The arrival of the newest message, whatever its epoch, or zero.
	pingedAt  time.Time // The first ping broadcast since heardAt, or zero.
	roundTrip time.Duration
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

func (d *failureDetector) recordMessage(now time.Time, from peer.ID) {
	if sender := d.links[from]; sender != nil {
		sender.heardAt, sender.pingedAt, d.heardAt = now, time.Time{}, now
	}
}

func (d *failureDetector) recordPing(now time.Time) {
	for _, member := range d.links {
		if member.pingedAt.IsZero() {
			member.pingedAt = now
		}
	}
}

// detectReconnection runs before a message is recorded. A validator that has heard nobody, although another leader sends heartbeats,
// was probably cut off itself. It would otherwise skip every leader but the first that it hears again.
func (e *Engine) detectReconnection(now time.Time, from peer.ID) {
	hasOtherLeader := len(e.epoch.leaderIndexes) > 1 || !e.epoch.isLeader(e.epoch.selfIndex)
	wasCutOff := now.Sub(e.detector.heardAt) >= e.timing.getSilenceTimeout(leaderHeartbeatInterval)
	if hasOtherLeader && wasCutOff && e.detector.links[from] != nil {
		e.detector.resumedAt = now
	}
}

// getSilenceStart returns the time since which id has sent nothing, although this process was listening.
func (d *failureDetector) getSilenceStart(id peer.ID) time.Time {
	member := d.links[id]
	return peer.PickLatest(peer.PickLatest(member.heardAt, member.watchedAt), d.resumedAt)
}

// getSilenceDeadline returns the time from which the member at memberIndex counts as failed.
func (e *Engine) getSilenceDeadline(memberIndex int) time.Time {
	heartbeatInterval := pingInterval
	if e.sendsHeartbeats(memberIndex) {
		heartbeatInterval = leaderHeartbeatInterval
	}
	return e.detector.getSilenceStart(e.epoch.members[memberIndex].id).Add(e.timing.getSilenceTimeout(heartbeatInterval))
}

// sendsHeartbeats reports whether the member at memberIndex is a leader, and has not given that up for lack of CPU time.
func (e *Engine) sendsHeartbeats(memberIndex int) bool {
	if !e.epoch.isLeader(memberIndex) {
		return false
	}
	status := e.getMemberStatus(memberIndex)
	return status.CanPropose || !status.IsShortOfCPU
}

// isOnline is the one test of whether the member at memberIndex is running and connected. An ignored member is not.
func (e *Engine) isOnline(now time.Time, memberIndex int) bool {
	return memberIndex == e.epoch.selfIndex ||
		(now.Before(e.getSilenceDeadline(memberIndex)) && !e.offenders.IsIgnored(now, e.epoch.members[memberIndex].id))
}

// hasMissedPing reports whether the member at memberIndex has sent nothing for a leader's silence timeout after a ping.
func (e *Engine) hasMissedPing(now time.Time, memberIndex int) bool {
	pingedAt := e.detector.links[e.epoch.members[memberIndex].id].pingedAt
	return memberIndex != e.epoch.selfIndex && !pingedAt.IsZero() &&
		e.pollDeadline(now, peer.PickLatest(pingedAt, e.detector.resumedAt).Add(e.timing.getSilenceTimeout(leaderHeartbeatInterval)))
}

// sendHeartbeat broadcasts a ping when one is due. Beside a fenced member, a view that lasts periodicInterval makes one due, at most once
// per pingInterval; see sumActiveStake. Between pings, a leader broadcasts its status unless another broadcast has carried it recently.
func (e *Engine) sendHeartbeat(now time.Time) {
	epoch := e.epoch
	if !epoch.isMember() {
		return
	}
	if now.Sub(e.detector.fencePingedAt) >= pingInterval && e.hasFencedMember(now) &&
		e.pollDeadline(now, epoch.round.enteredAt.Add(periodicInterval)) {
		e.detector.fencePingedAt, e.nextPingAt = now, now
	}
	if e.pollDeadline(now, e.nextPingAt) {
		e.nextPingAt = now.Add(pingInterval)
		e.detector.recordPing(now)
		e.broadcastMessage(now, &Message{PingTime: e.getPingTime(now)})
	}
	if e.sendsHeartbeats(epoch.selfIndex) && e.pollDeadline(now, epoch.broadcastAt.Add(leaderHeartbeatInterval)) {
		e.broadcastMessage(now, &Message{})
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
	type sample struct {
		roundTrip time.Duration
		stake     uint64
	}
	var online []sample
	for index := range epoch.members {
		if member := &epoch.members[index]; e.isOnline(now, index) {
			online = append(online, sample{links[member.id].roundTrip, member.stake})
		}
	}
	slices.SortFunc(online, func(first, second sample) int { return cmp.Compare(first.roundTrip, second.roundTrip) })
	var stake uint64
	for _, member := range online {
		if stake += member.stake; protocol.IsQuorum(stake, epoch.totalStake) {
			e.timing.roundTrip = member.roundTrip
			return
		}
	}
}
