# A shard's only validator never backfilled

**Found by** an independent test of the operator's tools at 3628e0f.

**How it showed.** After the loss of `data/` it installed a gateway's snapshot, and kept `history_missing`.

**Cause.** A node asks its followers for blocks once a source has failed. With no source, none ever failed.

**Fix.** Having no source counts as a failure. **Test.** `TestOnlyMemberBackfillsFromItsFollower`.
