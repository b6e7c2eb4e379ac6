# What broke on separate machines

Current figures are in `docs/operate/fleet.md`. With a leader per view the fleet ran twice. The first time `LIVENESS` was violated in two runs, and a wake-up made
transfers ten times slower. This entry says why, lists the runs of the second time, and estimates what would break next. It ends with the figures of those builds.

## What only separate machines showed

Loopback has almost unlimited bandwidth and charges little for a packet or a connection. Here a tunnel shares each machine's cores. Nearly every
fault below is traffic that had cost nothing on one machine.

- **The gap after a long stall.** `stall-full` and `combined-full` certified nothing for 3.6 s and 9.1 s just after the stalled shard had resumed.
  The first guess was the turnover, but `stall-full` has none. The second was execution, but validators used 3 to 50% of a core. That figure
  was the process's: the machine was fully busy, receiving 70 to 99 MB/s of repeated handoffs. The reproduction that we first planned had two
  shards, and would have passed, since the fault needs many sources. `block-limit.md` has the cause and the fix.
- **A member that fell behind never recovered**, because it downloaded each transfer three times. Under overload the shard fell from 90,000 transfers/s
  to 35,000. Below capacity a checkpoint started the same loop. We first blamed a wait for the disk; bytes per topic showed the cause.
  See `trailing-validators.md` and `state-memory.md`.
- **A wake-up saturated the gateways' machines while their processes used a third of them.** The rest was the kernel and the tunnel, which
  then dropped transfers' packets. Gateways now pace new connections by the whole machine's load. See `wake-up.md`.
- **Request count, not transfers, saturated gateways.** With 96 one-core gateways and 48 clients, 25,000 per second had a worst
  p99 of 536 ms. At 100,000 per second gateways fell up to 6 s behind while their process used under half a core. Each client asked each
  shard for credits every 10 ms. We changed three things at once: a 40 ms interval, four-core gateways and 16 clients. The same rate then
  had a worst p99 of 200 ms. What each change gains alone was not measured.
- **The gateways' per-address rate limit** does not apply on loopback, so it first appeared here, and held final balance reads to
  1,000 a second per gateway. Benchmark networks lift it.

Each of the first three was found by sampling the machine's CPU and network counters beside the node's metrics. The process's own CPU time
had been misleading in all three.

## What broke in the harness

- **Every node's machine generated all 16 shards' history**, for 67 to 94 s, and one validator missed the start. See `history.md`.
- **Final balances are slow.** A read costs a client about 450 µs and a gateway's machine about 700, so 16 four-core load machines need up to
  18 s. A batched read was not built, since it would add to the public API only for this. Four more runs failed because we had set `balance_duration`
  too low. A host now logs how long its reads took.
- **Machines get lost**, two in the second series, and their records with them. Nothing can recover those, so
  `report.json` now names them. The merge counts their nodes as running, which makes the `LIVENESS` check stricter.
- **Start-up CPU was counted as load**, because a node's first sample falls just after the start. It showed as a negative cost per wallet.
  Earlier CPU figures from short runs are too high by the node's start-up time.

## The runs

### The whole fleet

| Run | Commit | Machines in use | Outcome |
| --- | --- | --- | --- |
| `peak-full`, 30 s: three at 350,000/s and two at 25,000/s | `b3dd28d` | 464 | Held |
| `peak-full` | `b3dd28d` or `bd4a819`; the program was replaced as the hosts started | 464 | Held |
| `stall-full` | `bd4a819` | 464 | Held. Other shards' p99 rose by 19%. |
| `turnover-full` | `bd4a819` | 672 | **Failed**: `ISOLATION`, and errors of the run. See below. |
| `wake-full` | `bd4a819` | 1,000 | Held |
| `combined-full` | `efc029b` | 1,000 | Held |
| `turnover-full` | `efc029b` | 672 | Held |

