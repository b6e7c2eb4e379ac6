# Earlier results on separate machines

The machines are shared AMD EPYC virtual machines with 4 GiB per core, and each validator has one core. Their traffic passes through tunnels that use the same cores, and their processors differ
by up to a factor of 2. [Benchmarking](../docs/operate/benchmarking.md) defines the figures and the checks. [Performance](earlier-figures.md) has the capacity of one and two shards, and
[Running a gateway](../docs/operate/gateway.md#how-many-gateways-phones-need) the results with phones.

## The whole network

The network has 16 shards of 25 validators. The [journal](fleet.md) has the figures of earlier builds.

### Capacity

`realistic-full.toml` ran for 60 s with three gateways per shard and 4 s to drain. The 75 validators of the three busiest shards had one machine each, and the other 325 shared 41 eight-core machines.
Each gateway had its own machine, and the load had 16 of six cores. The gateways of the four busiest shards had four cores. Each row is one run.

| Offered per second | Commit | Other gateways' cores | Settled per second | Worst shard's p99 within and across shards, ms | Promises |
| --- | --- | --- | --- | --- | --- |
| **400,000** | e0e732a | 4 | **398,133** | **797; 1,116** | Held |
| **450,000** | e0e732a | 4 | **447,647** | **887; 1,346** | Held |
| 450,000 | 4edd273 | 4 | 447,750 | 1,541; 1,891 | Held |
| 450,000 | e0e732a | 2 | 447,760 | 1,946; 2,359 | `LIVENESS` violated |
| 530,000 | e0e732a | 2 | 525,903 | 4,903; 5,118 | `LIVENESS` violated |

Every transfer settled in each run. In the last two, one gateway's machine lost 40% of its time to its host, and that gateway trailed its shard by seconds. The clients of 4edd273 avoid such a gateway.
Otherwise the busiest shard is the limit: it sends 12% of all transfers, and its slowest machines have almost no idle time. At 620,000 per second the two busiest shards fell behind, in a run whose load also started late.
The goal of 1,000,000 per second is missed. Other skews have not been measured.

### The union's peak from phones

This run and the combined one below are of commit 87cefef on 480 machines. Each validator had one machine, the gateways shared 48 of four cores, and the load had 32.

`phones-full.toml` ran for 40 s without its wake-up, with 12 one-core gateway processes per shard. It settled 24,773 of the offered 25,000 transfers per second within the run,
with a p99 of 368 ms within a shard and 761 ms across shards. Every promise held.

### The stall, the turnover and the wake-up at once

`combined-full.toml` ran with `load.phone_share=0.1`, six two-core gateways per shard, and 10 s to drain. All of shard 7 also lost power, and five of its validators got damaged blocks.

| Measured | Result |
| --- | --- |
| Transfers | 4,849,401 settled. 23,246 from phones had no verified result when the run ended. |
| Validators replaced | 160 of 160 |
| Wallets | 187,653 verified. The other 12,347 were on the stalled shard, and reported a stale balance. The p99 was 911 ms from a wallet's first request, after up to 45 s in the queue of the 48 cores that ran the wallets. |
| Longest gaps in the shard with six Byzantine validators | **6,852 and 6,599 ms** |
| The stalled shard resumes after | **5,253 ms** |
| The shard that lost power resumes after | **3,311 ms** |

**The run violated `LIVENESS`.** Its verdicts on the other promises were not kept.

`combined-committees.toml` has only the Byzantine and the stalled shard. It has no passing run, but [did not reproduce those gaps](combined-run-gaps.md), on one machine or with 25 one-core validators.
The longest were 1.6 s in the Byzantine shard and 2.9 s after the stall. With the checkpoint interval of c610934, a committee that lost power resumed in 1.3 to 1.5 s, four times.

On one 32-core machine at 5a05126, that scenario holds every promise with `load.phone_share=0`. With its phones, the waits after the stall violate `LIVENESS`. [The journal](combined-run-gaps.md#on-a-machine-of-its-own) has each run.

## Phones in a stall

These runs predate the gateways' [queue for held results](../docs/internals/gateway.md#phones-in-a-stall), and were not repeated on separate machines. They are of 4edd273, and have the network and load of `combined-committees.toml` with `load.phone_share=1`, 15 one-core gateway machines per shard, no epoch change, and only the stall. The load had 38 eight-core machines.

| Stall | The shard resumes after | Transfers that wait then | Without a result at the end, later ones included |
| --- | --- | --- | --- |
| 60 s | 568 ms | 120,778 | 107,109, after 20 s |
| 90 s | 575 ms | 180,618 | 181,029, after 32 s |

**Both runs failed.** During the stall, the sampled gateways of that shard were 46 to 89% busy. Seconds after it they were saturated by about 1,000 new connections per second each, and fell up to 27 s behind their shard.
`LIVENESS` was violated, and `EXACTLY-ONCE` failed that build's check, which counted each unverified credit and unread balance. The other promises held. In the longer run, 13 gateways had no record yet when it was checked.

## Byzantine nodes

In these runs 8 of a shard's 25 validators and one of its three gateways are Byzantine. Those builds had nine leaders instead of ten, so only one was honest, and their `censor` behavior let every batch through.
`LIVENESS` held in each. Only the first read the final balances, and it held every promise.

| Scenario | Behavior | Commit | Longest wait in each run, ms |
| --- | --- | --- | --- |
| `byzantine-shard.toml` | All in turn. The p99 is 895 ms. | 431e0ee | 1,680 |
| `byzantine-capacity.toml` at 50,000/s, with the fault from 3 s on | `sync_flood` | 431e0ee | 1,002 |
| | `oversized_blocks` | 2492a5c | 1,429; 1,644; 1,428 |
| | `withhold_certificates` | 2492a5c | 945 |
| | `equivocate` | 2492a5c | 1,628 |
| | `late_blocks` | 2492a5c | 847 |

The other behaviors have run only [on one machine](fault-runs-with-terms.md#byzantine-behaviors), at 3,000 transfers/s.
