# ARC-12: a gateway that had exhausted its budget never resumed

**Found by** an independent test of the archive at 48128eb, in three ways. In each, freeing space needed blocks for which there was no space.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After an outage of all gateways, recomputing the receipts filled the budget. | The log could be cut only at a block that had been the highest, so nothing was deleted before the whole range had been recomputed. | Relocation: near its budget, the store copies the blocks that must stay from the start of the log to its end, two files at a time, and deletes the originals. The one segment that the next deletion needs is recomputed even without room. |
| A gateway that was given an archive and a small budget uploaded everything, and kept it. | The newest file, written under the larger budget, also held the open segment. | The same relocation, for the receipts and the key log. |
| A gateway with a retention kept data that had long expired. | Blocks expired relative to its own newest header, and only at a checkpoint. | While exhausted, it applies the retention as of the earlier of its clock and the median of a quorum's, writes a checkpoint if it needs one, and flushes the receipt store. |

**Not chosen.** Building objects directly from the replay would need a second path for uploads, and would leave the second case. Dropping the newer blocks instead of copying them starts another replay, possibly from the genesis.
Punching holes does not work on every file system. The local clock alone would let one wrong clock delete history.

**Cost.** Each pass of relocation rewrites the blocks that stay, so a long replay near the budget is slow. A gateway can exceed its budget by one segment of receipts, and by the copies from one large file.

**Second fix.** If a third of the last known committee has left, no quorum reports its clocks. The time of the newest epoch change, which the directory still verifies, then takes their place.
`TestExpiryFollowsTheEpochChangesOnceTheCommitteeHasLeft` tests that choice. It was not run on real processes.

**Left.** Logs of blocks are not relocated; their files have at most 16 MiB.

**Tests.** `TestRecomputedBlocksAreDeletedBehindNewerOnes` and `TestFilesOfALargerBudgetAreDeletedWithoutNewBlocks`, which lose power after each step, and `TestBlocksExpireWithoutANewBlock`.
