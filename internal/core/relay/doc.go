// Package relay moves slices from the shards that certified them to this shard's leaders.
//
// For each source shard, one non-leader and one leader of this shard are the relayers. A relayer subscribes to
// one member of the source, which streams slices from the relayer's position within a window that the
// relayer renews. The same stream serves live traffic and drains a backlog. The relayer verifies each
// slice, buffers it, and offers it to the proposer. That member also has its own stream, which is
// usually first, and the relayers then offer nothing. A large offer is only announced. The slices of a heavy
// channel go to every member instead, and a proposal names their entries by index.
//
// Nothing here is trusted: execution verifies every slice again, and only the certified cursor
// deduplicates. A relayer replaces a silent member. Every leader also has a standby subscription with
// another member, and with its own unless it is a relayer, which delivers only overdue entries. So a member or a
// relayer that withholds entries delays them by renewalInterval, if one leader and one of its two members are
// honest. While the channel still advances, the delay is less than leaseDuration plus renewalInterval.
package relay
