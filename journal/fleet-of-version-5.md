# The fleet at version 5

## Questions, written before the run

One real shard beside light ones shows neither 400 separate machines' slowest members, nor what 16 busy shards send each other, nor the stall, the turnover and the wake-up together. No build of version 5 has run on the whole fleet.

1. What are the latencies at the union's peak, from batching clients and from phones?
2. At which rate do all 16 shards hold their p99, and which process sets it?
3. What does it cost near that rate when every shard loses its largest validator, and then its leader?
4. Does `combined-full.toml` hold every promise?

The smallest cluster is that of [version 4](fleet-of-version-4.md): a one-core machine per validator, 48 four-core gateways and 16 eight-core load machines. One more merges. A candidate shares the machine of the validator that it replaces.

## The table

The commit is 93379dbb, and the machines were Zen 4. Each column is **one run** of 20 or 30 s, with three gateways per shard on four-core machines, which ran on two cores at the peak. Times are in ms.
The hosts took 4 to 5% of the mean validator's time, 6 to 12% of a gateway's, and up to 44% of a load machine's. **Every promise held in these four runs, and every transfer settled.**

| | Peak, batching clients | Peak, phones | 450,000/s | 350,000/s, with lost leaders |
| --- | --- | --- | --- | --- |
| Settled per second within the run; the limit is 3,770,000 | 24,750 | 24,563 | 436,776 | 346,074 |
| Same shard, p50 / p99; the limit is 36 | 114 / 382 | 143 / 524 | 176 / 866 | 172 / 1,029 |
| Across shards; the limit is 182 | 385 / 785 | 418 / 852 | 618 / 1,338 | 601 / 1,455 |
| The worst shard's p99, within and across | 698; 961 | 615; 952 | **1,222**; 1,638 | |
| Version 4's p50 on other, noisier machines | 197; 495 | 307; 629 | 422; 984 | |
| Longest gap under load | 305 | 216 | 405 | 703 |
| **Same shard:** p50 / p90 / p99 / last | | | | |
| Sent to proposed | 48 / 85 / 197 / 662 | 66 / 140 / 431 / 1,462 | 64 / 163 / 472 / 1,120 | 61 / 178 / 682 / 1,336 |
| Proposed to final | 48 / 74 / 145 / 388 | 53 / 83 / 136 / 413 | 77 / 157 / 349 / 628 | 79 / 151 / 383 / 742 |
| Final to verified | 19 / 38 / 67 / 320 | 18 / 36 / 74 / 368 | 37 / 97 / 261 / 557 | 34 / 71 / 194 / 657 |
| **Across shards** | | | | |
| Debit final to credit proposed | 143 / 202 / 288 / 800 | 135 / 194 / 263 / 913 | 269 / 402 / 598 / 1,154 | 256 / 389 / 690 / 1,670 |
| Credit final to verified | 85 / 136 / 336 / 910 | 92 / 141 / 217 / 734 | 103 / 164 / 310 / 651 | 100 / 154 / 242 / 698 |
| **From a proposal until half; 90%; all validators have committed it,** p50 | 60; 78; 91 | | 82; 97; 271 | |
| **A validator's machine,** %: computing / network / disk / outside / stolen / idle | 18 / 1 / 5 / 15 / 5 / 56 | 17 / 1 / 4 / 13 / 5 / 59 | 36 / 1 / 4 / 17 / 4 / 38 | 32 / 1 / 3 / 19 / 4 / 41 |
| Packets that it receives per second | 339 | 330 | 582 | 567 |
| **A gateway's machine,** the same | 8 / 1 / 1 / 8 / 8 / 74 | 14 / 2 / 1 / 11 / 12 / 60 | 23 / 2 / 2 / 13 / 7 / 52 | 20 / 2 / 2 / 12 / 6 / 59 |

The packets are those of the tunnel's inner interface. Earlier series counted the machine's own interface, so the two are not comparable.

1. The peak holds from phones too. Its p50 misses the goal by 4 ms within a shard, and by 75 across.
2. **The leader sets the main number, even in small shards.** At 450,000/s its machine was 75 to 95% busy in eleven shards, where the busiest needed member's was 57 to 83%. The three shards that missed 1 s each send only 25,000/s, under a leader at 89 to 95%.
   The busiest shard held. The last validators to commit had machines that lost 14 to 25%, and no quorum needed them.
3. The loss of every shard's largest validator, and then of its leader, cost at most 703 ms.

## The three failures at once

