package simulation

import (
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/consensus"
	"github.com/nalora/nalora/protocol"
)

const (
	// honestTermDuration lets a wait that began under the Byzantine leaders exceed the bound before the next removal excuses it.
	honestTermDuration = certificationLimit + 500*time.Millisecond
	leaderPollInterval = 5 * time.Millisecond
)

// removeHonestLeaders gives the Byzantine leaders their terms again and again. An honest leader would otherwise stay for the whole run.
func (s *shard) removeHonestLeaders() {
	if !s.isFaultPeriod() {
		return
	}
	if leader, _ := s.findLeader(); leader != nil && !leader.isByzantine() {
		s.removeLeader()
	}
	s.RunAfter(honestTermDuration+drawDuration(s.random, 500*time.Millisecond, 2*time.Second), s.removeHonestLeaders)
}

// findLeader returns the leader of the latest term that a running honest member is in, and that term's first view.
func (s *shard) findLeader() (leader *host, term viewKey) {
	for _, h := range s.validators {
		if h.process == nil || h.process.replica == nil || h.isByzantine() || !s.isMember(h) {
			continue
		}
		status := h.process.replica.GetStatus(h.getTime())
		if key := (viewKey{status.Epoch, consensus.GetFirstView(status.Term)}); compareViews(key, term) > 0 {
			leader, term = s.hostsByID[status.Leader][0], key
		}
	}
	return leader, term
}

// removeLeader drops the leader's proposals until its term ends, for at most two seconds.
func (s *shard) removeLeader() {
	leader, term := s.findLeader()
	if leader == nil || leader.dropsProposals {
		return
	}
	s.logEvent("fault on shard %d: the proposals of %s are lost", s.id, leader)
	s.countEvent("leader removed")
	leader.dropsProposals = true
	leader.impairmentCount++
	deadline := s.Now() + s.limitDuration(2*time.Second)
	s.runWhen(leaderPollInterval, func() bool {
		_, current := s.findLeader()
		return current != term || s.Now() >= deadline
	}, func() {
		leader.dropsProposals, leader.impairmentCount, leader.healthySince = false, leader.impairmentCount-1, s.Now()
	})
}

// injectHiddenTerm lets one validator alone complete a nullification with its own vote, sign in the next term, and return without
// its vote log. Nobody hears it meanwhile, and enough members are cut off that the rest need its vote.
func (s *shard) injectHiddenTerm() {
	victim, committee := s.drawValidator(), s.getCommittee()
	if !victim.mayLoseDisk || !s.isMember(victim) {
		return
	}
	var cutOff []*host
	for _, h := range slices.Backward(s.validators) {
		isHeard := func(index int) bool {
			member := s.hostsByID[committee.Directory.NodeKeys[index]][0]
			return member != victim && !slices.Contains(cutOff, member)
		}
		if h != victim && hasQuorum(&committee.Document, isHeard) {
			cutOff = append(cutOff, h)
		}
	}
	duration, isHidden := s.limitDuration(3*time.Second), true
	s.impairHosts(duration, append(slices.Clone(cutOff), victim)...)
	s.network.addRule(duration, func(from, to *host) time.Duration {
		if (from == victim && isHidden) || slices.Contains(cutOff, from) || slices.Contains(cutOff, to) {
			return dropMessage
		}
		return 0
	})
	epoch, deadline := committee.Document.Epoch, s.Now()+duration
	getSignedTerm := func() uint64 { return consensus.GetTerm(max(1, victim.signedViews[epoch])) }
	term := getSignedTerm()
	s.runWhen(leaderPollInterval, func() bool { return getSignedTerm() > term || s.Now() >= deadline }, func() {
		if isHidden = false; s.Now() < deadline {
			victim.restartProcess(time.Millisecond)
			victim.loseDisk(diskEmptyLog)
		}
	})
}

// injectHiddenView delays the messages of leader, which is about to publish a notarization, for all members but victim. Victim
// votes in the next view and returns from a backup, so that its probe finds the earlier view, and the term goes on.
func (s *shard) injectHiddenView(leader, victim *host) {
	const restartDelay, messageDelay = 150 * time.Millisecond, 240 * time.Millisecond
	s.countEvent("fault restore_in_hidden_view")
	duration, firstProcess := s.limitDuration(messageDelay), victim.process
	s.RunAfter(0, func() { s.submitBatch(s.drawTransaction()) }) // So that the leader proposes the next view.
	victim.takeBackup()
	s.impairHosts(duration+messageDelay, leader, victim)
	s.network.addRule(duration, func(from, to *host) time.Duration {
		if from == victim && victim.process == firstProcess { // The leader's reply to the probe would show the vote.
			return dropMessage
		}
		if from == leader && (to != victim || victim.process != firstProcess) {
			return messageDelay
		}
		return 0
	})
	s.RunAfter(s.limitDuration(restartDelay), func() {
		victim.restartProcess(time.Millisecond)
		victim.loseDisk(diskRestored)
	})
}

// injectHiddenNullification delays the leader until the members give it up, and loses their nullify votes. Together those could
// form a nullification, while the leader returns and continues its term.
func (s *shard) injectHiddenNullification() {
	leader, _ := s.findLeader()
	duration := s.limitDuration(3 * maxInjectedDelay)
	s.dropsNullifyUntil = s.Now() + duration
	s.impairHosts(duration, s.validators...)
	s.network.addRule(duration/2, func(from, _ *host) time.Duration {
		if from == leader {
			return min(maxInjectedDelay, duration/2)
		}
		return 0
	})
}

// isDropped reports whether a fault of this file loses a message that the host sends.
func (h *host) isDropped(message *consensus.Message) bool {
	isNullify := func(signed consensus.SignedVote) bool { return signed.Vote.Kind == protocol.VoteNullify }
	return (h.dropsProposals && message.Proposal != nil) ||
		(h.shard.Now() < h.shard.dropsNullifyUntil && slices.ContainsFunc(message.Votes, isNullify))
}
