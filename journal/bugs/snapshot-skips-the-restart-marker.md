# After a snapshot, a validator refused every slice of a restarted shard

**Found by** simulator seed 92016163 at 3628e0f, the one failure among 20,000 new seeds: a credit waited for over 3 s.

**How it showed.** One shard continued by a restart ceremony. Two of another shard's five validators then returned from backups, and caught up by a snapshot. They dropped every slice of the first shard, and voted for no
proposal that held one. Their shard kept certifying blocks without credits. That lasts for as long as such validators hold a third of the stake, since only a finalized slice ended it.

**Cause.** A validator whose newest credited header is that of an order's block requires the [restart marker](future-slice-of-abandoned-epoch.md) at the start of the next slice. A snapshot skips blocks without
updating that header, so the validator waited for a marker that its state had already credited.

**Fix.** The validator also records the size of the source's outbox under the credited header, and requires the marker only while its inbox is no larger. `credited.log`, which is new in version 4, holds those sizes.
The other uses of the credited header take it as a lower bound, which an outdated one still is.

**Left.** A validator whose snapshot skips the slice of the order's block itself does not require the marker. That matters only if the block closes its epoch, the abandoned blocks have times after
the order, and a quorum of the destination has joined by such a snapshot before the marker is credited. Version 5 [decides by the view instead](../restart-counter.md), and requires no marker.

**Tests.** `TestSnapshotThatSkipsTheRestartMarkerDoesNotStopCredits`, whose two cases both fail without the fix. The seed passes.