**This run has no verdict.** At 60 s the first epoch ended, and the wake-up began on the machines that also ran the load. 19 of 64 load processes never recovered, and the script's time limit ended them without their records: 81% of the rows.

| What the other records show | |
| --- | --- |
| Longest gap | 2,381 ms. Version 4 had 4.8 s. |
| The stalled shard resumes after | 1,872 ms |
| Replaced | 160 of 160 |
| Wallets | 187,498 verified, and the stalled shard's 12,502 reported a stale balance. Each cost the gateways 0.21 ms, and its own machine 6.5 ms, so the median waited 14 s for a core. |
| `FINALITY`, `THRESHOLD`, `LIGHT-CLIENT` | Held |
| `LIVENESS` | **Violated** 187 times, first by a transfer that waited from the start for 6.5 s |

The fleet cost 222 core-hours, of which 64 were its start.

## The second fleet

Questions, written before the run: the same four, on the code of the release. This time the gateways of the phones' peak share 24 four-core machines, so that they have 96 cores with their tunnels.
The 160 candidates and the waking wallets have machines of their own, which are destroyed after `combined-full.toml`. The load has 24 machines.

**Its results are lost.** It ran at 8ef539b1, but the work was interrupted before the records were fetched. Only the first summary was read: a p50 of 114 and 384 ms for batching clients, in a run whose late start voided its p99.

## The third fleet

Questions, written before the run: those of the second fleet, on the same machines. The wallets get 136 cores, since each needs 6.5 ms. The main number runs at 300,000, 400,000, 500,000 and 1,000,000/s.

The commit is 101d8d71. Each column is **one run** of 20 or 30 s, with times in ms. No load or gateway machine lost over 10% under a CPU load beforehand, but up to three load machines lost 15 to 44% in a run.
Gateways ran at `nice 10`, so that their machine's tunnel gets a core first. The tunnels of up to five validators were at times reported silent.
**Every promise held in these runs, and every transfer settled.**

| | Peak, batching clients | Peak, phones | 300,000/s | 500,000/s | 350,000/s, with lost leaders |
| --- | --- | --- | --- | --- | --- |
| Gateways' cores, with their tunnels | 96 | 96 | 192 | 192 | 192 |
| Settled per second within the run; the limit is 3,770,000 | 24,772 | 24,704 | 296,478 | 492,773 | 347,144 |
| Same shard, p50 / p99; the limit is 35 | 99 / 178 | 132 / 409 | 135 / 410 | 152 / 1,206 | 138 / 742 |
| Across shards; the limit is 181 | 340 / 510 | 393 / 721 | 454 / 847 | 518 / 1,435 | 464 / 1,142 |
| The worst shard's p99, within and across | 224; 539 | 461; 809 | 911; 1,292 | **1,595**; 1,917 | |
| The worst second's p99 of all shards together, after the first five | 225; 759 | 413; 720 | 374; 797 | 698; 1,106 | 963; 1,380 |
| Longest gap under load | 127 | 157 | 268 | 395 | 665 |
| **Same shard:** p50 / p90 / p99 / last | | | | | |
| Sent to proposed | 42 / 62 / 96 / 279 | 65 / 126 / 341 / 629 | 62 / 92 / 227 / 985 | 71 / 181 / 858 / 1,686 | 69 / 106 / 559 / 1,316 |
| Proposed to final | 42 / 61 / 81 / 182 | 44 / 74 / 105 / 226 | 53 / 82 / 137 / 246 | 55 / 126 / 225 / 386 | 46 / 82 / 153 / 659 |
| Final to verified | 13 / 19 / 35 / 211 | 16 / 25 / 43 / 212 | 24 / 35 / 79 / 408 | 35 / 83 / 194 / 520 | 24 / 39 / 101 / 360 |
| **Across shards** | | | | | |
| Debit final to credit proposed | 128 / 178 / 219 / 382 | 132 / 183 / 224 / 463 | 195 / 271 / 391 / 1,066 | 219 / 323 / 483 / 986 | 205 / 288 / 579 / 1,259 |
| Credit final to verified | 76 / 124 / 153 / 908 | 88 / 135 / 202 / 951 | 87 / 133 / 164 / 500 | 100 / 152 / 246 / 605 | 88 / 133 / 167 / 726 |
| **From a proposal until half; 90%; all validators have committed it,** p50 | 50; 62; 68 | 52; 58; 64 | 58; 68; 87 | 57; 67; 125 | 51; 64; 1,232 |
| **A validator's machine,** %: computing / network / disk / outside / stolen / idle | 16 / 1 / 5 / 12 / 2 / 64 | 16 / 1 / 5 / 11 / 3 / 65 | 31 / 1 / 5 / 18 / 2 / 44 | 37 / 1 / 3 / 19 / 2 / 39 | 33 / 1 / 4 / 18 / 2 / 44 |
| Packets that it receives per second | 324 | 321 | 638 | 664 | 634 |
| **A gateway's machine,** the same | 15 / 2 / 1 / 11 / 4 / 68 | 27 / 3 / 1 / 18 / 5 / 46 | 19 / 2 / 1 / 13 / 3 / 62 | 23 / 3 / 1 / 15 / 3 / 55 | 19 / 2 / 1 / 13 / 2 / 62 |

