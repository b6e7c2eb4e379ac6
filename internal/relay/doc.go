// Package relay moves slices from the shards that certified them to this shard's leaders.
//
// For each source shard, two of this shard's online leaders are the carriers. A carrier subscribes to
// one member of the source, which streams slices from the carrier's position within a window that the
// carrier renews. The same stream serves live traffic and drains a backlog. The carrier verifies each
// slice, buffers it, and offers it to the validator that proposes next.
//
// Nothing here is trusted: execution verifies every slice again, and only the certified cursor
// deduplicates. A silent or stale source member is replaced, and carriers rotate, so a faulty node on
// either side costs only time.
package relay
