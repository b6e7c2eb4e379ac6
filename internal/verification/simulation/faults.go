package simulation

import (
	"slices"
	"time"

	"github.com/nalora/nalora/protocol"
)

const (
	maxInjectedDelay = 600 * time.Millisecond
	// minDownloadBytes exceeds every sync request.
	minDownloadBytes = 128
)

// fault is one kind of disturbance. apply starts it on a shard, for duration or until the fault period ends.
type fault struct {
	name     string
	restarts bool
	apply    func(s *shard, duration time.Duration)
}

var faults = []fault{
	{"kill", true, func(s *shard, duration time.Duration) { s.drawValidator().restartProcess(duration) }},
	{"power_loss", true, (*shard).injectPowerLoss},
	{"crash_at_disk_operation", true, func(s *shard, _ time.Duration) {
		s.drawValidator().disk.operationsUntilCrash = 1 + s.random.IntN(20)
	}},
	{"crash_during_broadcast", true, func(s *shard, _ time.Duration) {
		if p := s.drawValidator().process; p != nil {
			p.sendsUntilCrash = 1 + s.random.IntN(20)
		}
	}},
	{"disk_loss", true, (*shard).injectDiskLoss},
	{"disk_loss", true, (*shard).injectDiskLoss}, // Listed twice, so that it is drawn twice as often.
	{"log_loss_in_hidden_term", true, func(s *shard, _ time.Duration) { s.injectHiddenTerm() }},
	{"bit_rot", true, func(s *shard, _ time.Duration) { s.injectBitRot() }},
	{"full_disk", false, (*shard).injectFullDisk},
	{"slow_disk", false, (*shard).injectSlowDisk},
	{"pause", false, (*shard).injectPause},
	{"leader_removal", false, func(s *shard, _ time.Duration) { s.removeLeader() }},
	{"hidden_nullification", false, func(s *shard, _ time.Duration) { s.injectHiddenNullification() }},
	{"partition", false, func(s *shard, duration time.Duration) { s.injectPartition(duration, true) }},
	{"drop_inbound", false, func(s *shard, duration time.Duration) { s.injectPartition(duration, false) }},
	{"broken_links", false, (*shard).injectBrokenLinks},
	{"loss", false, (*shard).injectLoss},
	{"jitter", false, (*shard).injectJitter},
	{"delay", false, (*shard).injectDelay},
	{"slow_link", false, (*shard).injectSlowLink},
	{"isolate", false, (*shard).injectIsolation},
}

func (s *shard) startFaults() {
	s.startTwins()
	if s.profile == profileRollback {
		s.startRollback()
		return
	}
	if slices.ContainsFunc(s.validators, (*host).isByzantine) {
		s.RunAfter(drawDuration(s.random, time.Second, 2*time.Second), s.removeHonestLeaders)
	}
	if s.profile == profileByzantine {
		if s.random.IntN(2) == 0 {
			s.RunAfter(drawDuration(s.random, 2*time.Second, s.plan.faultPeriod/2), s.injectHonestRestart)
		}
		return
	}
	if s.plan.seed%slowRunInterval == 2 {
		s.repeatAtRandom(2*time.Second, s.injectSlowMembers)
	}
	s.repeatAtRandom(s.meanFaultGap, func() {
		// A third of the stake may return with undeclared old logs only while nobody else has restarted.
		if drawn := drawElement(s.random, faults...); !drawn.restarts || s.profile != profileStall {
			duration := s.limitDuration(drawDuration(s.random, 20*time.Millisecond, 5*time.Second))
			s.logEvent("fault on shard %d: %s for %s", s.id, drawn.name, duration)
			s.countEvent("fault " + drawn.name)
			drawn.apply(s, duration)
		}
	})
	s.repeatAtRandom(s.plan.faultPeriod/3, func() {
		for _, validator := range s.validators {
			if validator.mayLoseDisk || s.profile == profileStall {
				validator.takeBackup()
			}
		}
	})
	s.RunAt(s.plan.faultPeriod, func() {
		for _, validator := range s.validators {
			validator.disk.operationsUntilCrash = 0
			if validator.process != nil {
				validator.process.sendsUntilCrash = 0
			}
		}
	})
	switch s.profile {
	case profileStall:
		s.RunAfter(drawDuration(s.random, 500*time.Millisecond, 2*time.Second), s.injectStall)
	case profileIsolated:
		s.RunAfter(drawDuration(s.random, 50*time.Millisecond, time.Second), func() {
			s.injectIsolation(s.limitDuration(s.plan.faultPeriod))
		})
	default:
	}
}

