# Running the checks concurrently

`.ci/run` took 45 minutes on 32 cores, because it ran twelve targets one after another, and most of them used few cores. The goal was 15 minutes with the same checks.

## Where the time went

One run at fc9d777 on 32 Zen 5 cores, in two sequences beside other work, at a load average of 20 to 55. The caches were cold for the first targets of each.

| Target | Wall time, s | CPU time, s | What bounds it |
| --- | --- | --- | --- |
| `lint` | 107 | 970 | Compiling the linters |
| `cross-compile` | 83 | 736 | The standard library for six platforms |
| `check-generated` | 11 | 45 | |
| `test` | 324 | 1,444 | `internal/cli`, whose networks run in sequence: 247 s |
| `test-sweeps` | 378 | 1,022 | The simulator, 198 s, and then the model, 177 s |
| `test-external` | 142 | 467 | The wallet page: 130 s |
| `known-issues` | 19 | 91 | |
| `check-promises` | 82 | 246 | Its fixed duration |
| `check-install` | 50 | 368 | Two builds |
| `check-upgrade` | 107 | 350 | Networks in sequence |
| `race` | 813 | 4,473 | `consensus`, 390 s, and then `internal/cli`, 374 s |
| `mutations`, already four at a time | 396 | 2,754 | "later epoch ignored", which only seed 5,163 caught: 378 s |

That is 12,966 core-seconds, so the limit on 32 cores is 405 s.

## Options

| Option | Result |
| --- | --- |
| `make -j` | Not run. Linkers had [already](continuous-integration.md#two-cores) made three stall scenarios miss their 3 s. |
| Fixed sets of cores for each group of targets | Not built. The networks in real time leave most of their cores idle, and those would be lost. |
| Deterministic work under `SCHED_IDLE`, and compilers under `nice`, beside the networks | 847 s. The core's race pass is sequential within each package, and competed with 40 threads of seeded bugs: `consensus` took 726 s. |
| **The same, with the core's race pass and the model at `nice 12`** | **667 s** |
| The core's race pass with one process for each package | `consensus` alone grew past 610 s with new tests, and ended last. Each of the core's tests now has its own process too. |
| A process for each network test in the race pass, eight at a time | 158 and 160 s, against 374 s |
| Trying a mutation's last failing seed first | Not built. A change of timing moves it: from 5,163 to 6,315 with self-clocked blocks. |
| Skipping the short simulator tests in `test-sweeps` | Not built. It would save about 150 core-seconds, which is 5 s. |

No limit, seed or workload changed. One thing did: the core's and the networks' tests of the race pass no longer share a process, so a race between two of those tests on a global variable would go unseen. Subtests still share one.

`make check` tests the changed packages and their importers. For a change to `relay`, which the simulator imports, it took 222 s and 419 core-seconds on four cores that it shared with other work.

## Two flaky tests in the race pass

- **A request that answered an exchange's last reply was dropped,** if it arrived before that exchange had left the gateway's table. That was the product's fault, and cost a phone one retransmission. 23 of 48 loaded processes hung
  on the test of the address token within five repetitions. The request now starts a new exchange, and 480 repetitions passed.
- **`TestVoidReceiptIsNotDecodedForEachTransaction` failed in two of three runs.** It takes the minimum of eight measurements. Under the race detector `sync.Pool` drops values at random, and a signature workspace had grown
  to 5.9 MB, which probably put all eight over the limit. The test now takes up to 512 against the same limit, which the allocation that it guards against exceeds every time. No second reader has checked that change.
