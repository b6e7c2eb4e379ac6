# Threads on one core: two spare processors, and timer slack

## Problem

A validator has one core for votes, signature checks, fsync and snapshots. With `GOMAXPROCS=1` Go preempts a goroutine, and polls
the network, only every 10 ms while it is busy, so each hop of a view can wait that long behind background work.

All figures are from `shard-capacity.toml` with pinned validators and runs of 5 to 12 s, on a shared machine under a load average
of 25 to 75. Compare only within a row.

## Number of Go processors (10 validators)

| Transfers/s | | 1 | 2 | **3** |
| --- | --- | --- | --- | --- |
| 1,560 | CPU µs per transfer; p99 ms | 123; 78 | 171; 58 | 164; 55 |
| 40,000 | | 10.0; 85 | 11.9; 86 | 12.5; 92 |
| 90,000, two runs | | 7.6, 7.5; 434, 471 | | 8.2, 8.1; 361, 300 |

The guess that spare processors cost nothing was wrong: they cost 20% to 25% of the CPU at moderate load, and 8% near saturation. They
stay, because they have the better tail at low load and near saturation, and because most of the cost had another cause. On cores that
other processes share they only hurt, and are left out (`fixed-costs.md`).

## Where the cost was

`perf` showed 5,800 context switches a second at 1,560 transfers/s, and 18% of the validator's CPU in the runtime's monitor thread.
It sleeps 20 µs at a time whenever it has recently taken a processor from a system call, and each fsync makes it do so. Go's own
profiler does not show that thread.

| 7 validators, alternating runs | CPU µs at 1,560/s | CPU µs at 50,000/s | p50 ms at 1,560/s | p99 ms at 50,000/s |
| --- | --- | --- | --- | --- |
| Default | 189, 176 | 12.5, 12.2, 11.5 | 35, 37 | 128, 107, 163 |
| **Timer slack of 1 ms** | 149, 156, 131 | 10.3, 10.3, 10.0 | 35, 36, 35 | 100, 114, 104 |
| Timer slack of 0.3 ms (default then: 175, 174; 11.1, 12.3) | 145, 152 | 9.7, 10.4 | 35, 35 | 89, 225 |
| `SCHED_BATCH` (default then: 173, 159; 11.3, 11.8) | 133, 133 | 9.8, 9.2 | 49, 43 | 131, 231 |

Timer slack saves 15% to 20% of the CPU with no visible latency, so the systemd units and the supervisor of test networks set it. The node cannot
set it for itself: the monitor thread starts before `main`, and changing another thread's slack needs a capability. It can make any timer,
an injected delay included, up to 1 ms late. `SCHED_BATCH` saves about as much but delays every wakeup on a busy core, and one of its runs had a p99 of 755 ms.

## Two executors

With one goroutine per job, a burst of signature batches would occupy all processors again. With one bounded pool, an fsync would queue
behind signature checks. So CPU work has a pool with one worker per core, and blocking work gets a goroutine each.
