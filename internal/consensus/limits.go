package consensus

import "time"

// IdleInterval is the time from one notarization to the next proposal in a shard without work.
const IdleInterval = time.Second

// MaxProposalBytes bounds the payload of a proposal.
const MaxProposalBytes = 24 << 20

// Intervals. timeoutPolicy scales those whose name starts with base.
const (
	baseViewTimeout       = 750 * time.Millisecond // From the proposal, or from the end of the idle wait.
	baseDetectionInterval = 500 * time.Millisecond // After which a leader counts as silent.
	baseCollectorWait     = 50 * time.Millisecond  // After which a nullify vote for a collector goes to all members.
	baseResendInterval    = 300 * time.Millisecond // Of votes and probes.

	periodicInterval        = 125 * time.Millisecond // Paces every retry.
	leaderHeartbeatInterval = 200 * time.Millisecond // Two fit into baseDetectionInterval, with a margin.
	memberHeartbeatInterval = 2 * time.Second        // Of the other members.
	onlineInterval          = 5 * time.Second        // For which one message makes a member count as online.
	finalizationWait        = 250 * time.Millisecond // Replaces IdleInterval while the parent is not finalized.
	recoveryWait            = 50 * time.Millisecond  // Replaces IdleInterval while a prober needs blocks to pass its fence.
	lateVoteWait            = 100 * time.Millisecond // From a quorum for a closing block to its certificate.
	warmWait                = time.Second            // For active responders, before a probe ends cold.
	logRetryInterval        = 250 * time.Millisecond // After a failed write.
	minResponseInterval     = periodicInterval / 2   // Between certificate responses to one member.
)

// Bounds on memory and work.
const (
	viewWindow                = 16 // Votes and proposals further from the current view are dropped.
	maxResponseCertificates   = 64
	maxMessageCertificates    = maxResponseCertificates + 1
	maxMessageVotes           = 2
	maxEarlyMessagesPerSender = 8 // Of the next epoch.
	maxEarlyMessageBytes      = 64 << 20
	maxLogBytes               = 1 << 20 // Appended between two compactions of the vote log.
	minDemotionTurns          = 4
	maxDemotionTurns          = 1024
)