// allowsCrash reports whether an event may now trigger a crash.
func (s *shard) allowsCrash() bool {
	return s.isFaultPeriod() && s.profile != profileStall && s.profile != profileByzantine && s.profile != profileRollback &&
		s.profile != profileFaultless
}

// interruptDownload runs after a response with blocks or a part of a snapshot. Sometimes it ends the download there.
func (p *process) interruptDownload(source *host) {
	s := p.host.shard
	if p.isDead || !s.allowsCrash() || s.random.IntN(16) > 0 {
		return
	}
	if victim := drawElement(s.random, p.host, source); !victim.isGateway() && !victim.isRetired {
		s.logEvent("fault on shard %d: the download of %s from %s is interrupted", s.id, p.host, source)
		s.countEvent("fault interrupted_download")
		p.host.hasInterruptedDownload = p.host.hasInterruptedDownload || victim == p.host
		victim.cutPower(s.drawDowntime())
	}
}

// limitDuration shortens duration so that it ends with the fault period.
func (w *world) limitDuration(duration time.Duration) time.Duration {
	return max(time.Millisecond, min(duration, w.plan.faultPeriod-w.Now()))
}

func (w *world) drawDowntime() time.Duration {
	return drawDuration(w.random, time.Millisecond, 3*time.Second)
}

func (s *shard) drawValidator() *host { return s.drawValidators()[0] }

// drawValidators returns a non-empty random subset, in random order, of the validators that are not retired.
func (s *shard) drawValidators() []*host {
	validators := slices.DeleteFunc(slices.Clone(s.validators), func(h *host) bool { return h.isRetired })
	s.random.Shuffle(len(validators), func(i, j int) { validators[i], validators[j] = validators[j], validators[i] })
	return validators[:drawElement(s.random, 1, 1+s.random.IntN(len(validators)))]
}

// impairHosts takes hosts out of the quorums that the liveness checker counts on, for duration.
func (s *shard) impairHosts(duration time.Duration, hosts ...*host) {
	s.logEvent("impaired for %s: %v", duration, hosts)
	for _, h := range hosts {
		h.impairmentCount++
		s.RunAfter(duration, func() { h.impairmentCount, h.healthySince = h.impairmentCount-1, s.Now() })
	}
}

func (s *shard) injectPowerLoss(duration time.Duration) {
	for _, validator := range drawElement(s.random, s.drawValidators(), s.validators) {
		validator.cutPower(min(duration, s.drawDowntime()))
	}
}

func (s *shard) injectDiskLoss(duration time.Duration) {
	losses := []diskLoss{diskEmpty, diskEmpty, diskEmptyData, diskRestored, diskOld, diskOld, diskDamaged}
	if s.profile == profileEmptyDisks {
		losses = losses[:4]
	}
	for _, validator := range s.validators {
		if validator.mayLoseDisk && s.random.IntN(4) > 0 {
			validator.restartProcess(min(duration, s.drawDowntime()))
			validator.loseDisk(drawElement(s.random, losses...))
		}
	}
}

// injectHonestRestart makes the quorum of the honest members depend on one that must recover beside Byzantine ones.
func (s *shard) injectHonestRestart() {
	victim := drawElement(s.random, slices.DeleteFunc(slices.Clone(s.validators), (*host).isByzantine)...)
	s.countEvent("fault honest_restart")
	victim.restartProcess(s.drawDowntime())
	if s.random.IntN(2) == 0 {
		victim.loseDisk(diskEmptyData)
	}
}

// injectStall stops the heaviest validators until they hold a third of the stake. They return once every
// other fault has ended and its delayed messages have arrived.
func (s *shard) injectStall() {
	var stoppedStake uint64
	loss := drawElement(s.random, "", diskOld, diskEmpty)
	for index := 0; 3*stoppedStake < s.getCommittee().Document.SumStake(); index++ {
		validator := s.validators[index]
		stoppedStake += s.stakes[index]
		validator.killProcess()
		if loss != "" {
			validator.loseDisk(loss)
		}
		validator.restartAt = s.plan.faultPeriod + maxInjectedDelay
		s.RunAt(validator.restartAt, validator.startProcess)
	}
}

