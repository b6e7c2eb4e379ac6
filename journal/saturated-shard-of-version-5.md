# A saturated shard at version 5

The question: after self-clocking, pooled batches, the new account store and the new AVX2 kernels, where does a shard of 25 one-core validators spend its time?

`scenarios/realistic-shard.toml` ran with `load.rate=200000`, `duration=8s` and `load.firm_clients=false`, on an otherwise idle machine with 32 Zen 3 cores, with the data on a tmpfs. fc9d777 alternated with it,
and settled 58,407, 89,073 and 87,297/s. Its first run waited 15 s for the host's processors, and the others at most 3 s. These are the three runs of 766ca49, with times in ms.

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Settled per second; the limit is 434,783, from Zen 4's floor of 2.3 µs | 102,168 (4.3×) | 100,461 (4.3×) | 101,400 (4.3×) |
| **Phases:** p50 / p90 / p99 / last | | | |
| Scheduled to sent | 338 / 2,559 / 3,602 / 3,787 | 354 / 3,517 / 4,465 / 4,548 | 347 / 3,325 / 3,803 / 3,881 |
| Sent to proposed | 2,957 / 3,885 / 4,259 / 4,411 | 2,550 / 3,813 / 4,188 / 4,319 | 2,662 / 3,628 / 3,901 / 4,098 |
| Proposed to final | 88 / 198 / 223 / 227 | 138 / 183 / 216 / 216 | 75 / 173 / 209 / 224 |
| Final to verified | 106 / 193 / 293 / 379 | 115 / 232 / 413 / 556 | 98 / 191 / 301 / 373 |
| **From a proposal to its commit:** p50 / p99 | | | |
| Half of the validators | 78 / 239 | 94 / 222 | 74 / 227 |
| 90% of them | 89 / 266 | 195 / 283 | 86 / 272 |
| The last one | 129 / 297 | 316 / 680 | 240 / 546 |
| **The machine,** %: computing / network / disk / stolen / idle | 87 / 2 / 2 / 0 / 9 | 88 / 2 / 2 / 0 / 7 | 89 / 2 / 2 / 0 / 7 |
| A validator, cores | 0.92 | 0.94 | 0.94 |
| Its signatures / execution / pool, % | 49 / 34 / 5 | 50 / 35 / 5 | 51 / 34 / 5 |

**The validators are busy, so each needs less to do.** The last transfers were last because twice the capacity was offered. The gain over fc9d777 is 1.16 times, and the goal without AVX-512 is 1.8.

Half of 9.2 µs is about 4.6 µs for signatures, while the [kernel alone](signature-sums.md) takes 2.7 µs in checks of 2,048, and 4.0 in checks of 256. Small checks, or cores that share their execution units, could explain that, and
neither was measured. Execution takes about 3.2 µs, and [has not become faster](account-store.md).

## After early execution and larger checks

6b12ebce and fc9d777 alternated on the same kind of machine, with `load.rate=170000`, `duration=6s` and `drain_timeout=1s`. The backlog did not drain, so each of these runs of either build reports a violated promise, and none checks them.
[The changes](pipelined-execution.md) explain the figures. fc9d777's first run was again the machine's first.

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Settled per second, and the limit's multiple of that | 102,727 (4.2×) | 100,952 (4.3×) | 106,383 (4.1×) |
| The same for fc9d777 | 57,108 | 86,719 | 83,911 |
| A validator's µs per transfer; fc9d777's | 8.96; 15.16 | 8.71; 10.91 | 8.44; 11.33 |
| Proposed to final: p50 / p90 / p99 / last | 181 / 237 / 286 / 286 | 135 / 258 / 300 / 300 | 178 / 269 / 304 / 304 |
| Final to verified | 167 / 280 / 472 / 569 | 146 / 264 / 365 / 431 | 132 / 217 / 276 / 302 |
| **The machine,** %: computing / network / disk / stolen / idle | 88 / 2 / 2 / 0 / 8 | 84 / 2 / 2 / 0 / 12 | 86 / 2 / 2 / 0 / 10 |
| A validator, cores | 0.92 | 0.89 | 0.90 |
| Its signatures / execution / pool, % | 47 / 35 / 7 | 46 / 36 / 6 | 47 / 35 / 6 |
| `BenchmarkCapacity`, thousands per second: one core | 211 | 213 | 209 |
| Four cores | 606 | 575 | 614 |
| Eight cores, twice | 769; 748 | 750; 798 | 767; 831 |

**A full machine gains almost nothing:** 1.22 times fc9d777, against 1.16 before. One core alone had settled [116,000 to 158,000/s](data-path.md#more-cores), and eight 458,000 to 699,000. Four cores give 2.9 times one.

| One run each | 6b12ebce | fc9d777 |
| --- | --- | --- |
| 13 validators | 115,315/s, at 7.9 µs | 107,706/s, at 8.8 µs |
| Two shards of 11, with a third crossing | 165,009/s, at 10.2 µs | 156,718/s, at 12.0 µs |
| 25 validators that are offered 100,000/s | A p99 of 466 ms. All transfers settled, and no promise was violated. | |

CometBFT had a p99 of 319 ms at 14,000/s in one run on that machine, and was not tried at a higher rate. So the ratio is at most 7.1, and the goal is 12.

**With AVX-512 the factor is 1.26.** Four validators were offered 260,000/s for 5 s, on 16 cores of a busy Zen 5 machine. 6b12ebce settled 227,191, 220,945 and 224,522/s at 4.0 to 4.1 µs, and fc9d777 178,044, 185,054 and 178,334/s at 5.1 to 5.3 µs.
