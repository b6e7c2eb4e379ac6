package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/consensus"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
)

const certificationLimit = 3 * time.Second

// progressState is what the liveness and isolation checkers know about a shard.
type progressState struct {
	committedAt time.Duration // Of the newest block.
	// stalledAt is the last time at which the shard lacked a connected quorum.
	stalledAt time.Duration
	// interruptedAt is the last time at which its quorum needed a member whose download a fault had interrupted.
	interruptedAt time.Duration
	delayedUntil  time.Duration
	isolatedUntil time.Duration
	// committeeSince is when the current committee took office, and pastCatchUps holds the catch-up time of the earlier ones.
	committeeSince time.Duration
	pastCatchUps   []interval
	// targetHeight is what every node must reach: that of the newest block with a receipt or from the fault period.
	targetHeight uint64
	// blockedHeight is the height after the tip when a destroyed block was last detected, or zero.
	blockedHeight int
	waits         []*transferWait
	clientWaits   []*clientWait
}

// transferWait is a valid transaction that a client has given to an honest gateway of the shard, until it is final.
type transferWait struct {
	request          *request
	submitted        *submission
	since            time.Duration // The beginning of the current step.
	isAwaitingCredit bool
}

// checkLiveness requires a certificate within the bound while one quorum has stayed healthy.
func (s *shard) checkLiveness() {
	for _, h := range s.validators {
		if h.process != nil && !h.disk.isIntact && h.process.replica.GetStatus(h.getTime()).Phase == consensus.PhaseRecovered.String() {
			h.disk.isIntact = true
		}
	}
	if !s.canCertify(s.Now()) {
		s.progress.stalledAt = s.Now()
		return
	}
	bound := certificationLimit // Without Byzantine leaders it holds under shardDelay too.
	if slices.ContainsFunc(s.validators, (*host).isByzantine) {
		bound = s.computeBound()
	}
	s.checkFact(TagLiveness, !s.hasExceeded(bound, s.progress.committedAt),
		"shard %d has had a connected quorum for %s, but has certified nothing since %s", s.id, bound, s.progress.committedAt)
}

// checkTransferWaits requires the gateway's response to each transfer within the bound, and then its credit on
// another shard within the bound again. A gateway that is cut off has the bound from its reconnection.
func (s *shard) checkTransferWaits() {
	s.checkClientWaits()
	s.progress.waits = slices.DeleteFunc(s.progress.waits, func(wait *transferWait) bool {
		wait.request.ensureSent()
		destination := s.shards[wait.submitted.Recipient.Shard]
		switch {
		case !wait.request.isResolved:
			s.checkFact(TagLiveness, !s.isOverdue(max(wait.since, wait.request.host.cutOffUntil)),
				"shard %d has had a connected quorum for %s, but %s has waited since %s (debited=%t)",
				s.id, s.computeBound(), wait.submitted.ID, wait.since, wait.submitted.isDebited)
		case s.ledger.isFinal(wait.submitted):
			return true
		case !wait.isAwaitingCredit:
			wait.isAwaitingCredit, wait.since = true, s.Now()
		default:
			since := max(wait.since, s.progress.isolatedUntil, destination.progress.isolatedUntil)
			s.checkFact(TagLiveness, !s.isOverdue(since) || !destination.isOverdue(since),
				"shards %d and %d have had connected quorums for %s, but %s has waited for its credit since %s",
				s.id, destination.id, destination.computeBound(), wait.submitted.ID, wait.since)
		}
		return false
	})
}

// computeBound returns the promised bound for a wait that lasts until now.
func (s *shard) computeBound() time.Duration {
	if until := s.progress.delayedUntil; until > 0 && s.Now()-certificationLimit < until+shardDelay {
		return consensus.ComputeLivenessBound(s.plan.roundTrip + 2*shardDelay)
	}
	return certificationLimit
}

func (s *shard) isOverdue(waitingSince time.Duration) bool {
	return s.hasExceeded(s.computeBound(), waitingSince)
}

// hasExceeded reports whether one quorum has been healthy for the whole bound and its catch-up time, all of it after waitingSince.
func (s *shard) hasExceeded(bound, waitingSince time.Duration) bool {
	for since := s.Now() - bound; since >= max(waitingSince, s.progress.stalledAt) && s.canCertify(since); {
		extendedSince := s.Now() - bound - s.sumCatchUpTime(since, since)
		if extendedSince >= since {
			return true
		}
		since = extendedSince
	}
	return false
}

// canCertify reports whether the members that have been healthy since that time are a quorum. Until one of them knows
// of its epoch, the previous committee is still in office, and needs a quorum too.
func (s *shard) canCertify(since time.Duration) bool {
	committee := s.getCommittee()
	knowsEpoch := func(id peer.ID) bool {
		h := s.hostsByID[id][0]
		return h.isHealthy() && h.process.replica.Chain().GetCommitted().Committee.Document.Epoch == committee.Document.Epoch
	}
	return !s.isHalted() && s.isOnline(committee, since) && (slices.ContainsFunc(committee.Directory.NodeKeys, knowsEpoch) ||
		s.isOnline(s.committees[max(0, len(s.committees)-2)], since))
}

