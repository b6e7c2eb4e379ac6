# Fault runs of version 4 on three cores

Each row is one run on real processes, which all shared three cores, or two for the crash trials. The scenarios need at least ten, so most ran smaller than their files say.

## Crash trials

`scenarios/crash-trials.toml` ran at 3628e0f with one shard instead of four, 50 trials instead of 200, and 100 transfers/s. The shard had its 25 validators. Every promise held: the longest gap was 1.5 s, and the longest
transfer 2.0 s. A second run at 5460a223 was stopped after two minutes to free its cores, and has no result.

A third run at d74c8ee9, with seed 2 and 45 trials, **violated `LIVENESS`**: one gap was 3.07 s, and the longest transfer took 4.6 s. The other promises held. The machine's load average was over 110, from other work
on other cores and the same disk. The round trips that the validators logged, which include a vote's write, had a median of 96 ms against 28 ms in the first run, and of 304 ms during that gap. That is beyond the promised 50 ms,
so the machine is the likely cause. The run was not repeated on a quiet machine, so a regression is not excluded.

Simulator seeds 102000101 to 102000380 pass at d74c8ee9.

## Every Byzantine behavior by turns

`scenarios/byzantine-shard.toml`, for its whole 120 s:

| Commit | Validators, faulty ones | Faulty gateway | Transfers/s | Longest transfer | Largest node | Promises |
| --- | --- | --- | --- | --- | --- | --- |
| After d5cf2913 | 25, 8 | Yes | 1,560, as in the file | 41.9 s | 472 MiB | **`LIVENESS` and `ISOLATION` violated**; the others held |
| c27bd273 | 25, 8 | Yes | 150 | 6.2 s | 353 MiB | **The same** |
| c27bd273 | 25, 8 | No | 150 | 2.4 s | 240 MiB | All held |
| After d5cf2913 | 7, 2 that did not lead first | Yes | 500 | 0.7 s | 282 MiB | All held |
| c27bd273 | 7, 2 that led first | Yes | 1,560 | 0.8 s | 295 MiB | All held |

Every transfer settled in every run. In the third, the cores were about 70% busy without a flood, and 100% during one. The first two add the gateway's floods, so a lack of CPU time is the likely cause of their violations.
Their CPU use was not sampled. On an idle 32-core machine, the unchanged file held every promise in one run at 21a1239e, with a longest transfer of 0.66 s.

## The behaviors of the reproducers

At c27bd273, two shards of seven validators ran for 25 s, with two faulty validators in each, half of the transfers across shards, and `ulimit -d` of 1 GiB. Every promise held, and no node exited or took over 134 MiB.

| Behavior | Transfers/s | Altered messages | Longest transfer, with its credit |
| --- | --- | --- | --- |
| `false_broadcasts` | 2,000 | 38,040 | 1.0 s |
| `uncertified_runs` | 2,000 | 38,023 | 0.9 s |
| `padded_slices` | 2,000 | 115 | 0.8 s |
| `short_channel_tables` | 2,000 | 37,540 | 0.9 s |
| `version_1_blocks` | 4,000 | 24 | 1.0 s |
| `split_ranges` | 4,000 | 6 | 1.4 s |

The last two first ran with validators 0 and 1, and altered no message. The table has their repetition with validators 2 and 3.

## Ten times the reproducers' requests

A gateway under `ulimit -d` of 1 GiB survived [that load](bugs/sec-9-budgets-exceed-the-memory-limit.md) in three of three runs at c27bd273, with a peak of 723 MiB. All 222 honest payments settled, within 0.61 s.
