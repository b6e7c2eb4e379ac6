# Where the time goes

The main job is 400 validators in 16 shards at 25,000 transfers/s, a third of them across shards, with regional delays. No cluster was available, so **every run here is on one
32-core virtual machine** (Zen 3 without AVX-512, one disk, otherwise idle). The nodes are of commit **3628e0f**, which has none of the later fixes.

**The full size does not fit that machine.** All 496 nodes ran, but settled 3,358 of the 25,000 offered per second, and violated `LIVENESS` and `ISOLATION`. That column measures the
machine. The others each keep one side of the job: whole committees, all 16 regions at the whole rate, or a core for each validator. [Results on separate machines](earlier-fleet-figures.md) has the whole network, for older commits.

Figures are measured unless they are in *italics*, which are computed. Times are in ms. Each column is one run, and [the other runs](#all-runs) follow.

## The table

| | Full size | Whole committees | All regions | One shard | One shard, saturated |
| --- | --- | --- | --- | --- | --- |
| Shards × validators | 16 × 25 | 4 × 25 | 16 × 4 | 1 × 25 | 1 × 25 |
| Gateways | 96 | 24 | 32 | 3 | 3 |
| Each validator has its own core | No | No | No | Yes | Yes |
| Offered per second, and for how long | 25,000, 15 s | 6,250, 15 s | 25,000, 15 s | 1,563, 20 s | 125,000, 10 s |
| Promises | **Two violated** | Held | Held | Held | Two undecided |
| **1. Result and [limit](#the-limits)** | | | | | |
| Settled per second within the load period | **3,358** | 6,115 | 24,553 | 1,550 | **74,618** |
| Limit | *25,000* | *6,250* | *25,000* | *1,563* | *170,000 (2.3×)* |
| Same shard, p50 | 17,527 | 192 | 174 | **112** | 3,927 |
| Limit | *36 (490×)* | *36 (5.3×)* | *36 (4.8×)* | *36 (3.1×)* | |
| Across shards, p50 | 19,699 | 487 | **462** | | |
| Limit, p50 | *181 (109×)* | *194 (2.5×)* | *181 (2.6×)* | | |
| A validator's CPU time per transfer, µs; the limit is *6* | 254 | 98 | 114 | 137 | 11.5 |
| **2a. Same shard:** p50 / p90 / p99 / last | | | | | |
| Scheduled to proposed | 14,350 / 25,201 / 31,756 / 35,026 | 103 / 161 / 247 / 370 | 88 / 168 / 254 / 370 | 52 / 75 / 91 / 131 | 3,531 / 8,211 / 10,597 / 11,002 |
| Proposed to final | 1,548 / 3,472 / 4,972 / 8,176 | 58 / 70 / 83 / 99 | 50 / 77 / 169 / 263 | 38 / 42 / 48 / 70 | 246 / 445 / 538 / 586 |
| Final to verified by the client | 882 / 2,927 / 9,031 / 12,505 | 30 / 38 / 50 / 73 | 27 / 48 / 112 / 307 | 21 / 23 / 29 / 37 | 100 / 218 / 356 / 419 |
| Total | 17,527 / 27,540 / 33,101 / 35,917 | 192 / 253 / 348 / 468 | 174 / 274 / 389 / 600 | 112 / 136 / 153 / 195 | 3,927 / 8,650 / 11,030 / 11,208 |
| **2b. Across shards,** after the first two phases | | | | | |
| Debit final to credit proposed | 1,139 / 2,407 / 3,714 / 5,632 | 163 / 240 / 306 / 399 | 155 / 240 / 329 / 475 | | |
| Credit proposed to final | 1,131 / 2,830 / 4,645 / 7,129 | 58 / 70 / 84 / 99 | 49 / 77 / 169 / 263 | | |
| Final to verified by the client | 609 / 1,505 / 5,763 / 10,883 | 99 / 139 / 153 / 182 | 93 / 140 / 185 / 370 | | |
| Total | 19,699 / 28,041 / 33,337 / 37,482 | 487 / 599 / 688 / 825 | 462 / 598 / 735 / 951 | | |
| **2c. From a block's proposal until it is committed by:** p50 / p99 of the blocks | | | | | |
| The first validator | 2,019 / 8,176 | 58 / 83 | 49 / 140 | 38 / 48 | 218 / 495 |
| Half of them | 2,115 / 8,349 | 67 / 92 | 56 / 152 | 45 / 55 | 228 / 499 |
| 90% of them | 3,164 / 10,309 | 70 / 102 | 60 / 165 | 46 / 56 | 244 / 502 |
| The last validator | 4,291 / 11,711 | 73 / 106 | 60 / 165 | 46 / 57 | 272 / 526 |
| The last gateway | 4,061 / 11,571 | 88 / 119 | 71 / 186 | 53 / 65 | 383 / 580 |
| Blocks per second and shard | 0.4 | 19 | 23 | 39 | 8.7 |
| **3a. The mean validator's time,** % | | | | | |
| Computing | 3.8 | 11 | 12 | 15 | 84 |
| Sending and receiving: CPU time in sockets, TLS and links | 1.2 | 1.5 | 2.5 | 1.9 | 2.7 |
| Disk: CPU time in files and logs | 0.3 | 2.3 | 2.6 | 4.2 | 2.7 |
| Disk: blocked, with no runnable thread | 0 | 14 | 4 | 19 | 7 |
| Waiting for a message or a timer | 4 | 48 | 35 | 57 | 3 |
| Waiting for a core: the remainder | *91* | *23* | *43* | *3* | *1* |
| **3b. The mean gateway:** % of a core / blocked on disk / waiting for a message or a timer | 6 / 0 / 10 | 16 / 1 / 66 | 25 / 0 / 31 | 18 / 0 / 75 | 116 / 2 / 8 |
| Cores that are idle, or idle with a write pending | 0.5 | 10 | 5.8 | 25 | 3.6 |
| **4. Mean of the fastest 90% → of the slowest 1%** | | | | | |
| Same shard: until proposed | 13,708 → **33,048** | 98 → **282** | 89 → **222** | 49 → **97** | 3,605 → **10,745** |
| Same shard: until final | 1,924 → 1,156 | 59 → 67 | 53 → 144 | 38 → 43 | 263 → 294 |
| Same shard: until verified | 1,498 → 455 | 29 → 35 | 30 → 69 | 21 → 22 | 127 → 54 |
| Across shards: debit final to credit proposed | 1,354 → 431 | 158 → **293** | 153 → **271** | | |
| Across shards: the route's limit | *187 → 168* | *189 → 250* | *180 → 239* | | |
| Most of the slowest 1% within a shard that came from one shard; from one second | 100%; 47% | 96%; 57% | 22%; 26% | 17% from one second | 100% from the last second |

### Why the last were last

No run had a fault, and all nodes had the same processor.

| Run | The slowest transfers | The last validators |
| --- | --- | --- |
| Full size | More work: all came from shard 0, which has the largest firm, and spent 95% of their time before a proposal. | They waited for a core. The one that was last most often had the mean's 5% of a core. Each shard also ended 6.5 terms in 13 s. |
| Whole committees | They waited for a proposal, mostly on one shard. Votes took 11 to 13 ms to write, which [extends](../docs/internals/timing.md#the-normal-path) the interval of small blocks by *120 to 200 ms*. That fits, but we did not trace it. | 3 ms after the 90%. |
| All regions | Every phase was about 2.5 times as long, on many shards, as expected from waits for a core. Across shards, they also had the longer routes. | Four validators have no tail to measure. |
| One shard | They waited for the gateway's next batch and the leader's next block. The other two phases hardly vary. | At most 1 ms after the 90%. One validator was last in 23 to 28% of the blocks of all four runs, with no more CPU time than the others. We did not find why. |
| Saturated | They were at the end of the backlog. | 28 ms after the 90%, and none in over 14% of the blocks. That one used 91% of its core, against a mean of 89%. |

## The limits

**Latency.** A message takes 5 ms within a region, and an append with an fsync took 0.2 to 0.3 ms on the idle disk. A transfer goes from the client to a gateway and to the leader, through a proposal and two
rounds of votes, to a gateway and to the client. That is seven messages and two fsyncs, or *36 ms*. Across shards it takes nine local messages, four fsyncs and one round trip between the two regions, which we
computed for each transfer. The limit counts no CPU time.

**Throughput.** Each validator must decode, verify and execute every transfer of its shard. Alone on this machine and in large batches, that takes 0.40, 3.5 and 1.9 to 2.0 µs, so one core allows *170,000/s*.
That is the best code that we have, and no proven bound. A third across shards adds 0.2 to 0.4 µs. The main job thus needs *3.9 cores* for its 400 validators, and its limit is the offered rate.

## What stands in the way of twice the limit

| Aim | Obstacle | Measurement |
| --- | --- | --- |
| Same shard: *72*, from 112 | **Two timers.** A gateway sends a batch every 50 ms, and blocks are 26 ms apart. Their mean waits add up to *38 ms*. | The first phase takes 52 ms, against a limit of *10*. It takes 51 with the data in memory, and validators wait for a message or a timer 57% of the time. |
| | **Writes.** A vote takes 4 to 5 ms to write while 25 validators share the disk, against 0.3 for one fsync. | With the data in memory, the second phase falls from 38 to 27 ms, and the total from 112 to 99. |
| | Two more messages: votes go through the leader, and a block through a validator to its gateway. | *10 ms*, from the protocol. The first gateway commits 14 ms after the first validator. |
| Across shards: *362*, from 462 | **The interval between slices,** which is [120 or 240 ms](../docs/internals/handoff.md#limits-and-intervals), and then the same timers. | The handoff takes 155 ms, of which the distance is *68*. With one hot recipient, whose channels get the longer interval, it takes 238. |
| Shorter timers, and the full size on 32 cores | **The cost of a block,** which is *5 ms* of each validator's CPU time at 1,563/s. Shorter timers mean more blocks, and smaller batches of signatures. | A validator uses 18 to 21% of a core there, so 400 need *74 to 84 cores*. Signatures take 35 to 40% of that, files and logs 17 to 20%, and execution 4 to 7%. A signature costs 18 µs in a batch of 17, 9 in one of 64, and 3.5 in one of 2,048. |
| One shard: *85,000/s*, from 75,000 | **Signatures and execution,** which cost 1.6 to 1.7 times what they do alone. We did not find why. Cores that share a physical core or a cache would explain it. | Of 11.5 µs, signatures take 52% (6.0 µs), execution 28% (3.2 µs) and the pool 6%. The core is idle for 11 to 15%. |

So at the union's peak the nodes mostly wait, and for timers. The long tail among validators is a few ms. At saturation they compute.

## All runs

The runs marked † came first, on another machine of the same type. Their load had the normal priority, so in the full network it started up to 24 s late.
Those with 16 shards lasted 20 s. Most runs of one shard lasted 10 s, and the others 15 s. Below 25,000/s, balance reads were a tenth of the rate in a network of several shards, except in the run marked †.

| Network | Case | Offered per second | Settled per second | Same shard, p50 / p99 | Across shards, p50 / p99 | Promises |
| --- | --- | --- | --- | --- | --- | --- |
| 16 × 25 | | 100 | 90 | 1,035 / 2,207 | 2,052 / 3,737 | `LIVENESS` violated |
| | | 1,500 | 1,099 | 2,949 / 5,336 | 5,659 / 8,945 | That and `ISOLATION` violated |
| | | 5,000 | 3,470; 3,881† | 3,621 / 6,865; 3,483 / 6,468† | 6,467 / 10,901; 6,124 / 9,239† | The same |
| | Data in memory | 5,000 | 4,249 | 1,851 / 3,664 | 3,600 / 5,938 | The same |
| | | 25,000 | 3,358 | 17,527 / 33,101 | 19,699 / 33,337 | The same |
| | 20 s† | 25,000 | Not kept | 45,042 / 57,131 | 47,100 / 58,551 | Not kept |
| | Data in memory | 25,000 | 8,399 | 10,746 / 20,660 | 12,551 / 21,429 | Both violated |
| | The same for 20 s† | 25,000 | 5,380 | 21,040 / 30,842 | 23,198 / 32,040 | Both violated. 63,401 had no result after a drain of 20 s, so `EXACTLY-ONCE` is undecided. |
| 4 × 25 | | 6,250 | 6,115 | 192 / 348 | 487 / 688 | Held |
| 16 × 4 | | 25,000 | 24,553; 24,667† | 174 / 389; 171 / 371† | 462 / 735; 442 / 686† | Held |
| | One account receives everything | 25,000 | 24,557 | 119 / 170 | 448 / 666 | Held |
| | | 75,000 | 71,811 | 292 / 1,217 | 752 / 1,630 | Held |
| 1 × 25 | | 1,563 | 1,550; 1,550; 1,551† | 112 / 153; 112 / 156; 112 / 167† | | Held |
| | Data in memory | 1,563 | 1,552 | 99 / 137 | | Held |
| | | 60,000 | 57,536† | 186 / 403† | | Held |
| | | 75,000 | 68,872 | 462 / 955 | | Held |
| | | 125,000 | 74,618; 75,180; 83,967† | 3,927 / 11,030; 3,928 / 6,488; 2,953 / 8,756† | | `LIVENESS` and `ISOLATION` undecided |
| | Overload, 8 s | 250,000 | 73,429 | 18,104 / 27,916 | | The same |
| | One account sends everything | 100,000 | 86,924 | 852 / 2,469 | | Held |
| | One account receives everything | 100,000 | 76,617 | 1,885 / 4,414 | | `LIVENESS` undecided |

Every transfer settled in the end, apart from those 63,401 and the run whose counts were not kept. The latencies cover settled transfers.

- **The full network saturates this machine at any rate.** At 100/s no core was idle, validators were blocked on the one disk 59% of the time, and a block took 660 ms to become final. That is far outside the
  conditions of the 3 s bound. Sockets, TLS and links took 26% of the validators' CPU time, the scheduler 19%, and execution 1%.
- **One shard saturates at 75,000 to 84,000/s,** and keeps its p99 within 1 s for 10 s at 75,000 offered. A hot account does not lower that rate.
- **A backlog drains more slowly than the shard's peak.** Under 3.3 times its capacity the shard settled 73,429/s for 8 s, but the rest at *49,000/s*, which is the backlog divided by the longest latency.
  Four other saturated runs give *45,000 to 51,000*, and one *75,000*. The profile ends with the load period, so the cause is unknown. [An earlier drop](one-machine.md#long-overload) pointed to the disk.

## Method

Every run of `nalora-bench` now [writes this table](benchmark-method.md). Until commit fc9d777, `timeprofile` did. It runs a scenario as `nalora-bench run` does, with the same checks. It needs Linux, `perf` and root privileges. `TMPDIR=/dev/shm` puts the data in memory.

```sh
go build -o bin/ ./internal/verification/timeprofile
full='scenarios/realistic-full.toml duration=15s'
shard='scenarios/realistic-shard.toml network.latency=regions'
stakes='network.stakes=[20,15,7,6,5,5,4,4,3,3,3,3,2,2,2,2,2,2,2,2,2,1,1,1,1]'
bin/timeprofile $full load.rate=25000
bin/timeprofile $full load.rate=6250 network.shards=4 network.accounts=750000 network.firms=300 load.balance_read_rate=625
bin/timeprofile $full load.rate=25000 'network.stakes=[1,1,1,1]' network.gateways_per_shard=2
bin/timeprofile $shard "$stakes" load.rate=1563 duration=20s
bin/timeprofile $shard "$stakes" load.rate=125000 duration=10s
# A hot sender adds network.firms=1 load.firm_share=1 load.firm_sender_share=1, and a hot recipient the same with 0.
go test ./protocol/signature ./internal/core/ledger ./internal/core/mempool -run '^$' -cpu 1 -bench 'WithHints|Execute|DecodeBatch'
```

| Output | Source |
| --- | --- |
| `same`, `cross`: p50/p90/p99/last, then the means of the fastest 90% and the slowest 1% | The client's times, the block time in each receipt, which is the time of the proposal, and the first commit of that block in any node's log |
| `commit`: p50/p90/p99/last of the blocks | The nodes' commit logs |
| `cpu`, `queue`: % of the time on a core and in a run queue | `/proc/PID/task/*/schedstat`. Both are sums over threads, and a node's own threads queue behind each other, so the table does not use `queue`. |
| `disk`, `sleep`: % of samples | The threads' states at random intervals. A node is on `disk` if a thread is in state D and none is runnable. |
| `validator` and `gateway`: % of their CPU time by category | `perf record` at 49 Hz. `stacks.go` has the patterns. Up to a quarter matches none, and counts as computing. |
| `vote write`, `ended terms` | The validators' metrics. The first [counted a write as 30 ms at most](bugs/vote-write-metric-is-capped.md), so it understates the saturated runs. |

Phases and shares leave out the first 2 s. The load is steady, so the shares cover the rest of the load period, and not only the time up to a 90% mark. A sample does not read all threads at one instant,
so the shares of waiting are approximate, above all on the saturated machine. The load runs at a higher priority than the nodes, and takes 7 to 22% of the busy CPU time in the table's runs.
The profiler's own cost was not measured.

Our first patterns counted most of a node's work as execution, because a function of the ledger package wraps every task. The CPU categories of the runs marked † are therefore not used.
