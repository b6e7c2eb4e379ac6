# Saturation on one machine, and validators that are far behind

## Problem

Paged state, the archive and account controls had landed without a timing at saturation. Five targets were also open: 1.4 times the rate of 1753165, three times the rate with four cores,
a large firm's 60,000/s, 85% of the capacity under overload, and a validator's peak memory. [Performance](earlier-figures.md#one-machine) has the final figures.

## Method

Runs were on otherwise idle 32-core Zen 3 virtual machines (AVX2), unless a figure names Zen 5. Consecutive runs of one build differed by up to 40% there (80,260 and 112,813/s), so alternating runs cannot show
a gain of a few percent. Two or three builds therefore ran at the same time, each with four validators on its own 10 or 16 cores, and took turns on those cores. Saturated runs were not drained.
Microbenchmarks ran as concurrent processes on one Zen 5 core, and report user time.

## No regression

| 4 validators, concurrent runs of 7 s at 130,000/s | 697aa6e | Before account controls (0199973) | With them and this entry's changes (a2b37be) |
| --- | --- | --- | --- |
| Settled per second | 65,672; 86,817; 88,054 | 63,077; 88,949; 90,683 | 69,307; 81,640; 92,620 |
| A validator, µs per transfer | 14.3, 11.3, 11.1 | 14.6, 11.0, 10.9 | 13.8, 11.6, 10.6 |
| Largest validator, MiB | 356, 346, 341 | 352, 363, 344 | 349, 349, 368 |

With 25 validators and 190,000/s offered for 8 s, 697aa6e settled 78,934, 84,905 and 75,241/s, and 8abca4c, which has none of this entry's changes, 94,980, 88,740 and 78,008/s in alternating runs.
Its largest validator took 568, 476 and 363 MiB, against 426, 553 and 364.

## Looking for a cliff

These are single runs of 5 or 6 s, after the first change below. No shape was much worse than the plain scenario.

| `realistic-shard.toml` with | Offered | Settled per second | µs per transfer: a validator, all gateways |
| --- | --- | --- | --- |
| 7 validators | 150,000 | 80,260; 112,813 | 12.1, 58; 8.7, 42 |
| The same, one recipient | 150,000 | 114,112 | 8.7, 43 |
| The same, one sender with payment keys | 150,000 | 141,095 | 6.6, 30 |
| The same, half of the recipients new | 150,000 | 106,985 | 9.2, 42 |
| The same, one gateway | 150,000 | 120,021 | 7.8, 22 |
| 2 shards of 7 in two regions, half crossing | 140,000 | 129,270, p99 900 ms | 14.2, 52 |
| 2 shards of 10, a third crossing | 200,000 | 146,387 | 13.3, 56 |
| 16 shards of 4 with one gateway each, a third crossing | 120,000 | 103,034, p99 1,049 ms | 36.0, 70 |
| 4 validators, and all processes on 4 cores | 45,000 | 43,038, p99 459 ms | 11.0, 37 |

A validator's profile on Zen 5 is flat. Signatures take 23%, execution 46% (a quarter of it stalled in prefetch instructions), decoding 8%, and the log, TLS and the collector 3 to 5% each.

## A validator that is far behind

We stopped one of five validators for 0.3 s in every 0.4 s, and took a heap profile at its peak. Its pool was full of batches that the shard had long consumed, so it refused every new one. It then reported those as missing,
each gateway resent its whole window every second, and it decoded and refused them again. During its snapshot it also fetched and verified unfinalized blocks. Decoding took 24% of its CPU time, and those blocks 8%.
After the snapshot no commit released the old batches, which stayed until new ones displaced them or for 30 s.

A validator now requests only the batches that fit its queue. While it downloads a certified snapshot that is 16 blocks ahead, it clears its pool, drops batches undecoded and fetches no block. Without the
distance of 16 blocks, two faulty members that refuse blocks and offer a snapshot could have cleared the pool of a validator that was one block behind.

## Changes, each by itself

| Change | Before | After |
| --- | --- | --- |
| The load generator builds due transfers on all cores. One goroutine had built them, and signed again those whose point was unconfirmed. | Its own limit was about 220,000/s on Zen 5 (4.5 µs per row in a profile) | It was not run alone. With four cores per validator it offered 300,000/s, at most 1.4 s late. |
| The validator that is far behind, on a busy Zen 5 machine, one run each | 505 MiB, 4 snapshots begun | 430 MiB, 2 begun. The other validators took 324 to 384 MiB in both runs. |
| A direct-mapped cache instead of two maps when a gateway packs a batch, ns per transfer | 187, 154, 209 | 67, 66, 74 |
| A slice's entries are encoded into one allocation, ns per entry | 128, 157, 177 | 53, 60, 67 |
| They are decoded by a parser, into one allocation | 176, 207, 187 | 60, 73, 64 |
| Outbox references share buffers instead of one allocation each, as a share of a validator's profile with 90% crossing | 2.6% | 1.0%, in a run that settled less |
| A gateway's signature checks take up to 1,024 instead of 256, and wait for half a batch | See below | |

| All of them, in concurrent runs | Before | After |
| --- | --- | --- |
| One shard: gateways, µs per transfer | 63.7, 44.6, 44.2 | 57.9, 42.2, 40.0 |
| One shard: settled per second | 68,631; 84,666; 86,048 | 73,276; 84,379; 95,598 |
| Two shards, 90% crossing: gateways, µs | 32.3, 31.6, 32.1 | 29.6, 30.0, 28.8 |
| Two shards: a validator, µs | 13.3, 12.7, 12.7 | 13.0, 13.1, 12.9 |
| Two shards: settled per second | 140,726; 145,497; 145,520 | 143,299; 143,398; 143,530 |

Gateways cost 5 to 10% less in every pair. Packing and slices explain at most 0.5 µs of the 1.6 to 5.8, so the rest is the larger signature checks. **The validators' cost and the shard's rate did not measurably change.**

## What gained nothing

| Option | Result |
| --- | --- |
| Profile-guided optimization, from the profiles of validators, gateways and the load | 73,047, 87,730 and 86,861/s against 73,276, 84,379 and 95,598 in the same runs, and a slower build |
| Sums of 4,096 or 8,192 signatures instead of 2,048 | 3 to 5% and 3 to 7% of the signatures' time with either kernel. That is 1 to 2% of a validator, and a check would delay its first batch two or four times as long. |
| Keeping the outbox pages of the last 3 s in memory, up to 256 per channel | A channel with 30,000 entries a second writes every page to disk before its acknowledgement, which takes 2% of a validator and more in syncs. But the heap of the backlog test grew by 40 MB against its limit of 8, and the manifest holds the resident pages. The channels of 16 shards are too light to spill. |

## Why four cores do not give three times the rate

With four cores per validator, the validators used 2.2 to 2.3 cores and committed within 1 ms of each other, while the gateways used 3.0 and trailed by 62 to 84 ms. A third of a gateway's time is on its event loop,
which is 5 µs per transfer on Zen 3 and so allows 200,000/s. Of that, 55% executes blocks and 36% is the pool, which reads the state and so shares the loop. The next steps are a pool on its own goroutine, and decoding a
validator's batches off its loop. With four validators, three times the rate would also need 30 of the machine's 32 cores.

## Long overload

| One run each | Offered | Settled per second until 14 s, after the first | Afterwards |
| --- | --- | --- | --- |
| 13 validators for 45 s (a2b37be) | 140,000 | About 110,000 | About 80,000. The worst 2 s had 66% of the run's mean. |
| Two networks of 7 on one disk, for 28 s, twice. One of each pair takes no snapshots. | 130,000 each | About 95,000 in all four | About 40,000 to 50,000 in all four, with idle cores |
| Two networks of 7 for 26 s, one on the disk and one in memory (87cefef) | 130,000 each | 76,000 and 79,000 | The same. The worst 2 s had 89% and 85% of the mean. |

In the first run four validators trailed by 10 s or more and began 27 snapshots, and the largest took 611 MiB, so we blamed the serving of snapshots. The second row refuted that: three of its four runs had none.
The drop came in the same second in both networks, and did not come once only one of them wrote to the disk. That points to a limit on the virtual disk's sustained rate. It does not prove it, because the third machine
was also slower and we did not sample the disk during a drop. The 69% on [separate machines](saturation.md) was not measured again.

A validator that keeps up takes about 340 MiB at saturation, against at most 274 in version 1: about 160 MB of live heap, and the collector's headroom of 128 MiB. Halving the headroom would double the collector's 2.5 to 3.5% of the core, so we left it.

## The cost of faster restarts and stall reports

Between 7bb4de4 and 2cc1c4d came the one-pass genesis, grouped page reads, budget checks for backfills, stall reports and more frequent checkpoints. None of them should add work per transfer.
We timed both builds with `realistic-shard.toml`, each row on a fresh 32-core machine. The figures are settled transfers per second, as the median and the range.

| Case | Runs of each | Before | After | Change |
| --- | --- | --- | --- | --- |
| 25 validators, 8 s, 110,000 offered | 3 | 84,327 (72,746 to 92,093) | 75,954 (75,881 to 80,747) | −10% |
| 125,000 offered | 6 | 90,676 (81,574 to 94,000) | 79,382 (68,028 to 92,611) | −12% |
| The same in the reverse order, on a noisy host | 6 | 74,850 (67,906 to 104,928) | 69,698 (62,964 to 96,555) | −7% |
| The same in random order | 8 | 87,496 (82,826 to 94,710) | 84,550 (76,519 to 95,147) | −3% |
| 16 s in random order, half of them linked with `-randlayout` | 16 | 77,660 (59,479 to 92,382) | 75,863 (12,439 to 92,522) | −2% |
| 4 validators, 24 s, 135,000 offered | 4 | 120,769 (118,271 to 127,480) | 125,755 (104,038 to 128,263) | +4% |

The run of 12,439 fell into five minutes in which the cores waited 1,787 s for their host. The next lowest was 63,034.

We suspected the genesis, whose smaller heap could move page faults into the run, and the checkpoints. Both guesses were wrong. Beside the fourth row, the new build with the old ledger package settled 78,750
(74,889 to 88,766), and with the old checkpoint interval 82,361 (79,199 to 93,861). All four builds had 2.8 to 3.3 million page faults per run. The ranges overlap in every row, but all five medians
with 25 validators are lower, so a loss of a few percent remains possible. We found no cause for one.

With `phones-small.toml` at 1,200/s for 12 s, the p99 was 194, 188 and 185 ms before, and 188, 186 and 186 ms after. Across shards it was 635, 647 and 630 ms, and then 643, 626 and 646 ms.

A last comparison of 7017dbc with c619e2e had six alternating runs of 10 s, after one warm-up each. With 125,000 offered, they settled 80,998 (77,263 to 91,481) and 88,813 (75,255 to 98,263), so it shows no loss.
With 80,000 offered, the p99 was 394 to 1,065 ms before and 460 to 854 ms after. In the warm-ups it was 2,042 and 954 ms.
