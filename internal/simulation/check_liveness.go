package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/consensus"
	"github.com/nalora/nalora/internal/peer"
	"github.com/nalora/nalora/protocol"
)

const (
	certificationLimit = 3 * time.Second
	// byzantineLeaderAllowance is the one timeout that each Byzantine leader may add.
	byzantineLeaderAllowance = 2 * time.Second
)

// progressState is what the liveness and isolation checkers know about a shard.
type progressState struct {
	committedAt time.Duration // Of the newest block.
	// stalledAt is the last time at which the shard lacked a connected quorum.
	stalledAt     time.Duration
	delayedUntil  time.Duration
	isolatedUntil time.Duration
	// targetHeight is what every node must reach: that of the newest block with a receipt or from the fault period.
	targetHeight uint64
}

// checkLiveness requires a certificate within certificationLimit while one quorum has stayed healthy.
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
	committee, limit := s.getCommittee(), certificationLimit
	for _, index := range consensus.ListLeaderIndexes(&committee.Document) {
		if s.hostsByID[committee.Directory.NodeKeys[index]][0].isByzantine() {
			limit += byzantineLeaderAllowance
		}
	}
	since := s.Now() - limit
	s.checkFact(TagLiveness, since < max(s.progress.committedAt, s.progress.stalledAt) || !s.canCertify(since),
		"shard %d has had a connected quorum for %s, but has certified nothing since %s", s.id, limit, s.progress.committedAt)
}

// canCertify reports whether the members that have been healthy since that time meet the conditions of the
// promise: a quorum, a third with intact disks, and one that knows of the current epoch.
func (s *shard) canCertify(since time.Duration) bool {
	committee := s.getCommittee()
	getMember := func(index int) *host { return s.hostsByID[committee.Directory.NodeKeys[index]][0] }
	isHealthy := func(index int) bool { return getMember(index).isHealthy() && getMember(index).healthySince <= since }
	lacksIntactDisk := func(index int) bool { return !isHealthy(index) || !getMember(index).disk.isIntact }
	knowsEpoch := func(id peer.ID) bool {
		h := s.hostsByID[id][0]
		return h.isHealthy() && h.process.replica.Chain().GetCommitted().Committee.Document.Epoch == committee.Document.Epoch
	}
	return hasQuorum(&committee.Document, isHealthy) &&
		!hasQuorum(&committee.Document, lacksIntactDisk) &&
		slices.ContainsFunc(committee.Directory.NodeKeys, knowsEpoch)
}

// needsToFollow reports whether h is entitled to the chain: the follower, the members and the candidates.
func (s *shard) needsToFollow(h *host) bool {
	return h == s.follower || (!h.isRetired && (s.isMember(h) || slices.Contains(s.turnover.joining, h)))
}

// findUnconverged describes something that is still to happen after the faults, or returns an empty reason.
func (w *world) findUnconverged() (tag Tag, reason string) {
	for _, s := range w.shards {
		if len(s.gateway.batches) > 0 || s.progress.committedAt < w.plan.faultPeriod {
			return TagLiveness, fmt.Sprintf("shard %d has %d unconsumed batches, and its last block is from %s",
				s.id, len(s.gateway.batches), s.progress.committedAt)
		}
	}
	if unsettled := w.ledger.unsettled; len(unsettled) > 0 {
		return TagExactlyOnce, fmt.Sprintf("%d transactions are not final; the oldest goes from shard %d to shard %d and has debited=%t",
			len(unsettled), unsettled[0].Sender.Shard, unsettled[0].Recipient.Shard, unsettled[0].isDebited)
	}
	for _, s := range w.shards {
		tag, reason = s.findLaggingNode()
		if reason != "" {
			return tag, reason
		}
	}
	return "", ""
}

func (s *shard) findLaggingNode() (tag Tag, reason string) {
	hasBacklog := func(channel protocol.Channel) bool { return channel.Acknowledged < channel.Outbox.Size }
	if slices.ContainsFunc(s.getFinalizedVersion().Channels, hasBacklog) {
		return TagExactlyOnce, fmt.Sprintf("shard %d has unacknowledged outbox entries", s.id)
	}
	if len(s.turnover.joining) > 0 && !s.turnover.isRemoving {
		return TagLiveness, fmt.Sprintf("shard %d has not registered %v", s.id, s.turnover.joining)
	}
	// Leavers are stopped without regard to their status, so they can take old blocks with them.
	isHistoryServed := slices.ContainsFunc(s.hosts, func(h *host) bool {
		return h.shard == s && (s.isMember(h) || h == s.follower) && h.process != nil && h.process.replica.Chain().IsHistoryComplete()
	})
	for _, h := range s.hosts {
		if h.shard != s || !s.needsToFollow(h) {
			continue
		}
		if h.process == nil {
			return TagLiveness, fmt.Sprintf("%s is down", h)
		}
		status := h.process.replica.GetStatus(h.getTime())
		isRecovering := h != s.follower && status.Phase != consensus.PhaseRecovered.String()
		isBackfilling := isHistoryServed && !status.IsHistoryStored
		if status.Height < s.progress.targetHeight || isRecovering || isBackfilling || status.Error != "" {
			return TagLiveness, fmt.Sprintf("%s is %s at height %d of %d, with history_stored=%t and error %q",
				h, status.Phase, status.Height, s.progress.targetHeight, status.IsHistoryStored, status.Error)
		}
	}
	return "", ""
}
