// Package ledger executes the blocks of one shard: accounts, receipts, channels, staking and epochs.
//
// Execution is deterministic and total. It reads no clock, and skips every candidate
// that cannot execute, so that a block's body holds only what took effect. A State is one mutable
// account table with a stack of speculative blocks: Execute and Replay push a block, Rollback undoes
// the newest, and Commit makes the oldest permanent. Everything else lives in the immutable Version.
//
// The only I/O is the read of idle accounts from the Storage of a checkpoint, which changes no result.
//
// The package verifies slices, notices and the signatures inside staking payloads. The caller verifies
// the signatures of transactions. docs/internals/ledger.md specifies the rules.
package ledger
