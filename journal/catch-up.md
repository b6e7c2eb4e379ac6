# Catching up and restarting at 12.5 million accounts

## Problem

At 100,000 transfers/s, a validator that had been away for 60 s or had lost its disk never caught up ([before](data-path.md#catching-up-the-archive-and-the-audit)). A restarted shard kept transfers waiting for 8.4 s, checkpoints
took twice the block log's writes, and the audit ran on one goroutine.

Unless stated, figures are single runs on a 32-core AMD EPYC machine without AVX-512, with four cores per node and the data on a tmpfs. The final ones are in [Performance](earlier-figures.md#ten-times-the-accounts).

## Limits

| Way back after 60 s | Core-seconds | On four cores |
| --- | --- | --- |
| Replay 7.5 million transfers at 5.5 µs, with their download, and read 390,000 pages at 23 µs | 50 | 12.5 s, if the serial execution allowed it. At 1.6 µs that takes 12 s by itself. |
| Receive, verify, write and index 1.66 GB of a snapshot, and replay the 0.8 million transfers since | 19 + 4 | 6 s |

Both follow 1.7 s of opening the old state. So the first guess, that a faster replay was the main thing, was wrong: a byte of a snapshot takes half the time of a byte of blocks, and the source now chooses by that.

## What each change gained

| Change | Without | With |
| --- | --- | --- |
| One tree update for 75,000 transfers instead of each block of 2,500, µs per transfer on four cores | 2.00; 1.98; 1.65 | 1.62; 1.65 |
| The same on Zen 5, with blocks of 5,000 | 1.44; 1.56; 1.49 | 1.37; 1.22 |
| Responses of up to 16 MiB, chunks verified on all cores, and accounts kept in memory. The download takes | Not measured | 10.8 s |
| And the source encodes on three cores, with twice the budget | 10.8 s | 12.1; 10.6 s |
| And it encodes the next response in advance, and lets a response take 300 ms | 12.1; 10.6 s | 8.9 s, but on Zen 5 with two validators. The validator commits within 100 ms of the proposals from 12.8 s on. |
| A validator with a disk budget of 8 GiB keeps 700 MB of blocks instead of 256 MiB. One that was away for 10 s votes after | 34.4 s | 13.3 s |
| Summaries and recent keys on several cores: seconds until the first replayed block on Zen 5 | 1.03; 0.63 | 0.86; 0.59, which is within the noise |

- **The single tree update gains only 0 to 19%.** Blocks under this load are large enough to use four cores, and 105,000 leaves among 12.5 million share few nodes. What remains is the serial execution.
- **The download was bound by latency.** A request waited for three turns of the source's busy event loop, and the receiver used two of its four cores.
- **A budget of 8 GiB held only 12 s of blocks.** So a validator needed a snapshot after 10 s, found the blocks after that deleted, and took a second one.

A run compares every field of every header except the state roots before its last block. The last root covers every account that the run has modified, so a wrong execution still halts the node. A quorum beyond the fault model
could certify a wrong root in between, which only the audit finds: it replays block by block.

Not built: chunks from several sources, which would have to hold the same height, and a snapshot before the genesis state. That takes 5.8 s with four cores, so an empty disk meets its 60 s without it.

## The restart of the whole shard

Opening reads summaries for 0.87 s, and replays 81,000 transfers in 0.99 s and 3.3 core-seconds. The backlog that must settle within 3 s names about 250,000 pages, at 23 µs each with their lookup. With the opening and the transfers' own
work that is an estimated 10.6 of the 12 core-seconds that four cores have, before any round trip. Over half of a page's time is the hashing of 32 accounts to use one.

| Option | First certificate | Longest wait, with 1 s of downtime |
| --- | --- | --- |
| Background reads, three batches for each turn of the event loop (kept). Two validators on Zen 5. | 2.1 s | 5.9 s |
| Reads on all idle cores from the start of the replay (cd7d89cd and 25d160de, reverted). The same. | 3.5 s | 5.8 s |
| That with four validators without AVX-512 | 3.1 s | 6.3 s |

The cores were only 68% busy, so filling them looked free. It delayed the replay and the first view instead. Meeting the bound needs a miss that hashes fewer accounts: stored nodes within a page, and pages that are verified in parts.

## Checkpoints

Bytes of increments per transfer, averaged since their snapshot, for 625,000 accounts and increments of 2,500 transfers. That is the national shard at a twentieth of its size, where 160 increments are 80 s.

| After this many increments | 10 | 80 | 160 |
| --- | --- | --- | --- |
| Whole records | 278 | 400 | 488 |
| Partial records, and relative page entries | 179 | 250 | 329 |
| And a repetition stops at a whole extent | 179 | 241 | 277 |
| Instead it stops at an extent that is larger than its successor, not than all that it has merged (**kept**) | 179 | 233 | 260 |

A snapshot follows once the increments or the log have its size, which adds about 210 bytes per transfer, or 300 before. With a budget of 8 GiB it followed after 512 MiB, and now after about 900 MiB. Of a partial record with its
entry, 79 bytes are hashes and the blind, which do not compress.

## The audit

It now reads, decodes and verifies signatures beside the execution, which hashes on all cores, and builds the genesis state on all cores while it scrubs. The executing goroutine is the limit: on Zen 5, 3, 5, 8 and 16 hashing
cores gave 2.07, 1.94, 1.88 and 1.96 µs per transfer, of which 1.4 were the transfers' cache misses. Shards are audited side by side.

## 20 million accounts in 1 GiB

With uniform traffic at 6,000/s on a busy Zen 5 machine, the one core was saturated: 41% read pages, and 20% collected garbage. Evicted pages, each chunk's buffer and a buffer of the hasher were 9 GB of it in a minute, and are now reused.

At 4a1151d, one run of `national-catch-up.toml` on a 32-core Zen 3 machine had first votes after 18.3 s (away for 60 s), 19.2 s (empty disk) and 14.3 s (away for 10 s). The tip was reached 4 to 7 s earlier.
Transfers had a p99 of 6.2 s over that run, and the backlog left `LIVENESS` and `ISOLATION` undecided.
