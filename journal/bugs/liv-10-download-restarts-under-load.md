# LIV-10: a snapshot's download began again whenever its source had modified too many records

**Found by** the author of paged state, by reading.

**Cause.** The source keeps the earlier value of each modified record in memory, and ended the download at its limit. A slow receiver under a lasting load therefore never finished.

**Fix.** Above half of the limit the source writes the remaining chunks to its disk, frees their records, and serves them from there.

**Cost.** Up to four copies of the state on the source's disk, within its budget. Without room, or with four such downloads running, a download still ends at the limit.

**Tests.** `TestSnapshotDownloadOutlastsAnyLoad`. `TestServedSnapshotFreesWhatItHasServedAndEndsAtItsLimit` now runs without room on the disk.

## The fall of the rate: not reproduced

It was seen with 13 to 25 one-core validators, and by half with [two networks on one disk](../one-machine.md#long-overload). `scenarios/overload.toml` ran once in each size, with one gateway and 30,000 accounts. All processes shared three cores.

| Validators, commit | Offered | Thousands settled per second, in periods of 5 s | Cores | Recovery |
| --- | --- | --- | --- | --- |
| 4, c7d08b72 | 90,000/s for 60 s | 69 74 89 90 81 86 76 75 79 74 75 72 78 | 90 to 96% busy | 689,000 waiting transfers drained in 9 s |
| 7, 0c23c3c4 | 140,000/s for 40 s | 50 60 53 54 59 62 64 50 61 64 72 61 67 61 58 52 50 44 53 | 96 to 99% busy | 3.0 million drained within 55 s |

Every transfer settled, and no gap between blocks exceeded 0.52 s. In the second run no node began a snapshot. CPU time limited both runs, and the rate had no step downwards.
They do not show what a disk at its limit does, or validators that each saturate a core.

**What remains.** A member that executes more slowly than the quorum still takes one snapshot after another while the overload lasts.

## A test of two networks on one disk

`TestLongKnownIssueOverloadOnASharedDisk` repeats the original runs: two networks of seven validators, with 130,000 transfers/s offered to each for 28 s. It expects that the rate from 16 s on is above 2/3 of that before 14 s.
It needs 32 cores, and has not run at that size. It ran once on three cores with 45,000/s each, shortly after 30b9480d, and did not show the fall: 12,890 and then 13,943 per second in one network, and 12,681 and 13,022 in the other.
All 2.5 million transfers settled. CPU time limited that run, so the disk's limit remains the likely cause, and unproved.
