# Fixed costs: pacing by write latency

## Problem

A block costs each validator about 3.5 ms at any size. 400 validators on one 32-core machine therefore used every core for nearly
empty blocks, and settled 1,738 transfers/s at a p99 of 5.6 s.

A profile of 3 shards of 25 on 6 cores at 900/s was flat: signature calls 16% (mostly their fixed part), the Go scheduler 11%,
reading 10%, fsync 9%, writing 7%, execution 7%. No single part was worth removing, but all of them scale with the number of blocks,
batches, slices and heartbeats. So those are what was reduced.

## Which signal shows a shortage

| Signal | Loaded machine | Verdict |
| --- | --- | --- |
| Lateness of the process's timers | 2 to 3 ms, while views took 85 ms | Built first. The kernel favours a thread that has slept, and it ignores the disk. |
| Duration of a view | 85 ms | Not built: distant validators would be slowed although they are idle. |
| **Time for a vote to become durable** | 15 ms | It includes the disk and three wake-ups, and is local. |

The first threshold, 4 ms, was too low: 25 pinned validators that share a disk exceed it, and p99 at 1,560/s rose from 101 to 129 ms
on a busy host. With 8 ms it was 60 ms on a quiet one. Blocks of 2,048 and more are never delayed, so capacity does not depend on the rule.

## Changes

3 shards of 25 on 6 Zen 5 cores, 3,000/s, region delays, one run each on a busy machine. The first five changes were measured together.

| Change | Same shard p50 / p99, ms | Validator CPU per transfer |
| --- | --- | --- |
| Before | 411 / 719 | 97 µs |
| Block interval plus 20 times the excess latency; small batches a third of a block apart and verified when proposed; small slices 120 ms apart; heartbeats at a deadline | 338 / 620 | 85 µs |
| The same with 40 times (chosen) | 304 / 500 | 81 µs |
| The same with 20 times, and no spare Go processors on shared cores (chosen) | 219 / 409 | 78 µs |

Spare processors also hurt at high load on shared cores: 4 shards of 7 at 90,000/s on Zen 3 had a p99 of 649 ms with them and 207 ms
without (one run each, the first on a busier host).

Heartbeats every 250 ms failed a test with 100 ms links. A leader counts as responsive only when its reported view is current or has
advanced, so one heartbeat in two may not count, and two must fit into the 500 ms detection interval. 200 ms still saves 37% of them.

## Result

16 shards of 25 with 3 gateways each on 32 Zen 3 cores, with the AVX2 verifier, one run each:

| Commit | Offered | Settled per second | Same shard p50 / p99 | CPU time withheld by the host |
| --- | --- | --- | --- | --- |
| Before | 8,000 | 1,601, with `LIVENESS` violated | 22 / 37 s | 17% |
| Threshold of 4 ms | 8,000 | 4,446 | 3.3 / 6.3 s | 30% |
| Threshold of 8 ms | 5,000 | 4,800 | 0.68 / 1.6 s | 3% |

In the last run signatures were 30% of all CPU time, and over half of that was the certificates of slices: 15 in each block. On one shard of
25 at 1,560/s, CPU per transfer fell from 223 to 150 µs.

## Not built

- Sending finalize(v) with notarize(v+1) saves one fsync and one message of five, but adds a block interval to every transfer's latency.
- Writing from `Send` instead of a goroutine per link needs non-blocking TLS, which `crypto/tls` does not offer.

## The harness was a bottleneck too

With 4 shards of 7 on 32 cores, pinning gave the validators 28 cores, of which they used 40%, and left 4 cores for 12 gateways and the load
generator. That settled 43,000/s; unpinned, the same machine settled 90,000/s at a p99 of 207 ms.
