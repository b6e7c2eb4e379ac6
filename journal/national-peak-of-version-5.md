# The national peak on the code of the release

The whole network would take over 2,100 cores without its load. So shards 0 and 9 ran at their full size, with 12.5 million accounts, 25 four-core validators and four eight-core gateways each, beside 14 light shards.
The load keeps every transfer from or to those two: 148,000 of the 500,000 a second, of which the busiest shard sends 100,000. It had 16 eight-core machines, which all of its 43,000 phones a second share.

The commit is 101d8d71, and each figure is **one run.** Gateways ran at `nice 10`, [so that their tunnel gets a core first](national-shard-on-separate-machines.md#the-seventh-series). No machine lost over 7% under a CPU load beforehand.

| | `national` | `national-skew` | `national-faults` | The same with 4% phones | `national-restarts-in-turn` |
| --- | --- | --- | --- | --- | --- |
| Offered; settled per second | 148,281; **146,795** | 212,000; **108,525** | 148,000; **65,592** | 148,000; 139,836 | 148,000; collapsed after 40 s |
| Without a result | 0 | 39% | 53% | 42,519, or 0.26% | We ended it at 139 s |
| Same shard, p50 / p99 in ms; the limit is 36 | 235 / 933 | Collapsed after 2 s | Collapsed after 4 s | 215 / 51,167 | p50 of 214 to 238 for 25 s |
| Across shards | 509 / 1,376 | | | 542 / 57,581 | |
| Longest gap under load, ms | 283 | 1,286 | 2,972 | 2,908 | 1,233 |
| A validator's machine, %: computing / disk / outside / idle | 18 / 3 / 5 / 72 | 13 / 2 / 5 / 78 | 15 / 3 / 4 / 76 | 22 / 5 / 6 / 65 | |
| The least idle gateway's | 46 / 3 / 20 / 22 | 58 / 1 / 22 / **9** | 40 / 3 / 18 / 28 | 20 / 2 / 16 / 37 | |
| The mean load machine, idle | 49% | **11%** | **14%** | 56% | |
| `FINALITY`, `THRESHOLD` | Held | Held | Held | Held | Held |
| `EXACTLY-ONCE` | Held | Undecided | Undecided | Undecided | See below |
| `LIGHT-CLIENT` | Held | Held | Undecided | Held | Held |
| `LIVENESS` | Undecided for 9 transfers | **Violated** | **Violated** | **Violated** | **Violated** |
| `ISOLATION` | Held | **Violated** | **Violated** | Undecided | **Violated** |

## Without faults

**The goal is met, without a margin.** The worst shard's p99 was 958 ms within it, and 2,000 ms across shards, for a light one. Phones alone had 1,220 and 1,641 ms. Nine transfers exceeded their bound, the first with 3.9 s, which lost packets can explain.
The busiest gateway's machine was 77% busy, and received 28,500 packets a second.

## What stands in the way

**The gateways have no headroom at the full mix of phones, and an overload sustains itself.** Late results make phones poll, hedge and open TLS connections. In the skewed run a gateway received 46,600 packets a second instead of 20,900, and used 535 µs per transfer instead of 279.
The validators stayed three quarters idle. The load's machines saturate at the same time, which real phones would not, so these runs cannot tell whether the gateways would recover beside independent phones.

- **Skew.** The hot account and the forwards add 64,000 transfers a second that touch the two shards. None of 58,697 forwards of a verified credit was rejected. [With 9% phones](national-shard-on-separate-machines.md#the-sixth-series) an earlier build settled it with a p99 of 2.1 s.
- **Faults.** The collapse began with the slow Byzantine leaders, just after an epoch had ended. The region still certified 2,972 ms after its return.
- **Restarts in turn.** One load machine was late from the start, by 23 s. The p90 was about 0.5 s for 25 s, and then rose. The first 13 restarted validators of shard 0 voted after 3.5 to 12.7 s. No gateway had restarted yet, and we did not find the trigger.
  We ended all processes at 139 s, and the check reports 34 violations of `EXACTLY-ONCE`. The ten that it lists are channels with 3 to 620 entries not yet credited, as a stop under load leaves them. The final balances were never read, so that run does not show that those credits arrive.

## The faults with few phones

To see the ledger without that collapse, `national-faults` ran again with `load.phone_share=0.05`. That is not the target's mix.

| Goal | Measured | Verdict |
| --- | --- | --- |
| 99.99% between running shards settle within 5 s | 3,525 ms; 55 of 14,108,999 were late | Met |
| A slow Byzantine leader, a lost disk and a 40% turnover | The worst second's p99 was 3.1 s, and 20 of 20 were replaced | |
| The region certifies within 3 s | 2,908 ms | Met |
| It drains in 30 s | Not after 40 s | **Missed** |

Three of the region's four gateways almost stopped following their shard once the backlog arrived, and trailed by 14 to 27 s. [The probable cause is known](gateways-after-a-regions-return.md), and one fix was built and withdrawn.

The series cost 165 core-hours.
