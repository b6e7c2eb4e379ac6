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
//
// A shard keeps its newest keys in one queue of segments of 4,096. After a block it forgets the oldest segments while more than 1,024
// remain, or while more than 128 remain and their last key is 20 s old. One block forgets at most two more for their age than it adds.
//
// A block that was notarized before an upgrade can still become final, but no block has an earlier layout of the state tree than its
// parent.
//
// Above its limit on resident accounts, a state evicts pages in the order in which it read them, and a block that names more pages than
// fit executes in rounds. Pinned records are modified or saved records that only a checkpoint can free. At their limit the node
// executes no block until the checkpoint has advanced. Snapshots that other nodes download pin records under a limit of their own.
package ledger
