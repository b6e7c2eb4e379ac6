// Package discovery tells a node whom to trust and where to reach them.
//
// It follows the epoch changes of every shard as a light client, and collects address records, which a
// validator signs with its node key. Both are public and self-verifying, so any peer may supply them and
// neither depends on a shard making progress.
//
// Updates travel by push: for each pair of shards, two members on each side are contacts, who send their own
// shard's updates across and forward what they receive to their own shard. A periodic pull repairs what a push
// missed. It goes to a node of the same shard, and also to seeds and other shards while an epoch change is
// overdue or an address is missing.
//
// A node serves the whole history of its own shard, and only the newest changes of the others. A peer that
// is further behind receives the addresses of the newest members as referrals, and asks them.
//
// The package is deterministic, and every method must be called on the event loop.
package discovery