// recordLastStall runs when committee leaves office. A restart between two checks shows only in healthySince, and canCertify
// no longer reads that of its members.
func (s *shard) recordLastStall(committee *protocol.Committee) {
	onlineSince := s.Now()
	for _, id := range committee.Directory.NodeKeys {
		if since := s.hostsByID[id][0].healthySince; since < onlineSince && s.isOnline(committee, since) {
			onlineSince = since
		}
	}
	if s.isOnline(committee, onlineSince) {
		s.progress.stalledAt = max(s.progress.stalledAt, onlineSince)
	}
}

// isOnline applies the promise's exceptions: validators that have lost their disks count only beside a third of the
// stake that has not.
func (s *shard) isOnline(committee *protocol.Committee, since time.Duration) bool {
	getMember := func(index int) *host { return s.hostsByID[committee.Directory.NodeKeys[index]][0] }
	isHealthy := func(index int) bool { return getMember(index).isHealthy() && getMember(index).healthySince <= since }
	lacksIntactDisk := func(index int) bool { return !isHealthy(index) || !getMember(index).disk.isIntact }
	return hasQuorum(&committee.Document, isHealthy) && !hasQuorum(&committee.Document, lacksIntactDisk)
}

// needsToFollow reports whether h is entitled to the chain: the honest gateways, the members and the candidates.
func (s *shard) needsToFollow(h *host) bool {
	return (h.isGateway() && !h.isByzantine()) || (!h.isRetired && (s.isMember(h) || slices.Contains(s.turnover.joining, h)))
}

// findUnconverged describes something that is still to happen after the faults, or returns an empty reason.
func (w *world) findUnconverged() (tag Tag, reason string) {
	isUnresolved := func(wait *transferWait) bool { return !wait.request.isResolved }
	runningShards := slices.DeleteFunc(slices.Clone(w.shards), (*shard).isHalted)
	for _, s := range runningShards {
		if slices.ContainsFunc(s.progress.waits, isUnresolved) || len(s.progress.clientWaits) > 0 ||
			s.progress.committedAt < w.plan.faultPeriod {
			return TagLiveness, fmt.Sprintf("shard %d has %d waiting transactions, and its last block is from %s",
				s.id, len(s.progress.waits)+len(s.progress.clientWaits), s.progress.committedAt)
		}
	}
	needsHaltedShard := func(submitted *submission) bool {
		return w.shards[submitted.Sender.Shard].isHalted() || (submitted.isDebited && w.shards[submitted.Recipient.Shard].isHalted())
	}
	if unsettled := slices.DeleteFunc(slices.Clone(w.ledger.unsettled), needsHaltedShard); len(unsettled) > 0 {
		return TagExactlyOnce, fmt.Sprintf("%d transactions are not final; the oldest goes from shard %d to shard %d and has debited=%t",
			len(unsettled), unsettled[0].Sender.Shard, unsettled[0].Recipient.Shard, unsettled[0].isDebited)
	}
	for _, s := range runningShards {
		tag, reason = s.findLaggingNode()
		if reason != "" {
			return tag, reason
		}
	}
	if w.plan.upgrade != nil {
		return TagLiveness, w.plan.upgrade.findUnconverged()
	}
	return "", ""
}

func (s *shard) findLaggingNode() (tag Tag, reason string) {
	for destination, channel := range s.getFinalizedVersion().Channels {
		if channel.Acknowledged < channel.Outbox.Size && !s.shards[destination].isHalted() {
			return TagExactlyOnce, fmt.Sprintf("shard %d has unacknowledged outbox entries", s.id)
		}
	}
	if len(s.turnover.joining) > 0 && !s.turnover.isRemoving {
		return TagLiveness, fmt.Sprintf("shard %d has not registered %v", s.id, s.turnover.joining)
	}
	// Leavers are stopped without regard to their status, so they can take old blocks with them. Bit rot can destroy the last copy too.
	isHistoryServed := slices.ContainsFunc(s.hosts, func(h *host) bool {
		return h.shard == s && (s.isMember(h) || h.isGateway()) && !h.isByzantine() &&
			h.process != nil && h.process.replica.Chain().IsHistoryComplete() && !hasLostBlock(h.process.replica.Chain())
	})
	for _, h := range s.hosts {
		if h.shard != s || !s.needsToFollow(h) {
			continue
		}
		if h.process == nil {
			return TagLiveness, fmt.Sprintf("%s is down", h)
		}
		status := h.process.replica.GetStatus(h.getTime())
		isRecovering := !h.isGateway() && status.Phase != consensus.PhaseRecovered.String()
		isBackfilling := isHistoryServed && !status.IsHistoryStored
		if status.Height < s.progress.targetHeight || isRecovering || isBackfilling || status.Error != "" {
			return TagLiveness, fmt.Sprintf("%s is %s at height %d of %d, with history_stored=%t and error %q",
				h, status.Phase, status.Height, s.progress.targetHeight, status.IsHistoryStored, status.Error)
		}
	}
	return TagFinality, s.findUnrepairedRecord()
}
