# One shard of version 5 on separate machines

## Questions, written before the run

On one machine 25 validators share caches, a disk and a loopback device, so neither the cost of a packet nor the leader's upload shows. No build of version 5 has run on separate machines.

1. At the union's peak, what are the latency, the packets and the fixed cost of a validator with 15 other shards?
2. At what rate does the busiest shard saturate, against fc9d777 on the same machines? Does the leader, a member, a gateway or the load set it?
3. What does the loss of its largest validator cost at 70% of that rate?

The smallest cluster that answers them runs `realistic-full.toml` with `load.party_shards=[0]`. It has a one-core machine for each of that shard's 25 validators, three four-core gateways, three eight-core load machines,
and one eight-core machine for each other shard: 181 cores.

## The first series: a0a0b05

The machines were Zen 4, and each figure is **one run** of 20 s, in alternation with fc9d777. Rates in the headings are the whole network's, of which 14.6% remain. Under load the light shards' machines lost about 20% of their time to their
hosts, and one up to 53%, which inflates every figure across shards. The load of a0a0b05 gives each firm its own client, and that of fc9d777 cannot. Times are in ms.

| | Peak, 25,000/s | 500,000/s | 800,000/s | 1,000,000/s |
| --- | --- | --- | --- | --- |
| Settled per second; the limit is 551,000 | 3,616 | 71,377 | 79,554 | 73,905 |
| fc9d777 | 3,600 | 69,470 | 74,945 | 82,878 |
| Same shard, p50 / p99; the limit is 37 | 130 / 302 | 291 / 928 | Saturated | Saturated |
| fc9d777 | 149 / 207 | 451 / 1,287 | | |
| Across shards, p50 / p99; the limit is 181 | 389 / 1,097 | 680 / 2,054 | | |
| fc9d777 | 463 / 1,328 | 855 / 1,723 | | |
| **Same shard:** p50 / p90 / p99 / last | | | | |
| Sent to proposed | 51 / 85 / 182 / 519 | 113 / 224 / 511 / 892 | | 8,537 / 15,277 / 18,340 / 22,247 |
| Proposed to final | 54 / 77 / 93 / 105 | 87 / 166 / 245 / 278 | | 242 / 345 / 479 / 487 |
| Final to verified | 21 / 32 / 53 / 472 | 82 / 162 / 293 / 576 | | 119 / 240 / 575 / 1,231 |
| **A validator's machine,** %: computing / network / disk / outside / stolen / idle | 17 / 1 / 5 / 13 / 5 / 59 | 50 / 1 / 2 / 20 / 5 / 22 | | 47 / 1 / 2 / 21 / 8 / 21 |
| Packets per second that it receives | 718 | 1,532 | | 1,850 |

1. **At the peak the leader is nearly saturated by fixed costs.** It is 16% idle, and receives 3,400 packets a second, against 470 to 620 for a member that cannot lead. It makes 35 blocks a second, half as many as on one machine.
2. **The gains on one machine do not show here: both builds saturate at 74,000 to 83,000/s.** At 1,000,000/s the shard makes 6.6 full blocks a second, and the members that keep up are 6 to 49% idle, because each round waits for the slowest member of its quorum.
   Signatures take only about a tenth of such a machine, and its tunnel as much. Five members fell behind, among them the largest. They refused new batches, downloaded the blocks instead, and so received 24 to 31 MB/s instead of 14.
   Garbage collection took over a tenth of the two that were profiled. **A member that trails thus gets more work, and does not return.**
3. At 350,000/s, the loss of the validator with 20% left no gap above 543 ms in any shard, and every promise held.

Every promise also held at the peak. At 500,000/s a late load process left 168 checks of `LIVENESS` undecided, and the saturated runs did not drain. The runs of fc9d777 under load had no time to read all final balances, which fails its check of `EXACTLY-ONCE`.
The series cost 42 core-hours.

## The second series

Questions, written before the run: do early execution, larger blocks and storing without executing raise the saturated rate here? What does waiting for the off-site gateway add across shards? And do the slow members' cases hold when each
validator has its own core and disk, which one machine cannot offer to two committees?

eee1e63 ran on other Zen 4 machines, with four load machines, once per row. The load's busiest machine lost 13 to 31% of its time, and at 1,000,000/s one of its processes fell 17 s behind.

| Run | Result |
| --- | --- |
| Peak | p50 of 117 ms within the shard and 369 across, with the wait for the off-site gateway. Every promise held. |
| 1,000,000/s; 650,000/s | **39,188 and 45,289/s, against 66,346 for fc9d777** at 1,000,000/s |
| Slow members: trailing; onset; several; after a stall | Longest gaps of **10.5, 4.9, 2.0 and 3.1 s**. Both shards together settled 20,250, 24,194, 26,550 and 15,889 of 38,000/s. |

