// Package offsite keeps the final blocks of a shard on a disk outside its site.
//
// A validator's Tracker queries the off-site gateways. A queried gateway's Reporter syncs each commit, and reports its durable height.
// The Tracker measures the lag, and keeps the slices of a block in the shard until that block is durable there. Another shard would
// otherwise credit a block that the loss of the site destroys, and no restart ceremony may revert such a block.
//
// Invariants:
//   - Agreement never waits for a report, and a slice waits at most TrackerConfig.MaxWait.
//   - A report can only release slices earlier, as if the shard had no off-site gateway.
//
// The package is deterministic, and every method must be called on the event loop.
package offsite
