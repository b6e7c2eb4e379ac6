package consensus

// MaxProposalBytes bounds the payload of a proposal.
const MaxProposalBytes = 24 << 20

// Bounds on memory and work.
const (
	viewWindow                = 16  // Votes further from the current view are dropped.
	maxQueuedProposals        = 512 // As many as a gateway has batches. Together they have at most viewWindow times MaxProposalBytes.
	maxOwnBlocks              = 64
	maxHeldMessages           = 64
	maxResponseCertificates   = 64
	maxMessageCertificates    = maxResponseCertificates + 1
	maxMessageVotes           = 2
	maxEarlyMessagesPerSender = 8 // Early messages belong to the next epoch. The leader may send a full queue of proposals.
	maxEarlyBytesPerSender    = 2 << 20
	maxLogBytes               = 1 << 20 // Appended between two rewrites of the vote log.
)
