# After a retention was replaced with an archive, nodes reported `archive_failing` for good

**Found by** an independent test of the fixes of version 4. The [fix of ARC-3](arc-3-archive-hole-unreported.md) caused it.

**How it showed.** Every migrated node reported the expired heights as a hole, with `nalora_archive_height` at 0. The audit failed at height 1, as it did at 48128eb.

**Cause.** The fix excused a leading hole on a node with a retention, but the configuration refuses a retention beside an archive. Its unit test set both, so it passed.

**Fix.** A node records in `archive-start-blocks` and `archive-start-receipts` the lowest height that it has stored, or seen listed, since it has had an archive. It expects the archive from there.
The audit starts at the checkpoint if that height is above 1.

**Cost.** A leading hole from before the upgrade looks like expired blocks. A node that joins such a shard with an empty disk expects height 1, and reports the hole until it gets another node's two files.

**Test.** `TestOnlyBlocksDeletedBeforeTheFirstArchiveAreNotExpectedInIt`.
