# The goals of version 5's agreement

The goals were to certify within 3 s beside slow members, and to settle within twice the limit, with fewer timing rules. **They are met in part.** Each row is its newest measurement, and not all are of the release's code, 101d8d71.

| Measure | fc9d777 | Goal | Version 5 | Verdict |
| --- | --- | --- | --- | --- |
| Longest gap in the four cases of [slow members](slow-members.md), at 8% of a core and 19,000/s | Up to 11.7 s | 2 s, in ten runs of each case | On [separate machines](national-shard-on-separate-machines.md#the-eleventh-series), 460 to 861 ms in two runs of each case at 101d8d71, and at most 1,773 ms in 11 runs in all at bb73a7fc. On one machine at 9e8474dc, 7.7 s in one of 11 runs, and at most 1.8 s in the others. | Met in two runs of each, not shown in ten |
| Their rate | 100 to 8,000/s | 90% of the offered rate | 90 to 96% in the slow shard at 101d8d71, and 95 to 98% in both. `LIVENESS` held in six runs, and was undecided in both after a stall. At bb73a7fc, 86 to 98%, with `LIVENESS` violated in two runs and undecided in three. | Met in those eight runs, without a margin. **Missed** at bb73a7fc, on other machines. |
| The slow members catch up afterwards | | Yes | In all eight runs at 101d8d71 | Met |
| Same-shard p50 at 1,563/s, ms; the limit is 36 | 99.4; 97.6; 97.5 | 70% | 68.6; 68.4; 69.0 at 101d8d71, which is 70.0% | Met, without a margin |
| Cross-shard p50 with 8 shards of 4, ms; the limit is 178 | 325; 332; 328 | 75% | 246; 245; 245 at 101d8d71, which is 74.7% | Met, within the noise. [An earlier build](leader-cost.md#changes) had 76%. |
| [Packets](packets.md) per second of a member, at the union's peak | 1,400 for the mean of 16 shards | Half | 52% with one shard and 50% with four, at c3b6c51. The extrapolation to 16 shards gives 62%. | **Missed** by that estimate, and not measured |
| The same of the leader | 4,899 to 8,855 with four shards | No more | 3,333 to 4,243 at c3b6c51 | Met with four shards |
| [Saturation](saturated-shard-of-version-5.md) of 25 validators | 57,108; 86,719; 83,911/s | No lower | 102,727; 100,952; 106,383/s at 6b12ebce | Met |
| Timing rules | 99 comparisons of times | Fewer | 132 at 101d8d71 | **Missed** |

The runs at bb73a7fc are known only from their summary, because their records were lost. The three undecided ones were of `slow-after-stall`.

The two p50 rows alternated on 32 otherwise idle AMD EPYC cores, with the data on a tmpfs, for 8 s each. They are 1.9 and 1.4 times their limits, but the [fleet's](fleet-of-version-5.md) one-core machines took 3.2 and 2.1 times at 93379dbb.

| Row | Scenario and overrides |
| --- | --- |
| Same shard | `realistic-shard.toml` with the stakes of `realistic-full.toml`, `network.latency=regions`, `network.accounts=30000` and `load.rate=1563` |
| Cross-shard | `realistic-full.toml` with `network.shards=8`, `network.stakes=[1,1,1,1]`, `network.gateways_per_shard=2`, `network.accounts=80000`, `network.firms=600`, `load.rate=5833` and `load.balance_read_rate=0` |

## What stands in the way

| Miss | Obstacle | Measurement |
| --- | --- | --- |
| A margin in the slow members' rate | A certificate still means durable copies with over 2/3 of the stake, so a needed member must receive, build and write every block. That takes most of 8% of a core. The onset also loses 1 to 2 s, because the member executes until it has measured an overrun. | At c4240a5 the four cases settled 61 to 94% with 8% of a core and credits, 95% or more without credits, and 99% or more with 16%. A prototype that signed without storing settled 18,000 to 19,000/s, and was [rejected](slow-members.md#options). |
| A bound on their gap | The lag of a member that no quorum needs is unbounded, and it must store every ancestor before it votes. Slowing the shard for it would let faulty members do the same. | The gap of 7.7 s came with 10% of stolen time. A share of 4 to 5% [reproduces it](slow-members.md#the-members-own-input). |
| A member's packets | The relay's messages did not fall, and they grow with the channels. Heartbeats and pings remain. | Without the heartbeats of leaders that do not lead, the estimate is 51%, but [three tests fail](packets.md). The [fleet's](fleet-of-version-5.md) mean validator receives 339 a second, on an interface that version 4's figure did not count. |
| Fewer timing rules | Each slow case and each adversary of the new messages added a rule. | See below. |

## The timing rules

The count is that of the calls of `Sub`, `Before` and `After` outside tests. It is crude, since a rule can take several, but the list of rules agrees with it.

| Package | fc9d777 | 101d8d71 |
| --- | --- | --- |
| `internal/core/consensus` | 52 | 62 |
| `internal/core/relay` | 24 | 35 |
| `internal/core/mempool` | 7 | 14 |
| `internal/gateway/pool` | 16 | 21 |

- **Eight rules are gone:** the two block intervals, their extension by the write latency, the wait for a full block, the gateway's batch intervals, the complaint about the block rate, the spare time, and the first block's extension.
- **Twelve are new:** the load allowance, a batch's timeout beside a silent feed, the broadcast of an inline batch, the delay of echoes, the spacing of direct slices, the allowance of empty blocks, the overrun, the majority of a late view,
  the catch-up's pause, the missed ping beside a fence, the reserve's allowance for a recovery, and a leader's resignation.

No timer paces a loaded shard's blocks any longer, which is where the latency was gained. [Timing](../docs/internals/timing.md) explains the deadlines on one page, but not the rules for slow members.

## The recovery model

By reading, it covers the votes of version 5. The engine casts votes at the same five places as at fc9d777, and there is no new kind of vote. A member that has only stored a block casts the ordinary notarize vote, under the same guard,
so the [main model](recovery-model.md) covers its forks and stalls. `majority_test.go` searches exhaustively what that one omits: a block's validity, its durable copies, and the committee that a trailing member knows. Removing any of five rules fails it.

That search has four members, three heights and one epoch change, and no lost disk or ceremony. Only the simulator combines those with stored blocks.

## Fault runs

These ran at 101d8d71. Both scenario files are as at fc9d777.

| Run | Result |
| --- | --- |
| `crash-trials.toml`, on 32 otherwise idle cores | Every promise held in 200 trials. The longest gap was 1,075 ms, and the slowest of 227,837 transfers took 1,465 ms. A first run has no verdict, because a time limit of 480 s ended it. It needs about 600 s. |
| `byzantine-shard.toml`, on 16 cores | Every promise held. The longest gap was 1,018 ms, the p99 396 ms, and the slowest of 187,262 transfers took 1,186 ms. |
| `go run ./cmd/nalora devnet --exit` | Both transfers settled and were verified. |
| Simulator seeds 91000001 to 91020000, with 48,031 faults of slow members | 19,999 passed. Seed 91013347 failed by the simulator's own fault. |

Over 5,400 seeds from 90000001 on had run before, with the code of a025ee2c and of ff312ba2, and three failed. Each of the four failed seeds passes with its fix. The 20,000 were not repeated with the last two fixes, which change only checks.

| Seed | Cause | Fix |
| --- | --- | --- |
| 90000950 | **A bug of version 5.** A faulty peer requested a snapshot's outbox for a shard that does not exist, and the serving node panicked. Since 53fecf55 it looked up the next part before it had validated the first. | e2f47c1c, with `TestRequestForAnyPartGetsAResponseOrAnError` |
| 90001179 | The simulator read the chain of a validator whose power it had cut. | ff312ba2 |
| 90006234 | A transfer waited 3.3 s, of which the committee had no fast majority for 2.1 s. The check of `LIVENESS` missed that, because idle candidates had just replaced two slow members. | The catch-up time follows the committee in office. |
| 91013347 | The simulator restored a backup that held a flipped bit, and the node stopped at that bit a second time. The check allowed one stop per flip. | A restore counts that bit again. |
