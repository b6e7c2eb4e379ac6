# The fleet at version 5

## Questions, written before the run

One real shard beside light ones shows neither 400 separate machines' slowest members, nor what 16 busy shards send each other, nor the brief's three failures together. No build of version 5 has run on the whole fleet.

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
