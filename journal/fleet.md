# What broke on separate machines

Current figures are in `docs/operate/fleet.md`. The fleet ran twice. The first time `LIVENESS` was violated in two runs, and a wake-up made
transfers ten times slower. This entry says why, lists the runs of the second time, and ends with what would break next.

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
