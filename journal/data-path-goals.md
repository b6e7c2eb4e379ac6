# The data path's goals, as measured

The goal was 2.5 times fc9d777's rate per core, on 12.5 million accounts per shard. **The size is largely reached, and the rate per core is not:** a shard settles 1.39 times as much without AVX-512, and 1.08 times with it on a busy machine.

Figures are of 101d8d71 on otherwise idle machines with 32 Zen 3 cores, which lack AVX-512, unless a row says otherwise. The data was on a tmpfs, so no figure includes a disk's fsync. A cell lists each run, and a factor is of medians.

| Measure | Required | Measured | Verdict |
| --- | --- | --- | --- |
| 25 one-core validators, saturated | 1.8 times fc9d777 without AVX-512 | 125,160/s against 89,866: 1.39 times | Missed |
| With AVX-512 | 2.5 times | 1.08 times, with four validators on a busy Zen 4 machine. 25 were not measured. | Missed |
| Two shards, a third crossing | 1.8 times | 188,718/s against 152,933, with 11 validators each: 1.23 times | Missed |
| The rate with a p99 within 1 s | 12 times CometBFT | 130,000/s against 18,000: 7.2 times | Missed |
| Four cores against one | 3.2 times | 3.12 times, in `BenchmarkCapacity`. Its rounds gave 3.26, 3.12 and 3.57. | Missed narrowly |
| Eight cores | 1,000,000/s in one shard | 1,044,366; 1,036,362; 915,113/s, but of one validator without TLS, peers or gateways | Not shown for a shard |
| `national-shard.toml` for 10 minutes | 100,000/s, with a p99 within 1 s in every 10 s | Not repeated: see [the long runs](long-runs-on-separate-machines.md). At a025ee2c one run on separate machines settled everything, with a p99 of 821 ms overall. [One on a single machine](archive-pipeline.md#ten-minutes) failed. | See there |
| Uniform traffic on 12.5 million accounts, against 187,500 | 70% | 107,195/s against 137,497: 78%. The pairs gave 80, 67 and 80%. | Met in runs of 8 s | |
| Memory per resident account | 256 bytes | 255 of live heap (`TestResidentAccountTakesAtMost256Bytes`). The whole process peaked at 4,443 MiB, or 373 bytes per account. | Met for the store |
| That shard, killed whole under load | Certifies within 3 s | 2.83 s in one run of `national-restart.toml`. The longest wait was 6.5 s, which left `LIVENESS` undecided. | Met, but transfers wait | |
| A validator that was away for 60 s; that has an empty disk | Votes within 15 s; 60 s | Not repeated. 12.7 s and 15.7 s in [one run of ca518e4e](earlier-figures.md#ten-times-the-accounts), and 18.3 s and 19.2 s in [one of 4a1151d](catch-up.md). | Met in the later run |
| 20 million accounts in 1 GiB at 6,000/s | A p99 within 1 s throughout | At most 670 ms in each second of one run of 45 s, in 737 MiB. **A rehearsal of 14d1a8ca on a busy machine reached 1,403 ms,** with its cores saturated. | Met on an idle machine | |
| 1,000 orders of 16 approvals in flight | Other transfers' p99 within 1 s | 140; 138; 201 ms, beside 4,570 to 4,828 orders/s | Met | |
| The audit | Ten times the shard's rate | 6,197,077 transfers in 16.0 s with its start, once: 3.9 times | Missed | |
| The archive | Keeps up with the shard | Not repeated. It drains 132,000/s, and [trailed the shard by 2 s](archive-pipeline.md#measurements), at 3989664a. | Met |
| A genesis of 200 million accounts | Bounded memory | Not repeated. An earlier build [created one in 358 MiB](account-store.md#measurements). | Met for its creation |

Statements were not timed at the national rate. The ledger's three model tests, the tests of every version's samples and `make check-upgrade` pass with the code of 101d8d71. The last opens the stored data and the archive of fc9d777.

## The alternating runs

Each of three rounds ran all of these in turn, with the seeds 101 to 103 and one client for all firms. A run before them, the machine's first, settled 62,984/s with 101d8d71 and is left out. Stolen time was at most 0.3%, except 3.1% in fc9d777's first run with two shards.

| 6 s of overload | Offered per second | Build | Settled per second | A validator, µs per transfer | Largest validator, MiB |
| --- | --- | --- | --- | --- | --- |
| `realistic-shard.toml` | 170,000 | fc9d777 | 87,582†; 91,156†; 89,866† | 10.92; 9.87; 9.99 | 378; 400; 397 |
| | | 101d8d71 | 109,318†; 127,276; 125,160 | 7.99; 6.99; 7.19 | 507; 518; 512 |
| The same with two shards of 11, 375,000 accounts and a third crossing | 260,000 | fc9d777 | 135,066†; 152,933†; 163,162† | 13.14; 12.36; 11.01 | 287; 321; 481 |
| | | 101d8d71 | 163,938†; 188,718; 191,460† | 9.62; 8.66; 8.81 | 519; 548; 540 |
| `shard-capacity.toml` without client TLS, fees or keys | 50,000 | 11c1000 | 29,969; 31,514; 29,510 | 35.63; 32.65; 34.01 | 303; 330; 339 |
| | 190,000 | 101d8d71 | 122,851; 117,455†; 127,492 | 7.45; 7.21; 6.79 | 501; 498; 496 |

† The backlog left `LIVENESS` undecided, and in fc9d777's first run with two shards also `ISOLATION`. In every run all transfers settled, and no promise was violated. Against 11c1000 the factor is 4.1.

| 10 s | Offered per second | Settled per second | p99, ms |
| --- | --- | --- | --- |
| Nalora, with every promise held | 120,000, once | 115,510 | 701 |
| | **130,000** | 122,170; 122,992; 124,906 | 991; 720; 661 |
| | 140,000 | 118,006; 126,359; 124,996 | 2,050; 1,227; 1,492 |
| [CometBFT](../benchmarks/cometbft/README.md) | 14,000 and 16,000, once each | 13,777; 16,003 | 340; 424 |
| | **18,000** | 17,660; 17,747; 17,679 | 460; 589; 691 |
| | 20,000 | 17,486; 18,066; 19,069 | 2,059; 1,626; 1,211 |

Both marked rates are at the edge of saturation, and a longer run may not hold them. By the settled rates the factor is 7.0. CometBFT had reached 14,000/s [on a disk](earlier-figures.md#against-cometbft), so keeping that figure would have overstated the factor as 9.3.

| `BenchmarkCapacity` with 2 million transfers, pinned | Per second | µs per transfer |
| --- | --- | --- |
| One core | 246,639; 243,882; 186,353 | 4.05; 4.10; 5.36 |
| Four | 803,324; 760,961; 665,655 | 4.61; 4.75; 5.53 |
| Eight | 1,044,366; 1,036,362; 915,113 | 5.56; 5.56; 6.46 |

On 16 cores of a busy Zen 4 machine, four one-core validators were offered 220,000/s for 5 s. fc9d777 settled 132,228†, 146,574 and 149,065/s at 6.91, 6.49 and 6.31 µs. 101d8d71 settled 158,471, 164,056 and 147,081/s at 5.85, 5.63 and 5.87 µs.
An earlier pair, with 14d1a8ca and a slower host, gave 80,502† and 103,132†. [Zen 5](validator-cost-by-component.md) had given 1.23 and 1.34 times. None of these is near 2.5.

## Where the time goes

These are the three saturated runs of 101d8d71 with 25 validators. Times are in ms.

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Settled per second; the limit is 434,783, from Zen 4's floor of 2.3 µs | 109,318 (4.0×) | 127,276 (3.4×) | 125,160 (3.5×) |
| Scheduled to sent: p50 / p90 / p99 / last | 352 / 1,583 / 1,693 / 1,704 | 9 / 321 / 533 / 626 | 11 / 110 / 316 / 327 |
| Sent to proposed | 887 / 1,432 / 1,733 / 1,908 | 866 / 1,173 / 1,357 / 1,439 | 975 / 1,467 / 1,617 / 1,715 |
| Proposed to final | 71 / 145 / 171 / 171 | 130 / 164 / 182 / 182 | 87 / 175 / 199 / 199 |
| Final to verified | 175 / 282 / 367 / 458 | 107 / 254 / 379 / 454 | 96 / 171 / 286 / 376 |
| From a proposal to its commit by half of the validators: p50 / p99 | 70 / 180 | 134 / 205 | 74 / 203 |
| By 90% of them | 99 / 223 | 174 / 231 | 103 / 252 |
| By the last | 140 / 271 | 210 / 2,951 | 244 / 1,946 |
| The machine, %: computing / network / disk / stolen / idle | 84 / 2 / 2 / 0 / 11 | 85 / 2 / 2 / 0 / 10 | 86 / 2 / 2 / 0 / 9 |
| Cores of a validator; of each of three gateways; of the load | 0.87; 1.68; 1.23 | 0.89; 1.75; 1.25 | 0.90; 1.72; 1.27 |
| A validator's signatures / execution / pool, % | 49 / 34 / 6 | 47 / 35 / 6 | 47 / 35 / 6 |

The last transfers waited in the backlog. In two runs the last validator trailed by seconds, which no quorum waited for, and whose cause was not traced.

## What stands in the way

**The rate per core without AVX-512.** A factor of 1.8 allows 5.5 µs per transfer. Signatures take 3.4 µs and execution 2.5, so these two exceed it without any other work. The same code takes 4.1 µs as the machine's only busy core, and
[shared execution units](pipelined-execution.md#why-a-real-shard-is-twice-as-slow-as-the-microbenchmarks) are the likely reason.

**With AVX-512** a factor of 2.5 allows 2.6 µs. This is one CPU profile of a saturated member on the Zen 4 machine, over 8 s at 164,136/s and 5.6 µs.

| Work | Share | µs per transfer | Largest functions, as shares of the whole |
| --- | --- | --- | --- |
| Signatures | 31% | 1.7 | `addTerms` 16%, SHA-512 3% |
| Executing the transfers | 23% | 1.3 | Prefetches 6%, in this row and the next |
| The state tree and the receipts' hashes | 20% | 1.1 | SHA-256 17%, in all rows |
| Decoding, logs, TLS, the collector and the rest | 26% | 1.4 | System calls 6%, copies 4% |

Signatures and hashing alone exceed the allowance. No single fix is left: removing the largest function entirely would gain 1.19 times. [The designs that were computed](pipelined-execution.md#what-stands-in-the-way) gain about 5% each.

**Two shards, and CometBFT.** A validator is 1.40 times cheaper with two shards, but only 79 to 85% busy, so the rate gains less. A factor of 12 over CometBFT is 216,000/s, far above saturation.
One machine could not show that with any validator: the gateways and the load take 50 µs per transfer and have seven cores, which allows 141,000/s, or 1.57 times fc9d777. They used 6.4 of those cores.

**More cores.** Four cores are 92% busy, and each transfer costs 16% more than on one. Eight are 72% busy, because [the event loop](pipelined-execution.md#what-stands-in-the-way) executes serially.
A real shard at 1,000,000/s would need 41 cores of gateways and 9 of load, computed from the costs above, and was not run.

**The audit** executes on one goroutine. [Ten times the rate](restart-of-a-large-shard.md#what-stands-in-the-way) needs ranges of the chain that run side by side. That entry also has the costs of a whole shard's restart.

## The other runs

All but the first ran on a second machine of the same kind. With millions of accounts, and in the uniform runs, the check read a sample of the final balances. No promise was violated.

- **`national-shard.toml` for 40 s** settled everything, with every promise held and a p99 of 929 ms. Its worst second had 1,218 ms, and 6.4% of the time was stolen.
- **`national-restart.toml`** was its machine's first load, with 3% stolen. One of its first ten seconds had a p99 of 3.5 s, long before the fault. So both runs exceeded 1 s within their first 20 s.
- **Uniform traffic:** four one-core validators were offered 200,000/s. On 187,500 accounts they settled 137,497, 153,896 and 134,470/s, and on 12.5 million 109,553, 103,307 and 107,195/s, alternately.
  The backlog left `LIVENESS` undecided in all six, and `ISOLATION` in the last two large ones. Runs this short omit most of the cost of checkpoints.
- **20 million accounts:** four one-core validators ran under `ulimit -d`, with uniform traffic. The page cache and the gateway were not limited.
- **Orders:** four one-core validators got 200 other transfers a second for 13 s, and for 8 s of them one order after another from each of 1,000 accounts. The p99 is of all 13 s. The orders' client is not in the repository, and its results are outside the promise check.
