// Package crosscheck exchanges certified headers between the nodes that hold certificates of a shard: its validators, its
// gateways, and the validators of other shards, which have credited its slices.
//
// It serves two purposes. A validator whose whole committee has restarted asks for the newest certificate of its shard,
// because all their disks may be old copies. And every node compares its tip with its peers', so that two certified
// histories of the current epoch halt all nodes that learn of them.
//
// Before a restart ceremony, a survey lists every node and archive of the shard that may hold a later block.
//
// Invariants:
//   - Only a certificate that verifies under the committee of the local chain, or that holds the validator's own
//     signature, has any effect. An invalid, old or missing response can only withhold one. The exception is a claim of
//     a later epoch, which holds until a third of the claimant's shard denies it.
//   - Evidence of a fork verifies by itself, and a halt lasts until the operator removes its file.
//   - A restart ceremony resolves every earlier fork, for the nodes that have its order or a block after it.
//   - A validator that has confirmed another shard's order refuses the slices that it may abandon, also after a restart.
//   - Each peer has at most one message in progress.
//
// The package is deterministic, and every method must be called on the event loop.
package crosscheck