func (s *shard) injectFullDisk(duration time.Duration) {
	if h := s.drawValidator(); !h.disk.isFull {
		h.disk.isFull, h.disk.wasFull = true, true
		s.impairHosts(duration, h)
		s.RunAfter(duration, func() { h.disk.isFull = false })
	}
}

func (s *shard) injectSlowDisk(duration time.Duration) {
	h := s.drawValidator()
	h.disk.maxLatency = maxInjectedDelay
	s.impairHosts(duration+maxInjectedDelay, h)
	s.RunAfter(duration, func() { h.disk.maxLatency = 0 })
}

func (s *shard) injectPause(duration time.Duration) {
	for _, h := range s.drawValidators() {
		if h.isPaused {
			continue
		}
		h.isPaused = true
		s.impairHosts(duration, h)
		s.RunAfter(duration, func() {
			h.isPaused = false
			if h.process != nil {
				h.process.resumeLoop()
			}
		})
	}
}

// injectPublicationFault runs just before a leader publishes a certificate, which is when a fault hurts most.
func (p *process) injectPublicationFault(vote *protocol.Vote) {
	s := p.host.shard
	if !s.allowsCrash() {
		return
	}
	if block := p.replica.Chain().GetPendingBlock(vote.HeaderHash); block != nil && block.Header.IsClosing() && s.random.IntN(12) == 0 {
		s.countEvent("fault crash_of_closing_leader")
		p.sendsUntilCrash = 1 + s.random.IntN(len(s.stakes))
	} else if p.host.mayLoseDisk && vote.Kind == protocol.VoteNotarize && s.random.IntN(10) == 0 {
		s.countEvent("fault disk_loss_after_hidden_votes")
		s.injectHiddenVotes(s.limitDuration(drawDuration(s.random, 20*time.Millisecond, time.Second)))
	}
}

// injectHiddenVotes lets the validators that may lose their disks get ahead of the rest, and then lose them.
func (s *shard) injectHiddenVotes(duration time.Duration) {
	s.impairHosts(duration+maxInjectedDelay, slices.DeleteFunc(slices.Clone(s.validators), func(h *host) bool { return !h.mayLoseDisk })...)
	delays := []time.Duration{dropMessage, drawDuration(s.random, 20*time.Millisecond, maxInjectedDelay)}
	s.network.addRule(duration, func(from, to *host) time.Duration {
		if from.shard == s && from.mayLoseDisk && !to.mayLoseDisk {
			return delays[to.index%len(delays)]
		}
		return 0
	})
	s.RunAfter(duration, func() { s.injectDiskLoss(duration) })
}

// injectNotarizationFault runs just before the first copy of a notarization is sent. Sometimes only one validator receives it,
// votes finalize, and returns without its vote log before the rest time out in that view. The sender stays down meanwhile.
func (p *process) injectNotarizationFault() {
	s, sender := p.host.shard, p.host
	victims := slices.DeleteFunc(slices.Clone(s.validators), func(h *host) bool { return !h.mayLoseDisk || h == sender })
	if !s.allowsCrash() || len(victims) == 0 || s.random.IntN(20) > 0 {
		return
	}
	if s.random.IntN(2) == 0 {
		s.injectHiddenView(sender, drawElement(s.random, victims...))
		return
	}
	s.countEvent("fault log_loss_after_hidden_finalize")
	victim, duration := drawElement(s.random, victims...), s.limitDuration(s.plan.roundTrip+5*time.Millisecond)
	s.impairHosts(duration, sender, victim)
	s.network.addRule(duration, func(from, to *host) time.Duration {
		if from == victim || (from == sender && to != victim) {
			return dropMessage
		}
		return 0
	})
	s.RunAfter(duration, func() {
		sender.restartProcess(drawDuration(s.random, 200*time.Millisecond, time.Second))
		victim.restartProcess(time.Millisecond)
		victim.loseDisk(diskEmptyLog)
	})
}