The schedule was fixed in advance, and the last 536 machines took 9 minutes to join instead of 6. So in the first turnover, half of the shards had no
gateway for up to 90 s, and the candidates started as late. The check rightly reported that nothing settled there. Afterwards all 4,502,287 transfers
settled and all 160 validators were replaced. The repeat took the time of a wake-up with separate gateways for wallets, which was therefore not run.

No change after `efc029b` has run on separate machines: the fixes of rare stalls in `simulator.md`, and those in `node-review.md`, `client-review.md` and
`undelivered-batches.md`. The simulator ran 100,000 seeds on `efc029b`, on the wallets'
machines, and three of them violated `LIVENESS`. That work overlapped the last minute of load in `combined-full` and the first two of the turnover.

In `stall-full` the 13 other shards had a p99 of 162 to 210 ms, shard 13 of 271 and shard 4 of 427. Shard 13's block rate fell from 34 to about 25 a second between
25 and 70 s, and shard 4's to about 20 from 120 s to the end, long after the stall. A neighbour on a leader's physical host would explain it, as it
did in the rehearsals, but steal time was not sampled in this run. The first time, the same scenario had shown 2%.

### One or a few committees

| Run | Commit | Outcome |
| --- | --- | --- |
| 120 s stall with 10 source shards | `a1195fa` | **Failed**: `LIVENESS`, 4.05 s |
| The same | `25399e1` | Held, 0.52 s |
| `stall-committee`, current disks | `8bf3585` | Held, resumed in 0.84 s |
| `stall-committee`, old disks | `8bf3585` | **Failed**: final balances unread. Resumed in 1.28 s. |
| The same | `950efa7` | Held, resumed in 1.04 s |
| `leaders-down` | `4f52827` | Held |
| `shard-capacity`, 45,000/s | `0bbbc48`, `29e6498` | Held; p99 881 and 258 ms |
| `shard-capacity`, 60,000/s | `0bbbc48`, `4f52827` | p99 586 and 336 ms. The first **failed**: final balances unread. |
| `overload`, 200,000/s | `0bbbc48`, `29e6498` | Held; settled 67,030 and 79,853/s |
| `overload`, 80,000 and 240,000/s | `4f52827` | Both **failed**: `LIVENESS`, with about 200,000 transfers unanswered when the drain ended. Settled 60,321 and 61,096/s. |
| `overload`, 70,000 and 210,000/s | `e3b8bdf` | p99 433 ms; settled 93,530/s. The second **failed**: final balances unread. |
| 30 minutes at 15,600/s | `4f52827` | Held. The median p99 of each 5 minutes was 159 to 165 ms, and the largest validator 169 to 175 MiB. |
| `combined-full` on 3 shards, with 4 power losses | `69357db` | Held |

We had cut the scenario's drain from 5 minutes to 5 and 55 s in the two failed overload runs, and 18 validators of the next run were dialing them
throughout. Neither explains why the first fell to 30,000/s for its last 10 s with half-idle validators. No counters were sampled, and the
next two runs did not show it. It remains unexplained.

### The wake-up on one shard

12,500 wallets on 28 one-core machines. `wake-up.md` has the runs with 6 shared gateways. These have 8 four-core gateways unless stated; the two figures are
for 548 epochs and for ages from 1 to 548.

| Commit | Accepts paced to | Gateways | Wallets' p99, s | Transfers' p99, during over before |
| --- | --- | --- | --- | --- |
| `daab762` | | 3 for firms and 3 for wallets, two cores | 14.8, 15.9 | 0.97, 1.19 |
| `51a6f2c` | The process's CPU | 3 one-core for firms, 6 two-core for wallets | 4.3, 6.1 | **Failed**: hosts started late, and final balances unread |
| `51a6f2c` | The process's CPU | 4 shared, on eight-core machines | 2.7, 2.4 | 1.12, 1.28 |
| `950efa7` | 60% | 3 for firms and 5 for wallets | 5.4, 5.7 | 1.01, 1.02 |
| `950efa7`, three runs | 60% | Shared | 4.8, 3.7; 4.1, 3.6; 7.1, 5.3 | 1.29, 1.25; 1.96, 1.37; 1.05, 1.06 |
| `81b8264`, two runs | 60% | Shared | 4.1, 4.4; 4.2, 4.2 | 1.00, 0.75; 0.53, 0.80 |
| `4b00dc7` | 70% | Shared | 3.2, 2.6 | 1.05, 1.53 |

