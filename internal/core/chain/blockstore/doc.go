// Package blockstore holds the finalized blocks of one shard and what derives from them: the height index, the Merkle
// accumulators, the epoch records and the outboxes. It executes nothing, and all its methods are safe off the event loop.
//
// Readers work on an immutable View of the newest finalization. A read that fails its checksum registers the record in
// Store.Damage, and returns damage.ErrUnavailable.
package blockstore
