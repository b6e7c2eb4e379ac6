# REC-15: a lost block ended the backfill, and the scrubber missed some damage

**Found by** the list of what [the repair](../repair.md) had left undone.

| Fault | Cause | Fix | Test |
| --- | --- | --- | --- |
| A new node got no block between one that is lost everywhere and its snapshot. | A gap filled only from its first height. | After two rounds without a delivery, a source may respond from its next intact block. The gap is then split, and the lost block is still requested. | `TestBackfillContinuesPastABlockThatIsLostEverywhere` |
| A damaged replay base was found only when it was needed. | The scrubber read only the two restart points. | It reads the bases too, and drops a damaged one. | `TestScrubberFindsAndDropsADamagedReplayBase` |
| A cached page hid damage on the disk. | The tables, manifests and small logs stayed in the page cache. | Each pass first evicts them. | `TestEachPassOfTheScrubberEvictsEveryFile`, and `TestEvictedFilesLeaveThePageCache` with `mincore`. No test damages a sector below the cache. |

**Cost.** A proof can need a disk read after each pass has begun.

**Left open.** A checkpoint from which the state reads its idle accounts stays cached, because evicting it would delay execution. A new gateway cannot compute receipts past a lost block.
