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
	MaxClockDrift       = time.Second // A block time further ahead of a validator's clock must be its parent's plus 1 µs.
	MaxBlockTime        = 1 << 62     // Leaves room to add an epoch duration or a validity period without overflow.
	maxProofHashes      = 1 << 20
	maxReceiptsPerProof = 4 * MaxBlockTransfers
)

// Limits of payment keys.
const (
	MaxPaymentKeyBytes = 255 // Of the name that HashPaymentKey takes.
	// MaxRecentKeys is the number of a shard's newest payment keys that its state holds whatever their age.
	MaxRecentKeys = 1 << 19
	// MaxRetainedKeys is the number that it holds at most, if they are younger than Rules.RecentKeyLifetime.
	MaxRetainedKeys = 1 << 22
	// KeyedNonceBase plus n is the nonce that the ledger gives an account's n-th transaction with a payment key.
	// A nonce that the sender chooses is at most KeyedNonceBase, so the two kinds never collide.
	KeyedNonceBase = 1_000_000_000_000
	// OrderNonceBase plus n is the nonce in the receipts of an account's n-th Order.
	OrderNonceBase = 2 * KeyedNonceBase
)

// Limits on the work of one block. A candidate beyond one is skipped, and can execute in a later block.
const (
	// MaxBlockStakingOperations bounds the signatures that execution verifies one at a time.
	MaxBlockStakingOperations = 256
	// MaxBlockVoidedRanges is the number of ranges in void receipts after which no transaction may add any.
	MaxBlockVoidedRanges = 1 << 16
	// MaxBlockSlicesPerSource and MaxBlockInvalidNotices bound the certificates that a faulty leader can have verified.
	MaxBlockSlicesPerSource = 8
	MaxBlockInvalidNotices  = 4
)
