# A saturated shard at version 5

The question: after self-clocking, pooled batches, the new account store and the new AVX2 kernels, where does a shard of 25 one-core validators spend its time?

`scenarios/realistic-shard.toml` ran with `load.rate=200000`, `duration=8s` and `load.firm_clients=false`, on an otherwise idle machine with 32 Zen 3 cores, with the data on a tmpfs. [Performance](../docs/performance.md#one-machine)
has the alternating runs of fc9d777. Its first run waited 15 s for the host's processors, and the others at most 3 s. These are the three runs of 766ca49, with times in ms.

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
