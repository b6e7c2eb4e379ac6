package dispatch

import (
	"slices"
	"time"
)

// A handshake costs a gateway as much as ten datagrams. If slow replies sent phones to HTTPS, an overload would sustain itself.
const (
	// maxDatagramDeferral is the time after an overload reply in which no gateway gets a handshake. A faulty gateway could otherwise
	// keep a phone that has no other ticket from the others.
	maxDatagramDeferral = 1500 * time.Millisecond
	// deferralLifetime is the time after a gateway's overload reply in which its silence causes no handshake with it. It exceeds the
	// longest retry delay. A later silence can mean that the phone has moved to a network that blocks UDP.
	deferralLifetime = 20 * time.Second
	// operatorDeferral replaces maxDatagramDeferral once for each operator after the first whose gateway replies without a result.
	operatorDeferral = 6 * time.Second
	// replyLifetime is the time for which a reply shows that the network does not block UDP.
	replyLifetime = 3 * time.Second
	// minDialLifetime is the longest round trip that a phone expects of a link that it has not measured.
	minDialLifetime = 2 * time.Second
)

// selectTransport uses HTTPS in spite of a ticket only if an unanswered datagram is the lane's best evidence about the network. A
// dial that is unanswered too suggests packet loss, so each further gateway then gets datagrams first.
func (a *Attempt) selectTransport(now time.Time) {
	l := a.lane
	if l.profile.datagramTimeout == 0 || !a.route.HasTicket(now) {
		return
	}
	// A gateway that is silent around a stall is stopped or busy.
	isBusy := now.Sub(l.stall.expiresAt) < stallOverloadDuration && a.route.GetHistory(now).HasReplied
	a.KeepsDatagrams = isBusy || now.Sub(a.route.deferredAt) < deferralLifetime
	isUnansweredHere := func(other *Attempt) bool { return other.route == a.route && other.IsUnanswered() }
	a.UsesDatagrams = isBusy || a.IsDeferred || now.Sub(l.repliedAt) < replyLifetime ||
		!slices.ContainsFunc(l.attempts, (*Attempt).IsUnanswered)
	a.precedesDial = !a.UsesDatagrams && slices.ContainsFunc(l.attempts, (*Attempt).isDialing) &&
		!slices.ContainsFunc(l.attempts, isUnansweredHere)
	a.UsesDatagrams = a.UsesDatagrams || a.precedesDial
	a.hasDatagrams = a.UsesDatagrams
}

// isDialing reports whether a phone's attempt waits for TCP's handshake.
func (a *Attempt) isDialing() bool {
	return !a.hasDatagrams && a.stage == StageConnecting && a.lane.profile.datagramTimeout > 0
}

// closeStaleDials keeps only the oldest of the attempts that have waited minDialLifetime for TCP's handshake, which a slower link can
// still complete. Each other one would repeat its SYN every second.
func (l *Lane) closeStaleDials(now time.Time) {
	for index := len(l.attempts) - 1; index > slices.IndexFunc(l.attempts, (*Attempt).isDialing); index-- {
		stale := l.attempts[index]
		if stale.isDialing() && stale.ownedCount == 0 && !stale.isRetry && now.Sub(stale.startedAt) >= minDialLifetime {
			stale.close(now)
		}
	}
}

// recordReply follows the first reply to the attempt's datagrams.
func (a *Attempt) recordReply(now time.Time) {
	l := a.lane
	if a.timeout, a.route.hasReplied, l.repliedAt = confirmedTimeout, true, now; l.firstReplyAt.IsZero() {
		l.firstReplyAt = now
	}
}

// cancelFallback takes the transfer back from a hedge over HTTPS that has not started its handshake, because the reply has shown that
// the network does not block UDP.
func (a *Attempt) cancelFallback(now time.Time) {
	transfer := a.Transfers[0]
	hedge := transfer.attempt
	if hedge == nil || hedge.UsesDatagrams || hedge.stage != StageConnecting || !hedge.startedAt.After(a.startedAt) ||
		now.Sub(a.startedAt) >= confirmedTimeout {
		return
	}
	hedge.disownTransfer(transfer)
	a.ownTransfer(transfer)
	hedge.close(now)
}

// findHandshakeTime returns the time before which a gateway without a ticket gets no attempt, or the zero time.
func (l *Lane) findHandshakeTime(now time.Time) (handshakeAt time.Time) {
	if l.firstReplyAt.IsZero() && l.deferredAt.IsZero() ||
		!slices.ContainsFunc(l.routes, func(other *route) bool { return !other.HasTicket(now) }) {
		return time.Time{}
	}
	if !l.deferredAt.IsZero() {
		handshakeAt = l.deferredAt.Add(maxDatagramDeferral)
	}
	var operators []string
	for _, other := range l.routes {
		if other.hasReplied && other.HasTicket(now) && !slices.Contains(operators, other.GetOperator()) {
			operators = append(operators, other.GetOperator())
		}
	}
	if len(operators) > 1 {
		handshakeAt = l.firstReplyAt.Add(time.Duration(len(operators)-1) * operatorDeferral)
	}
	return handshakeAt
}
