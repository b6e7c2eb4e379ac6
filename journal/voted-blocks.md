# Blocks in the vote log

## Problem

When every validator lost `data/` while the gateways held the chain, the shard often stalled for good. The vote logs named a notarized block that no gateway had received, and the next proposal had to extend it.
The simulator later showed the same stall when bit rot hit the one notarized block on every disk.

## Options

| Option | Verdict |
| --- | --- |
| Log only the header and the batch IDs, and ask the gateways for the batches | No second copy, but gateways hold batches only in memory, and a faulty one need not return them. One restart would make the stall permanent again. |
| Only the leader logs its block | The shard would then need that one validator, not a quorum. |
| Hard-link the block log into `signer/` | It does not survive the loss of the disk. |
| A separate block file in `signer/` | One more fsync per block. |
| Put the block into the vote's own record, and sync the block log with the finalize vote instead | Chosen. |

So we did not avoid the second copy, but we added no fsync. A block costs three, as before, and the block log's has moved from the notarize vote, which the next proposal waits for, to the finalize vote. Encoding runs off the loop. A rewrite copies the 16 newest blocks, and comes after 8 times their size, so a validator writes each block about 2.1 times instead of once. Large blocks did at first add two fsyncs, by filling a segment of the log each; see [the profiles](version-2-cost.md).

## Measurements

4 validators, 1 gateway, 5,000 transfers/s for 10 s, no injected delay, on a shared and overloaded machine. The runs alternated. "Before" is the same commit without the block in the vote's record.

| | p50 (ms) | p99 (ms) | Validator CPU (µs per transfer) |
| --- | --- | --- | --- |
| Before | 53, 43, 42, 47, 55, 44 | 87, 69, 66, 72, 106, 69 | 32.8, 35.5, 35.2, 35.5, 30.9, 32.2 |
| After | 53, 156, 43, 52, 46, 44 | 93, 543, 205, 99, 76, 74 | 38.6, 25.2, 39.5, 37.2, 35.9, 34.3 |

By the medians, the copy costs 3 ms of p50, 25 ms of p99 and 8% of a validator's CPU. Other work on the machine varied, and we did not find the cause of the two slow runs. We did not measure at a shard's capacity, or on a disk whose bandwidth is the limit.

The first version, with two fsyncs per block (commit e1e137a, see below), had p50 of 40, 52 and 40 ms against 47, 57 and 60 ms in its own alternating runs, at equal CPU.

With that version and real processes, 4 validators were killed under light load, lost `data/` and were started again, 100 times in a row. All were ready again each time, after 0.23 to 1.15 s (median 0.50 s), including the download of a small chain. With the final version, 40 of 40 trials resumed, after 0.31 to 0.46 s.

## Wrong guesses

The first version dropped the block log's fsync, and left it to a flush once a second. A drill then killed a whole shard, deleted every vote log, and held the [ceremony](restart-ceremony.md). In 1 of 2 runs it reverted a block that a
wallet had verified, with every `data/` intact: the newest final blocks had existed only in vote logs. The simulator had missed it, because its rollbacks first let the gateways catch up. A finalize vote now waits for the block log.

We thought that the blocks alone would do, since gateways already offer their chain to a validator that is behind. In the simulator one trial still missed its 3 s: the gateway served a snapshot that it had kept from the previous trial, and its next offer came only
when its polls happened to reach that validator. A validator whose log is ahead of its chain now asks its gateways as [witnesses](witnesses.md), and keeps requesting blocks from those that are ahead.

## Limit

If every gateway is more than 16 blocks behind just after a rewrite, the blocks between are lost, and the shard does not continue.

Format version 3 replaces this design with [a mirror of the block log](one-write-per-block.md).
