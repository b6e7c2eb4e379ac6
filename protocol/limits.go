package protocol

import "time"

// Limits that every node enforces.
const (
	MaxShards           = 1024
	MaxCommitteeSize    = 256
	MaxAmount           = 1<<63 - 1 // Also bounds the supply and the total stake.
	MaxReferenceBytes   = 64
	MaxPayloadBytes     = 4096 // Of a transaction other than a transfer.
	MaxValidity         = 24 * time.Hour
	NonceWindow         = 1 << 18
	MaxChannelBacklog   = 10_000_000 // Unacknowledged outbox entries per destination.
	MaxBlockTransfers   = 1 << 15    // Transactions of all kinds in one block.
	MaxBlockCredits     = 1 << 15    // Outbox entries in all slices of one block.
	MaxBlockSlices      = 2 * MaxShards
	MaxBlockBatches     = 1024
	MaxBlockNotices     = 2 * MaxCommitteeSize
	MaxClockDrift       = time.Second // A validator votes for no block time further ahead of its clock.
	maxProofHashes      = 1 << 20
	maxReceiptsPerProof = 4 * MaxBlockTransfers
)
