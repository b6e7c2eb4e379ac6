# Validators that trail the quorum

## Problem

At three times its capacity, a shard of 7 on separate one-core machines fell from 90,000 transfers/s to 35,000. Below capacity, at
45,000/s, one checkpoint caused a tail of 0.9 to 1.4 s although validators used only 0.62 of a core. One machine had shown neither.

Bytes per topic gave the cause. A healthy member received 11 MB/s of batches. A trailing one received 14 of batches, 8 of fetched blocks and
8 of synced blocks, and the leaders paid for the last two. A member that was 100 ms late took the missing parent for a lost message and
downloaded it, although it held the proposal and the batches and lacked only CPU. It verified the copy again, fell further behind, and committed
nothing meanwhile, so its pool filled and refused the batches that it would need next.

## Options

| Option | Verdict |
| --- | --- |
| A longer delay before fetching | Slows the recovery from a message that really was lost, and any constant is exceeded under enough load. |
| Sync that sends batch IDs instead of transactions | A second block encoding, and useless once the pool has overflowed. Not built. |
| Ignore batches while syncing | The member then reaches the tip with an empty pool, and has to fetch its next proposals from the leader. |
| **Use one path at a time** | Chosen |

- The delay before a block fetch counts from the last time that a held proposal executed or waited only for signature checks.
- Older finalizations commit as soon as their blocks exist, which frees the pool.
- While block sync streams, nothing else is fetched, and the pool keeps its newest batches without verifying them.

## Result

One run each, on separate one-core machines. The second commit also has the paced checkpoint writer, so these figures do not separate the two changes.

| | `0bbbc48` | `29e6498` |
| --- | --- | --- |
| 200,000/s offered: settled per second in the load period | 67,030 | 79,853 |
| The same: lowest rate until the backlog had drained | 35,000 | 70,000 |
| The same: largest validator | 641 MiB | 389 MiB |
| 45,000/s: p99 | 881 ms | 258 ms |

A machine that is slower than the quorum still trails for as long as the overload lasts, and receives each transfer twice.