**The larger blocks gained on one machine, and lost here.** Under overload the shard removed an honest leader about 25 times in 35 s, often at its first block, and its members were 39% idle. Credits waited so long that 50 final balances lacked one
that was due, which the check counts against `EXACTLY-ONCE`. The run ended before the backlog had drained, so it does not show whether they arrived.

## The third series

Question, written before the run: do the corrected block limit and the cheaper slow member end those two failures?

The machines were quiet Zen 3, without AVX-512. **At 700,000/s, 92b9e00 collapsed to 16,564/s, against 51,155 for fc9d777,** with about 80 changes of the leader and a gap of 3.2 s. Each change made the members send their waiting credits to the
leaders, which then received 23 to 30 MB/s instead of 6, and so failed in turn. A build with five switches then ran once per row, for 14 s.

| Switched off | Early proposals | Settled per second |
| --- | --- | --- |
| A slow leader's resignation | On | 50,975 |
| That, and leaving the execution to faster members | On | 62,273 |
| Large signature checks | On | 52,388 |
| Those, and blocks above 12,288 | On | 53,348 |
| Large checks | Off | 65,904 |
| Large blocks | Off | 64,465 |
| Both | Off | 65,158; 68,782 |
| All five | Off | 62,916 |

We had suspected the resignation. But every run without early proposals was faster than every run with them, so a validator with one core no longer uses them. Why they harm was not traced, and several cores, where they stay on, were not run here.
The large blocks and checks neither gain nor lose on these machines.

| a8253fb, in alternation with fc9d777 | Result |
| --- | --- |
| 700,000/s; the limit is 551,000 | 65,987; 67,006; 67,910 per second, against 65,324; 62,295; 51,938 |
| Its second run, p50 / p90 / p99 / last in ms | Sent to proposed 6,056 / 11,110 / 12,193 / 12,679; proposed to final 200 / 301 / 398 / 470; final to verified 118 / 214 / 443 / 588 |
| A validator's machine in it, %: computing / network / disk / outside / stolen / idle | 52 / 1 / 1 / 19 / 5 / 21. No member trailed by a second at p90, and one did in the third run. |
| 300,000/s, and the largest validator killed | No gap above 286 ms under load, p99 of 513 and 844 ms, and every promise held |
| Peak | **p50 of 262 and 488 ms, with about 14 changes of the leader.** Every promise held. |

Leaders still change up to nine times in an overloaded run, and fc9d777's up to three times. The slow members' cases at 92b9e00 had gaps of 8.0 s (trailing), 1.8 s (onset) and 1.5 s (several). The fourth run lost most records.

## The fourth series

Question, written before the run: why does the leader change at the peak, and does fc9d777's on the same machines?

The machines were noisy Zen 4, and each figure is one run of 14 s at the peak. The build is that of the third series, without early proposals. "No AVX-512" set `GODEBUG=cpu.avx512f=off,cpu.avx512=off`, to resemble Zen 3.

| p50 in ms, within and across shards | Version 5 | Without the resignation and without leaving the execution to others | fc9d777 |
| --- | --- | --- | --- |
| No AVX-512 | 170; 431 | 221; 503, and two terms timed out under load | 210; 521 |
| AVX-512 | 190; 452 | | 170; 414 |

**The question stays open.** The default build changed no leader under load here, so the rules for slow members are not shown to be the cause. But on small machines self-clocking has no reliable lead over fc9d777, and the goal of 110 and 310 ms is missed.
Our guess is the leader's fixed work: it sends each block, with its inline batches and the slices of 15 channels, to 24 members and three gateways, and was the least idle machine in the first series. The four series cost 177 core-hours.

## Spread closes, a prefaulted heap and more frequent slices

Question, written before the run: does c166f758 lower the latency of one-core validators against 9a2fd93f, at the peak and near saturation? One shard runs on separate machines, beside 15 light ones.

The build that ran was aee93bf1, alternately with 9a2fd93f, twice each at 600,000/s. The run at the peak was void, because its setup was late. Only these figures remain of the records.

| p99 in ms | aee93bf1 | 9a2fd93f |
| --- | --- | --- |
| Within the shard | 923; 1,174 | 787; 1,884 |
| Across shards | 2,038; 1,715 | 2,716; 3,288 |

The gain across shards shows in both pairs, and none within the shard.
