# REC-5: Validators voted for blocks that were stored nowhere

**Found by** an independent test of recovery at 48128eb.

**How it showed.** `data/` was deleted under running validators. They certified up to 13 more blocks, and after a restart reported `blocks_missing` for good.

**Cause.** The block log wrote to its open descriptor. The mirror copied from the path, and took a missing file, a short read or `EIO` for success.

**Fix.** The mirror no longer reads the block log while the validator runs. It loads the log's end once at the start, and each successful write hands it the same bytes in memory.

**Rejected.** Failing the update on a lost source would let one bad sector stop a validator's votes until a restart. Creating a deleted `data/` again would let a shard run past the mirror's 32 MiB with no
checkpoint on any disk, so the validator still stops at its next segment.

**Cost.** One more copy of each block in memory. A validator that does not vote holds up to 32 MiB more, and a start reads up to 48 MiB more.

**Test.** `TestMirrorKeepsTheRecordsOfADeletedSource`.
