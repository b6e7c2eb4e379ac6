# Another pass over the cost of a transfer

## Problem

A saturated one-core validator took 9 to 11 µs per transfer on Zen 3, and the goal needs under 7. Its peak memory was 1.4 times version 1's, against a target of 1.25.
Four cores gave 2.3 times the rate of one instead of 3, for which [we had blamed the gateway's event loop](one-machine.md#why-four-cores-do-not-give-three-times-the-rate).

After this entry's changes a validator's peak memory is a sixth to a quarter lower, and gateways take about 5% less CPU time. A shard of four-core validators settles up to a tenth more.
**A one-core validator's CPU time fell by only 1.5% on Zen 3 and rose by 1 to 4% on a busy Zen 5. Its shard settles no more, and four cores still do not give three times the rate.**

## Method

"Before" is 2a1e118, and "after" has the six commits up to 5ffa73d. The scenario is `realistic-shard.toml`. The Zen 3 machines (AVX2, 32 cores) ran nothing else. The Zen 5 machine (AVX-512) was shared,
at a load of 17 to 57. Microbenchmarks there ran as concurrent processes on one core, in turns of 0.25 s. Saturated runs were not drained and read no final balances, so they check no promise.

Alternating runs differed by 20%, and three networks that ran at the same time on 10 cores each differed by up to 16%. So we put several builds into **one committee**, where all execute the same blocks, and rotated
them through the validators' indexes. That resolves about 1%.

## The profile

| Share of a process on Zen 5, from `perf record` with the kernel | Validator | Gateway |
| --- | --- | --- |
| Additions to the buckets of signature sums | 13% | 3% |
| SHA-256 kernels | 14% | 8% |
| Stalls in prefetch instructions | 12% | 7% |
| Allocation | 3% | 6% |
| Background marking | 1% | 3% |
| Page faults | 1% | 2% |
| The whole kernel | 12% | 21% |

Recycling decoded batches could therefore save at most 5% of a validator. Blocks, outbox entries and running signature checks share that memory, and one early reuse would change a transfer, so we did not build it.

## Changes, each by itself

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| Prefetch into the level 2 cache instead of level 1 | `BenchmarkExecute/local` on Zen 5, ns per transfer, median of five cores in two series | 2,342; 2,384 | 2,289; 2,237 |
| Compute the addresses of 16 transactions' accounts first, and then prefetch them in one loop | The same, one series | 2,322 | 2,139 |
| Both (1f599cd) | `BenchmarkExecute/cross_shard` on Zen 3, median of three concurrent processes, six times | 3,204; 2,329; 2,289; 2,239; 2,219; 2,303 | 3,016; 2,243; 2,238; 2,188; 2,158; 2,247 |
| Sums of up to 4,096 signatures (d9eba34) | A check of 2,400 with IFMA, µs per signature | 1.73, 1.80, 1.61 | 1.57, 1.52, 1.45 |
| | With AVX2 | 4.61, 4.49, 4.54 | 4.07, 4.12, 3.96 |
| | A check of 1,200 with IFMA, which is one sum in both builds | 1.70, 1.62, 1.85 | 1.70, 1.66, 2.19 |
| The gateway's pool (f2612c4): senders in a table that can be prefetched, and a filter in each bucket | `BenchmarkBusyPool`, ns to admit a transaction | 759, 751, 649 | 529, 496, 465 |
| No lookup for a transaction without variants | To queue it | 531, 490, 397 | 163, 142, 119 |
| Encodings prefetched before a batch is packed | To send it | 518, 498, 421 | 420, 410, 418 |
| The filter and the senders' table | To resolve it, and to pass two receipts of other gateways | 968, 1,023, 893 | 723, 682, 663 |
| A verified run is stored without a second hash and encoding (fe6ac28) | One profile of a gateway for 15 s, seconds of the loop | 0.29 | 0.17 |
| Validators with several cores decode large batches off the loop (5602e6e) | Decoding was 14% of the loop on one core. We did not time the change alone. | | |
| The collector's least headroom on a validator is 64 instead of 128 MiB (5ffa73d) | One committee on Zen 3, µs per transfer, mean of eight runs | 12.66 | 12.66 |
| | Its largest validator, MiB | 289 to 319 | 245 to 262 |

Larger sums had been [rejected before](one-machine.md#what-gained-nothing), from a comparison of 2,048 with 4,096. But a check takes batches until it has *at least* 2,048 signatures, and was then split into two sums of little over 1,024.
The checks are as large as before, so no batch waits longer.

The smaller headroom is a trade-off. On the busy Zen 5 machine, background marking rose from 2.2% to 3.1% of a validator.

## Result

| One committee, below saturation | Before | After |
| --- | --- | --- |
| 25 validators on Zen 3 at 75,000/s, µs per transfer, mean of eight runs | 12.86 | 12.66, lower in every run |
| The same with sums of 2,048 | | 12.83 |
| Their largest validator, MiB | 276 to 364 | 245 to 262 |
| Two shards of 10 at 130,000/s with a third crossing, µs per transfer of the validator's shard | 14.1, 14.2, 14.0, 14.2 | 14.4, 13.8, 14.1, 14.0 |
| Their largest validator, MiB | 297, 303, 292, 291 | 247, 244, 243, 243 |
| 4 validators on the busy Zen 5 machine, µs, mean of eight runs | 13.65 | 13.82 |
| Four more such runs, seconds in the profiles of two validators | 23.3, 19.6, 20.7, 19.8 | 24.1, 21.0, 20.4, 20.9 |
| Of those, execution | 10.7, 8.8, 8.7, 8.6 | 10.2, 8.9, 8.9, 8.8 |

The Zen 3 runs of this table were drained and held every promise. In a validator the prefetching gained nothing: a third of the stalls in prefetch instructions disappeared, and the time moved to the rest of execution.
It stays for its gain in the benchmark on both processors, and because a gateway's admission now reuses the prefetched lookup. Before, that read the record of a stale guess, which was a cache miss per transaction.

| At saturation on Zen 3 | Before | After |
| --- | --- | --- |
| 4 validators, alternating: settled per second | 101,573; 120,000; 119,515 | 117,335; 111,333; 119,518 |
| Largest validator, MiB | 365, 349, 340 | 277, 278, 287 |
| 4 validators, concurrent networks: thousands settled per second | 84, 96, 100, 91, 106, 94 | 89, 92, 86, 92, 97, 95 |
| Gateways, µs per transfer | 46.6, 39.9, 38.8, 40.9, 39.0, 37.9 | 43.7, 38.0, 39.5, 38.2, 37.1, 37.5 |
| 25 validators: settled per second | 32,089†; 86,934; 95,807 | 76,451†; 86,594; 80,608† |
| Largest validator, MiB | 318†, 406, 440 | 275†, 305, 340† |
| 4 validators of four cores, one load process: settled per second | 249,466; 240,527; 252,779 | 273,014; 253,138; 254,365 |
| Two load processes | 171,339; 221,057; 224,860 | 242,379; 240,947; 250,953 |
| Three load processes, and no pinning | 43,227†; 218,164; 236,347 | 94,145†; 236,409; 221,558† |

† The cores waited 80 to 819 s for their host during that pair of runs.

The run of 253,138 fell from 285,000 to between 45,000 and 125,000 per second in its last three seconds. We kept no logs of it, and no later run repeated that. It resembles the [limit of the disk](one-machine.md#long-overload).

## What limits four cores

With one load process, the generator was 1.8 to 3.0 s behind its schedule after 8 s, although the SDK never blocked it. So those runs partly measure the generator. With more load processes the rate was no higher.
Validators then used 2.7 to 2.9 of their four cores, and gateways 3.0. The gateways' median commit lag fell from between 146 and 253 ms to between 101 and 147 ms.

At 11 µs per validator, 36 for the gateways and 9 for one load process, three times the one-core rate needs 31 of the machine's 32 cores. Only separate machines can show whether the target is within reach.

We did not move the pool to its own goroutine. In two profiles at the same rate, a gateway's loop fell from 6.8 to 5.3 s, and the pool is about 30% of the rest with two gateways. Its checks read the ledger's state,
so they would stay on the loop, and a requeued transaction would need a round trip between two goroutines.

## What gained nothing

| Option | Without | With |
| --- | --- | --- |
| Huge pages for the whole heap, this time confirmed in `smaps`, ns per executed transfer | 2,342 | 2,356 |
| Prefetch batches of 2 instead of 8, to spread the requests | 2,342 | 2,382 |
| One line of each record first, and then the others | 2,139 | 2,204 |
| Tree nodes hashed 16 instead of 64 at a time, to overlap hashing and prefetches | 2,206 | 2,181 |
| The same for receipts and accounts | 2,181 | 2,201 |
| Prefetching with `PREFETCHT2` | 2,181 | 2,325 |
| Two instead of four signature checks at a time on four-core validators, settled per second | 242,379; 240,947; 250,953 | 231,596; 240,568; 235,258 |
| The same on the gateways too | | 235,667; 236,547; 241,758, at half the gateways' commit lag |

The AVX2 kernel that adds to buckets has 2,318 instructions, of which 468 are moves. We estimated that a better order would remove a quarter of those, which is 1% of a validator, and did not try it.

A validator that downloads a snapshot [already drops batches undecoded](one-machine.md#a-validator-that-is-far-behind). One that only downloads blocks still decodes them, because their hints make its signature checks cheaper.
