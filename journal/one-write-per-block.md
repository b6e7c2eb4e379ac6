# One write per block

## Problem

Format version 2 wrote each block into the vote log and into the block log ([why](voted-blocks.md)), so that a shard survives the loss of every `data/`. That had three costs:

- A block was encoded twice, copied once more into a log entry, and copied again at each rewrite. On a one-core validator at saturation the two logs' writes took 11% of the process, and the encodings and copies 7%.
- The retained blocks and the rewrite's buffers held about 100 MiB.
- The vote log grew to 9 times its retained blocks, beyond the documented 150 MiB. A rewrite then needed space to free space, so the validator never voted again.

Two promises constrain any change. A notarized block must survive the loss of every `data/`, and a final block with its notarization the loss of every vote log.
If the two directories are on different disks, those are two failure domains, and two writes are the minimum.

## Options

| Option | Verdict |
| --- | --- |
| One log for votes and blocks, whose segments both directories link | One fsync per vote. But restoring or damaging `data/` would then change the record of the votes, on which safety rests. Not built. |
| Write into `signer/`, and move sealed segments to `data/` | The newest final blocks would be lost with the vote logs, which a drill has [already shown](voted-blocks.md#wrong-guesses) to revert a block. |
| Record only the term in the vote log, once per term | One fsync per vote, but it changes the safety argument of the cold restart. Not built. |
| Keep the vote log small, link the block log's newest segments into `signer/`, and copy them if a link fails | Chosen. The two fsyncs of a vote are concurrent. |

We had rejected links before, because they do not survive the loss of a disk. On one file system the second copy did not either. What a link does lose is protection against a bad sector in the one notarized block on every
validator at once, and against `cp` writing an old backup over the files of `signer/blocks/`, which also shortens the segments in `data/`.

The mirror is updated only for a notarize vote. Our first sketch linked each segment when it was created, so a validator that was downloading the chain would have evicted the only copies of the newest blocks.
Segments shrank from 64 to 16 MiB, because a link holds a whole segment and a start reads the mirror.

## The page cache

A whole-machine profile at saturation put 5.8% of all samples, a tenth of the busy ones, into allocating page-cache pages for the logs. The hypervisor takes free memory back, so the first touch of a page is a fault in the host.
We wrote 1.6 MB, which is about 8,000 transfers, and synced it, 150 times on each of four idle machines:

| Method | CPU of the whole machine per write | Verdict |
| --- | --- | --- |
| Buffered, into memory that the guest had touched recently | 2.9 to 3.9 ms | Holds only until that memory runs out |
| Buffered, into untouched memory | 7.7 to 9.1 ms | The old code |
| Buffered, and `POSIX_FADV_DONTNEED` for all but the newest 8 MB | 2.7 to 3.3 ms | Chosen |
| `O_DIRECT` from one aligned buffer | 1.9 to 2.7 ms | Saves a further 0.08 µs per transfer. It needs aligned records or a rewritten tail, a second path for tmpfs and the simulator, and makes every read of a recent block go to the disk. Not built. |

Preallocated or recycled segments were not built either. They save the file system's journal commit, but a saturated validator syncs only about 11 blocks a second, and a recycled segment could not be linked.

## What each change gains

One shard of 25 one-core machines with `realistic-shard.toml`, in alternating runs. The final balances were not read. First, 130,000 transfers/s offered for 15 s, on 8a3b0a2 with and without each change:

| Build | Settled per second | Validator CPU per transfer (µs) | Largest peak memory (MiB) |
| --- | --- | --- | --- |
| Blocks in the vote log | 63,703; 58,931; 69,405 | 7.8; 8.0; 7.0 | 536; 524; 549 |
| The mirror, and a reused buffer for the feed | 73,186; 65,073; 64,373 | 6.4; 7.0; 7.1 | 481; 476; 459 |
| The same, and freeing the page cache | 76,949; 71,367; 75,522 | 6.1; 6.5; 6.3 | 574; 564; 616 |

The means are 64,000, 67,500 and 74,600. We did not find why the last row has the highest peak. The slowest validators fall further behind at the higher rate, which may explain it.

Second, 50,000/s for 20 s, on an earlier build. In the last run the members ended four terms, and the shard settled only 47,000/s.

| Build | Validator CPU per transfer (µs) | Largest peak memory (MiB) | Median idle |
| --- | --- | --- | --- |
| Blocks in the vote log | 10.8; 10.6 | 484; 436 | 25%; 23% |
| The mirror | 10.1; 10.1 | 356; 361 | 27%; 27% |
| The same, and freeing the page cache | 9.9; 10.7 | 346; 459 | 31%; 30% |

In one validator's profile, the votes' writes fell from 9.4% of the process to 1.3%. Appending blocks takes 0.7%, and checkpoints 1.1%. The feed's buffer removes one of the two allocations of each block on a validator that feeds
a gateway, which was 9% of its allocated bytes; we did not time it alone. With plain traffic at 80,000/s, one run each, the peak memory was 458 MiB, against 389 MiB at 1753165.

## Fsyncs of 5 ms

A temporary build stretched every fsync to 5 ms. Each cell is a same-shard p99 in milliseconds, one per run. 3,000/s is about the busiest shard's part of 25,000/s in the whole network.

| Build | 3,000/s, with region delays | 25,000/s in one shard |
| --- | --- | --- |
| Blocks in the vote log | 391 | 284 |
| The mirror as links | 234 | 215; 311 |
| The mirror as a copy | 278 | 247 |
| Links, with only one fsync at a time | | 393 |
| Links, with ordinary fsyncs | 200 | 270 |
| Links, without the [pacing extension](fixed-costs.md) | 169 | 155 |
| Links, pacing by the faster of the last two writes | 210 | 240 |
| Links, an extension of 80 times the excess over 10 ms, for blocks under 768 | 200; 284; 217 | 172; 328; 273 |

The target of 200 ms is missed, and the cause is no longer the disk. The time to make a vote durable includes waiting behind the validator's own execution, so a healthy leader on one core paces its blocks as if its
machine were overloaded. The extension cannot simply go: with 50 validators on 4 cores at 1,500/s, the p99 is 477 to 600 ms with it and 1,217 to 2,340 ms without. The faster of two writes gives 552 to 830 ms there.
The steeper rule costs nothing measurable there, but its gain is within the noise. We changed neither. Pacing needs a signal that separates other processes' load from the validator's own work.

## Checks

`TestDataLossTrials` passed 100 of 100 trials with links, and 100 of 100 with copies. In an earlier series one trial could not start, because another program held its port, and the other 99 passed.
Under 1.5 million transfers of large payouts, a signer directory on its own file system of 150 MiB peaked at 49 MiB. Half of the simulator's hosts refuse links, and it checks at every restart that the mirror holds the
block of the last notarize vote. Its seeds 1 to 600 pass, and it finds each of five seeded bugs in the mirror and the concurrent fsyncs by seed 300.

## A full disk during a start

The first version deleted the previous generation when the disk was full, so that the new one would fit. The simulator then found a signer directory without a voted block, in 2 of 33,000 seeds
(5002851 and 5154719): a restart, a full disk and another restart left neither generation complete. The previous generation now stays. The documented 150 MiB hold both.