The ratio is of little use at this size. The validators shared six machines, on which steal time reached 20%, and in the slow seconds that we examined the
block rate fell while the gateways' commit lag stayed flat. Ratios of 0.53 and 1.96 came from the same setting.

## The fleet with terms

87cefef ran on 480 machines, because the budget did not cover 1,000 again. It settled 329,645, 392,744 and 468,734 of 400,000, 475,000 and 550,000 transfers per second, and no run drained. [The busiest shard](busiest-shard.md) has the likely cause. The run cost about 206 core-hours. Its logs and reports were lost before they had been
read in full, so only the summaries that had been printed remain, and nothing below could be checked against a log.

- **The rates were chosen from one and two shards, and were all too high.** One shard had settled 93,000 to 120,000/s, and two 78,000 to 85,000/s each, so we started at 400,000/s and went up. No lower rate was run, which leaves no
  rate within the latency limits. Version 1 had kept 350,000/s of plain traffic. A search should start from a rate that is known to hold.
- **The settled rate rose with the offered rate**, at 82 to 85% of it, so most shards kept up and the busiest did not. Shard 0 collapsed in the first two runs. Validators' processes stayed under half a core.
  Steal time, the tunnel and the first use of memory pages are the suspects, and none was confirmed. A rehearsal of one shard at 70,000/s had a p99 of 2,996 ms in one run and 721 ms in the next.
- **The combined run used a tenth of the phones**, because the rehearsal had shown that [phones in a stall](phones-in-a-stall.md) saturate the gateways.
- **Its four gaps above 3 s had not appeared in any smaller run.** The two in the Byzantine shard fell under `demote_leaders`, and between `partial_blocks` and `withhold_certificates`.

## Ten times larger, on paper

### 160 shards, at the same load per shard

- **A validator's fixed costs grow with the number of peers.** At 1,560 transfers/s it used 0.12 core with one peer shard and 0.17 with 15. That is
  0.0036 core per peer, so 159 peers make 0.69 core if the cost is per channel. If it is per slice, there are now 15 × 1/120 ms = 125 a second at 0.4 ms
  each. The same 520 credits/s over 159 channels arrive almost singly, in about 400 slices, which makes 0.28 core. With the tunnel's share of about
  half as much again, the first estimate fills the core. **This is the first limit.**
- **Each credit would carry its own certificate**, at least 9 × 64 bytes of signatures and a header, where a transfer takes 191 bytes of disk. 400 slices/s at
  about 1 KB are 35 GB a day, beside 26 GB of transfers.
- The remedy for both is a longer interval between small slices, which adds that much to cross-shard latency, or certificates that aggregate.
- A transfer itself costs (0.31 − 0.17) core / (21,875 − 1,560) per second = 7 µs, which does not change.

### 30 million accounts, 1,875,000 per shard

- **Memory** was measured: 625 to 637 MiB (`state-memory.md`). It stays under 1 GiB, but twice as many accounts would not.
- **A restart is the limit.** A stalled shard resumed in 0.8 to 2.0 s, of which loading 187,500 accounts is about 0.3 s. Ten times that is 3 s, the whole of the
  `LIVENESS` bound if it counts from the start of the process. The state would have to be mapped from its checkpoint instead of rebuilt.
- A validator with an empty disk voted after 2.6 to 2.8 s. If all of that scales, it takes 28 s, against a target of 30.

### 2 million wallets

- **Connections are the limit.** 128 four-core gateways served 200,000 wallets in 3 s, with three connections each: 1,560 connections per second and gateway. Ten
  times the wallets take 30 s, or 128 × 10 × 3/5 = 770 gateways for a p99 of 5 s. Validators' work does not grow with either.