At 400,000/s the p50 and p99 were 136 and 1,040 ms, and 470 and 1,220 across shards. The worst shard had 1,380 and 1,711.

### What stands in the way

1. **The p50 across shards is 340 ms, and the goal 310.** That is 1.9 times its limit. It holds two rounds of agreement of 42 ms each, and 43 ms until the first proposal. Leaders' machines were 62 to 84% busy at the peak, and the least idle one received 1,603 packets a second and spent a third of its core outside the node.
2. **The main number is 300,000/s, of the rates that ran.** At 400,000 and 500,000/s only the first four seconds exceed the limit, in which the load rises at once from zero. At 500,000/s, 94% of the slowest 1% came from the busiest shard, and most of their time passed before a proposal.
   We did not isolate the cause. A [heap reserve](leader-cost.md) had shortened that start, and a region that becomes hot within a second would meet it too.
3. **1,000,000/s would need twice the busiest leader's core.** At 500,000/s its machine was 96% busy, and the node had 52% of it. Thirteen leaders' machines were over 75% busy, while the mean validator's was 39% idle.
   The run at 1,000,000/s was therefore dropped, for a second run of the three failures. A leader still sends every block to 24 members and three gateways itself.

### The three failures on the third fleet

Both runs had a drain of 25 s instead of 60, and two gateways on each four-core machine. The second read a sample of 100,000 final balances. **Neither held every promise.**

| | First run | Second run |
| --- | --- | --- |
| The load's cores; its ports per machine | 80; 16,384 | 192; 49,152, reused |
| The load's machines, idle | 14%. Sockets took 57% of its time from second 45 on, so this run says little about clients. | 51%, but the stalled shard's processes ran out of file descriptors, and started up to 83 s late |
| Settled, of 4,877,540 | All | All but 3,382, of which 2,458 were never sent by one load process |
| The stalled shard resumes after | **3,930 ms** | 2,704 ms |
| Longest gap of any other shard | 1,127 ms | 1,886 ms |
| Returning phones that waited for it verify after, p50 / p99 | 17 s / 52 s | **25 s / 83 s** |
| Replaced | 160 of 160 | 160 of 160 |
| Wallets that verified, of 200,000; their p50 | 194,079; 5.0 s | 197,349; 6.3 s |
| `FINALITY`, `THRESHOLD` | Held | Held |
| `EXACTLY-ONCE` | Held | Undecided for 17 facts of unfinished transfers |
| `LIGHT-CLIENT` | Undecided for one read of a paused load process | The same |
| `LIVENESS`; `ISOLATION` | **435; 11 violations** | **105,131; 17,383 violations** |

The first run's load had too few ports, which the benchmark's guide warns of, so we repeated it with the same seed. We did not find why its shard needed 3.9 s.

**The stalled shard's gateways stand in the way.** After 90 s, 216,000 phones and 25,000 transfers of firms waited, and they needed about 90 s to drain. One of those gateways' machines was 84% busy over the whole run, received 36,000 packets a second, and spent 31% outside the nodes.
Three of the six gateways trailed by 3 to 9 s at p90. A fourth spent a quarter of its time on handshakes, and 43,000 of the phones can only use TLS. The listed violations of `ISOLATION` are new transfers from that shard, behind its backlog.
The other shards' same-shard p99 was 0.5 to 2.5 s, except in three whose load processes ran 5 to 30 s late.

The wallets' cores were the limit of the wake-up: each took 5.7 to 6.1 ms of its own machine, which is 9 to 11 s for each core. The others got stale or no responses, presumably from the stalled shard.
During the second run's turnover, one committee of shard 5 was 34.3% Byzantine, which is beyond the fault model.

The third fleet cost 440 core-hours, of which 88 were its start.
