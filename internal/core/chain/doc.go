// Package chain keeps one shard's ledger state together with its blocks on disk.
//
// Every executed or imported block is appended once to the block log, so one fsync of one file makes
// it durable before a vote. Finalizing appends a small commit record per block. Everything else (the
// height index, the Merkle accumulators, the epoch records and the outbox backlog) is derived from
// the block log, is synced only with a checkpoint, and is rebuilt by replay after a crash. The
// manifest names the newest checkpoint and is the only file that is ever replaced.
//
// Damage never stops the chain. A read that fails its checksum registers the record's RecordID and returns
// ErrUnavailable. A job then recomputes the record, or a Repair verifies a peer's copy against what the chain still
// holds. A scrubber reads everything in the background.
//
// Methods run on the event loop unless they are documented as safe off the loop. The loop writes only
// to memory; disk writes happen in Sync and in jobs given to the Executor. Readers off the loop work
// on an immutable view of the newest finalization.
//
// The mirror of the block log is written from memory, so it stays complete if the block log is damaged while the validator runs. Each
// process writes a new generation from its first notarize vote on, and deletes the previous one only when that is complete. After a
// start, each mirrored block is imported once its parent is stored.
//
// Each node starts a checkpoint up to a quarter early, by its node key, so that few members write one at the same time. If an account
// of an indexed checkpoint fails its verification, the node creates the file verify-checkpoint and opens its data again, which verifies
// the whole checkpoint.
package chain