- TLS adds 3 × 0.3 ms to the 1.2 ms that a gateway's process spends on a wallet.
- 2 million × 47 KB are 93 GB, or 150 Gbit/s for 5 s. Most of it is the chain, which is immutable, so a cache in front can serve it. That removes bytes but no
  witness connection. Witness answers that one gateway relays would leave one connection of three; `wake-up.md` says why they were not built.

## Figures of the fleet with a leader per view

[The runs](#the-runs) has the commit of each. Every promise held, unless a row says otherwise.

### Hardware and method

| Machines | Cores each | Role |
| --- | --- | --- |
| 400 | 1 | Validators |
| 160 | 1 | Candidates; wallets in `wake-full` |
| 128 | 4 | Gateways |
| 16 | 4 | Firms' load |
| 296 | 1 | Wallets |

They were shared AMD EPYC virtual machines with 4 GiB per core. Their traffic passed through tunnels that use the same cores, so a packet
costs more than on a real network. Processors differ by up to a factor of 2, and neighbours took up to half of a machine's CPU time for seconds.
Clocks differed by up to about 180 ms, which affects certification gaps but not latencies.

Each figure is from one run of `nalora-bench host` and `merge`. Load is open-loop, and latency runs from the scheduled time to the client's own
verification; [Benchmarking](../docs/operate/benchmarking.md) defines the figures and the checks. Validators use fsync and TLS. Clients use HTTP/2 without TLS.

### Throughput

`peak-full.toml` on 464 of the machines, 48 of them for gateways. The 30 s runs have 3 gateways per shard, and the 120 s run has 6.

| Offered per second | Duration | Settled per second | Worst shard's p99, same / cross shard | Validator CPU per transfer |
| --- | --- | --- | --- | --- |
| 25,000 | 120 s | 24,973 | 210 / 584 ms | 108 µs |
| 25,000 | 30 s | 24,864 | 251 / 572 ms | 109 µs |
| 25,000 | 30 s | 24,871 | 185 / 568 ms | 109 µs |
| 350,000 | 30 s | 347,069 | 698 / 865 ms | 14 µs |
| 350,000 | 30 s | 347,146 | 364 / 656 ms | 14 µs |
| 350,000 | 30 s | 347,279 | 664 / 808 ms | 14 µs |

No higher rate was tried. At 350,000 per second the busiest validator used 0.54 cores, not counting its tunnel, and at most 252 MiB.
The busiest gateway used 0.91 cores. The plot shows the worst of those runs.

![Latency at 350,000 transfers per second](plots/peak-latency.svg)

### The three failures at 25,000 transfers per second

One validator's machine was lost during the last three runs below, so its commits were not compared. It was down throughout the turnover.

#### Stall

`stall-full.toml`, on the same 464 machines. Two validators with 35% of one shard's stake were down for 120 s.

| | |
| --- | --- |
| Blocks certified without a quorum | 0 |
| First certificate after the validators' restart | 988 ms |
| Handoffs waiting | 73,974, which arrived at 617 per second and drained at 38,894 |
| Largest validator | 262 MiB |
| Other shards' p99, before and during | 187 and 223 ms; 551 and 580 ms across shards |

**The other shards' p99 rose by 19%, against a target of 10%.** Their median did not move. The rise came from two shards whose block rate fell
at times that match neither end of the stall, while the remaining machines were being started. The cause is not established.

![Backlog during the stall](plots/stall-backlog.svg)

#### Turnover

`turnover-full.toml`, on 672 machines with 96 gateways. All 160 validators were replaced at the boundary at 60 s, and no transfer was refused.

| | |
| --- | --- |
| Longest certification gap at a boundary | 156 ms |
| Worst shard's p99, same / cross shard | 237 / 601 ms |
| Handoffs credited after the boundary under a replaced committee's certificate | 1,629 |

![Latency during the turnover](plots/turnover-latency.svg)

#### Wake-up

`wake-full.toml` with a second wake-up, on all 1,000 machines. Wallets and firms shared 8 gateways per shard, and each wallet machine
ran about 440 wallets on its one core.

| 200,000 wallets within one second | After 548 epochs | After 1 to 548 epochs |
| --- | --- | --- |
| Verified | 200,000 | 200,000 |
| Latency p50 / p99 / slowest | 1.4 / 3.0 / 3.7 s | 1.2 / 3.1 / 5.6 s |
| Of that, waiting for a turn on the wallet's machine, p50 / p99 | 1.0 / 2.6 s | 0.9 / 2.6 s |
| From the first connection, p50 / p99; an upper bound on the gateways' time | 0.35 / 0.58 s | 0.29 / 1.5 s |
| Bytes per wallet | 46,670 | 27,030 |
| CPU per wallet: its own, and the gateways' | 2.8 ms, 1.2 ms | 2.4 ms, 1.2 ms |
| Transfers' same-shard p99, before and during | 245, 234 ms | 188, 187 ms |
| Transfers' cross-shard p99, before and during | 584, 620 ms | 551, 547 ms |
| Validators' CPU, before and during | 16.5%, 16.6% | 16.8%, 17.1% |

The 20 s before the first wake-up were themselves slow, as the plot shows. Against the 188 ms before the second, its 234 ms are 24% more.

![Transfers' latency during the wake-ups](plots/wake-latency.svg)

Gateways need their four cores here. On one shard with 6 two-core gateways and an earlier build, transfers stayed within 5%, but the wallets' p99 was 12 to 21 s.

#### All at once

`combined-full.toml` with 8 gateways per shard, on all 1,000 machines. It has a 90 s stall that spans the turnover, the wake-up, and 30 random
kills, pauses and partitions, some with old or empty disks. A whole committee, five other validators and two gateways also lost power.

| | |
| --- | --- |
| Transfers settled | All 4,877,540 |
| Validators replaced | 160 of 160 |
| Longest certification gap with a quorum | 1.95 s, when the stalled shard resumed and changed its committee |
| First certificate after the committee's power loss | 891 ms from the start of a quorum's processes |
| First vote after a restart with an empty disk, in a shard that had a quorum | 2.6 to 2.8 s |
| Wallets | 187,498 verified. The other 12,502 were on the stalled shard, and reported a stale balance. |

![Throughput with all failures at once](plots/combined-throughput.svg)

### Single committees

Each validator of the shard under test had its own one-core machine.

| Scenario | Result |
| --- | --- |
| One shard of `peak-full`, 15,600 per second for 30 minutes | p99 179 ms, with no trend. A validator stayed within 175 MiB and stored 191 bytes per transfer; a gateway stored 562. |
| `shard-capacity` | p99 258 ms at 45,000 per second, and 336 ms at 60,000. |
| `overload`, 7 validators | p99 433 ms at 70,000 per second. Offered 210,000, it settled 93,530 per second within 300 MiB; that run failed its check because the final balances were given too little time. Offered 200,000, it settled 79,853. Two runs on a disturbed network settled 60,000, and their shortened drain ended before every transfer had a result. |
| `stall-committee`, 2 shards, current and old disks | Resumed in 0.8 s and 1.0 s. The backlog drained at 30,039 and 38,644 per second after arriving at 518. The other shard's p99 did not rise. |
| `stall-committee`, empty disks † | Resumed in 2.1 s, and the backlog drained at 21,533 per second. Other shards' p99 rose by 2%. |
| `leaders-down` | Longest gap with eight consecutive leaders killed 784 ms, and paused 556 ms. |
| `byzantine-shard` † | Every promise held with 8 Byzantine leaders and one Byzantine gateway. In two runs the slowest transfer took 2.3 and 2.7 s. **p99 was 1.2 and 1.5 s, against a target of 1 s.** On one 32-core machine the same build had a p99 of 0.64 and 0.62 s in two runs. |
| `leaders-slow` † | Longest gap 1.42 s with dead leaders and 100 ms between validators, 1.72 s with a slow leader, and 0.60 s with one that cannot receive. |
| `power-loss`, all validators and gateways, twice † | Resumed 0.8 s and 1.2 s after a quorum had started. Every transfer settled. |
| `power-loss`, one disk full for 20 s † | That validator stopped voting with an error that names the cause, and resumed by itself. |

† Measured on an earlier build, and not repeated.

![Memory over 30 minutes](plots/long-run-memory.svg)

### Byzantine nodes

These runs are of commit 726bd3c, with TLS to the clients. Each of 25 validators had a one-core machine, the honest gateways four cores, and the load eight. Validators 0 to 7 and one gateway were Byzantine.

`byzantine-shard.toml` ran twice on the slowest of four such groups. Every promise held. The longest waits were 2,265 and 2,692 ms, and **p99 was 1,196 and 1,465 ms, against a target of 1 s**.

`byzantine-capacity.toml` ran with 40,000 accounts on the other three groups. Without faults they kept p99 at 463 to 865 ms at 50,000 transfers per second, and none kept 1 s at 65,000. Each behavior then had one run of 15 s
at 31,000 per second, counted from the fault's onset. 14 behaviors kept p99 within 673 ms and settled at least 30,454 per second. **The other 16 miss the target of 60% of the capacity within 1 s.**
In most of them a transfer also waited over 3 s, which the `LIVENESS` check does not bound at this rate.

| Behavior | Settled per second | Of the fault-free 50,000 | p99, ms |
| --- | --- | --- | --- |
| `corrupt_messages` | 13,698 | 27% | not drained |
| `withhold_certificates` | 18,323 | 37% | not drained |
| `sync_flood` | 21,967 | 44% | 13,892 |
| `silent_connections` | 25,253 | 51% | 9,986 |
| `equivocate` | 25,448 | 51% | 12,702 |
| `invalid_blocks` | 26,473 | 53% | 6,753 |
| `invalid_certificates` | 26,516 | 53% | 11,565 |
| `false_referrals` | 28,336 | 57% | 1,690 |
| `sibling_blocks` | 28,500 | 57% | 10,162 |
| `oversized_blocks` | 29,267 | 59% | 9,407 |
| `missing_batches` | 29,719 | 59% | 8,823 |
| `censor` | 29,720 | 59% | 2,335 |
| `future_blocks` | 29,813 | 60% | 4,048 |
| `empty_blocks` | 30,002 | 60% | 1,712 |
| `late_blocks` | 30,412 | 61% | 1,468 |
| `partial_blocks` | 30,423 | 61% | 6,282 |

A later build, with a wider gateway window and double blocks after skipped views, repeated eight behaviors once each on other machines. Three of its four groups kept p99 within 604 ms at 50,000 per second without faults, and the
fourth (†) had 1,820 ms.

| Behavior | Settled per second | p99, ms |
| --- | --- | --- |
| `invalid_blocks` | 30,221 | 893 |
| `missing_batches` † | 29,809 | 4,822 |
| `sibling_blocks` | 29,688 | 1,022 |
| `invalid_certificates` | 28,756 | 2,612 |
| `partial_blocks` | 20,196 | not drained |
| `equivocate` | 12,047 | not drained |
| `withhold_certificates` † | 9,673 | not drained |
| `corrupt_messages` | 9,335 | not drained |

In that build members still executed skipped leaders' proposals. The current one does not, and has run only on one 32-core machine. Offered 37,000 per second there, it settled 35,127 to 36,163 under `equivocate` and
28,632 to 36,609 under `withhold_certificates` in three runs, with a p99 of 4 to 10 s from the onset.

With only the wider window, `byzantine-shard.toml` had a p99 of 1,521, 1,723, 1,894 and 3,293 ms on the four groups. **In the last run a transfer waited 4.5 s, during `oversized_blocks`, which breaks `LIVENESS`.** In the others the longest wait was 2.9 s.

## Version 1 with ten times the accounts

With 1,875,000 accounts in one shard at 15,000 transfers/s, a validator peaks at 625, 628 and 637 MiB, and a gateway at 674 to 679 MiB.
Those runs had one validator and one gateway on 3 shared cores, and accounts of 253 bytes. An account takes 301 bytes of live memory, and loading that state takes about 2 s.
