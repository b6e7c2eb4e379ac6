# LIV-10: a snapshot's download began again whenever its source had modified too many records

**Found by** the author of paged state, by reading.

**Cause.** The source keeps the earlier value of each modified record in memory, and ended the download at its limit. A slow receiver under a lasting load therefore never finished.

**Fix.** Above half of the limit the source writes the remaining chunks to its disk, frees their records, and serves them from there.

**Cost.** Up to four copies of the state on the source's disk, within its budget. Without room, or with four such downloads running, a download still ends at the limit.

**Tests.** `TestSnapshotDownloadOutlastsAnyLoad`. `TestServedSnapshotFreesWhatItHasServedAndEndsAtItsLimit` now runs without room on the disk.

**What remains.** The fall of the rate under lasting overload was seen with 13 to 25 one-core validators, and [may be the disk's limit](../one-machine.md#long-overload). It was not reproduced or changed.
A member that executes more slowly than the quorum still takes one snapshot after another while the overload lasts.
