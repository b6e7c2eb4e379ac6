# The national peak's busiest shard on separate machines

## Questions, written before the runs

1. Which functions take the time of a one-core leader and of a member, at the union's peak and at saturation? The [earlier series](one-shard-on-separate-machines.md) kept no profiles. The cluster is the same, with one more machine that merges.
2. Do 25 four-core validators with 12.5 million accounts hold 100,000 transfers/s with the clients' mix, and what is the first limit: leader, member, gateway or load? One machine holds only four such validators.
3. Do early proposals, which stay on with several cores, collapse there too?
4. What do a rolling restart and the loss of the largest validator cost at that rate?

Questions 2 to 4 need one shard: 25 four-core validators, four eight-core gateways and eight eight-core load machines.

## The first series: 1bb6b7f

Each figure is **one run**. Times are in ms.

**One core, quiet Zen 4.** At the union's peak p50 was 155 within the shard and 358 across. The leader received 1,784 messages and 3,937 packets a second, and was 6% idle. At 700,000/s the shard settled 86,650/s.
A member then spent 6.9 µs per transfer in the node and 2.9 in the tunnel, and was 24% idle. Its largest items were signatures (1.1), the state tree (0.7), the collector (0.7) and receipts (0.7).

**Four cores, Zen 3,** one shard, with 10,000 balance reads a second.

| | The clients' mix | Half of the phones | No phones, saturated | The same without early proposals | Restarts, 4% phones |
| --- | --- | --- | --- | --- | --- |
| Accounts, and seconds | 12.5M, 40 | 1M, 15 | 1M, 15 | 1M, 15 | 12.5M, 72 |
| Offered per second | 100,000 | 100,000 | 300,000 | 300,000 | 100,000 |
| Settled; the limit is 1,739,000 | **19,766** | 98,143 | 151,127 | 162,857 | 89,241 |
| p50 / p99; the limit is 36 | Collapsed | 266 / 840 | Saturated | Saturated | 600 / not drained |
| Sent to proposed: p50 / p90 / p99 / last | 3,088 / 15,545 / 41,263 / 44,887 | 123 / 229 / 635 / 1,853 | | | 238 / 4,399 / 8,591 / 16,332 |
| Proposed to final | 52 / 84 / 144 / 333 | 68 / 84 / 108 / 118 | 78 / 102 / 139 / 197 | 91 / 114 / 181 / 386 | 88 / 137 / 311 / 2,726 |
| Final to verified | 989 / 7,505 / 31,573 / 43,263 | 70 / 126 / 235 / 936 | 124 / 207 / 925 / 3,038 | 135 / 219 / 319 / 1,642 | 140 / 364 / 1,448 / 11,148 |
| A validator's machine, %: computing / disk / outside / idle | 14 / 5 / 3 / 75 | 30 / 4 / 4 / 58 | 41 / 6 / 6 / 44 | 42 / 5 / 6 / 42 | 33 / 6 / 5 / 54 |
| A gateway's: computing / network / outside / idle | 61 / 5 / 18 / 9 | 46 / 4 / 17 / 31 | 47 / 3 / 15 / 31 | 45 / 3 / 15 / 32 | 48 / 4 / 17 / 27 |

1. **The gateways are the first limit, and they fail badly.** With 30,000 phones a second, late datagram replies made phones open TLS connections, whose handshakes took the rest of the gateways' and the load's cores. The load also ran out of file descriptors.
   With half of the phones a gateway used 4.1 cores: 1.05 to follow the shard, 1.0 for 2,500 balance reads a second, 0.8 for 700 TLS phones, 0.55 to check and upload batches, and 0.17 for 2,600 datagram phones.
2. Without phones the validators saturate while 44% idle. Each gateway then uploads 255 to 290 MB/s through its tunnel, which may be the limit.
3. Early proposals did not collapse here, and gained nothing.
4. **Restarts fail the target.** The largest validator trailed by up to 17 s after an absence of 8 s. A plain restart left a validator or a gateway 5 to 7 s behind, so restarts 6 s apart overlapped, and gave a gap of 2.7 s.

Two validators were not ready at the start of each run with 12.5 million accounts, after 70 s of setup. Both series cost 49 core-hours.

## The second series

Question, written before the run: do announced credits, the load allowance and the cheaper data path lower the peak's latency and raise the saturated rate of one-core validators, against 1bb6b7f on the same machines?

Second question, for the busiest shard beside 15 light ones: with balance reads by datagram, fewer handshakes under overload and a faster restart, does the national mix hold, and does it while every node restarts in turn?

**One core, noisy Zen 4,** 81dafce2 against 1bb6b7f, one run of 14 s each. One light shard's machine lost 54% of its time, and should have been replaced: its stalls violate `LIVENESS` in four of the five runs.

| | 81dafce2 | 1bb6b7f |
| --- | --- | --- |
| Peak, p50 within and across shards | 120; 368 | 145; 360 |
| Settled of 131,000/s | 79,274 | 85,512 |
| A validator's machine then, %: computing / outside / stolen / idle | 45 / 17 / 8 / 25 | 50 / 18 / 7 / 22 |

The cheaper data path did not raise the rate. The run of 1bb6b7f ended with credits still due, so seven final balances lacked one, which the check counts against `EXACTLY-ONCE`.

**The national shard beside 15 light ones,** 2526e2cf on noisy Zen 4, with 117,000 transfers/s from or to it.

| | The clients' mix | Half of the phones | No phones, and every node restarts, 3 s apart |
| --- | --- | --- | --- |
| Settled per second | 52,381 | 76,828 | 112,680, and all in the end |
| Same-shard p50 / p99 | Collapsed | 4,282 / not drained | 2,040 / 9,124 |
| A gateway's machine, %: computing / outside / stolen / idle | 48 / 15 / 7 / 23 | 50 / 15 / 8 / 22 | 23 / 9 / 12 / 49 |
| A validator's | 15 / 4 / 11 / 65 | 20 / 5 / 13 / 59 | 23 / 6 / 14 / 47 |

1. **The gateways' event loops are the limit,** although their machines have idle time. A loop needs half a core to replay blocks, admit transfers and prove accounts, and its parallel steps wait behind handshakes and the collector.
   The gateways trailed their shard by 0.5 to 1.5 s, so their windows shrank and clients hedged.
2. A restarted validator opens its chain in 1.2 to 4.3 s, and votes after 3 to 17 s, or later on a machine that loses half of its time. Up to five were thus out at once. The longest gap was 1.6 s, and 20% of the transfers took over 5 s.

## The third series

Question, written before the run: do the four cases of [slow members](slow-members.md) hold when each validator has its own core and disk? The cluster has two shards of 25 one-core validators, six gateways and two load machines.

At 1b500927, on quiet Zen 5, one run each:

| | Trailing | Onset | Several | After a stall |
| --- | --- | --- | --- | --- |
| Longest gap under load, ms | 1,873 | 906 | 500 | 1,013 |
| Settled by both shards, of 38,000/s | 29,941 | 36,388 | 34,894 | 35,566 |
| `LIVENESS` | **Violated:** p99 of 7.4 s | Held | Held | Undecided, behind the stall's backlog |

## The fourth series

Question, written before the run: do the gateways keep up with the national shard once a follower that trails executes longer runs?

At 41c679e9 on Zen 4, one run of 20 s each. The gateways lost 11 to 16% of their time to their hosts, and one up to 42%, although none had lost over 6% in the test before the runs.

| | No phones | Half of the phones | The clients' mix | A hot account, forwards and 9% phones |
| --- | --- | --- | --- | --- |
| Offered per second | 117,000 | 117,000 | 117,000 | 176,000 |
| Settled | **114,541** | 59,016 | 39,738 | 155,313 |
| p50 / p99 within the shard | **204 / 465** | Collapsed | Collapsed | 1,365 / 10,554 |
| Across shards | **538 / 1,266** | Collapsed | Collapsed | 1,084 / not drained |
| A gateway's machine, %: computing / network / outside / stolen / idle | 22 / 2 / 9 / 12 / 53 | 47 / 4 / 15 / 16 / 15 | 55 / 5 / 18 / 11 / 9 | 45 / 3 / 14 / 12 / 23 |
| Its packets per second, received | 6,711 | 46,512 | 59,569 | 27,935 |
| A validator's machine, idle | 56 | 59 | 66 | 49 |

1. **Without phones the busiest shard meets the target, and every promise held.** None of 38,535 forwards of a verified credit was rejected.
2. **Blaming the event loop was a wrong guess, or only a part.** With phones the gateways' whole machines are saturated, and their tunnel, which is one thread, ran at 77 to 99%.
3. The excess is the clients' own doing. Once results are later than the hedge delay, phones ask further gateways. One gateway then got 18,500 new and 8,600 repeated datagrams in about a second, where the mix needs 8,000.
   By the profiles, handshakes took twice the time that the mix needs.

## Ten minutes

Question, written before the run: does `national-shard.toml` keep its p99 within 1 s in every 10 s, over several checkpoints? Its seven nodes write 700 MB/s, which one disk does not sustain, so each gets its own machine.

**The run failed, at f504f910.** It had a disk budget of 7.5 GiB, and the gateways' machines lost 26% of their time, one of them 48%. The benchmark gives each host an archive of its own, so each gateway built every object itself, which took over a third of its CPU time.
The gateways reached their budgets and refused transfers. The slowest trailed by up to 82 s, installed a snapshot, and then lacked blocks that only the other hosts' archives had. The two load processes of the wallets fell millions of transfers behind,
and were lost. The validators were 78% idle, and their longest gap was 1.1 s. The firms' p50 was 562 ms, and their p99 3 s. A valid run needs one archive for all hosts, and quiet gateways.

A first attempt was stopped after a minute, because a load process needs 195 s to sign 23 million transfers.

## The fifth series

Question, written before the run: do later hedges (697ccf12) let the shard hold half of the phones? They lengthen a failover, so they stay only if they do better than the same build without them.

18f2bebe ran alternately with and without them, for 20 s on Zen 4. The gateways lost 7 to 10% of their time, less than in the fourth series. Every transfer settled in all four runs.

| | With | Without | With | Without |
| --- | --- | --- | --- | --- |
| Settled per second, of 117,000 | 114,246 | 92,159 | 113,099 | 114,388 |
| Same shard, p50 / p99 | 405 / 3,070 | 1,901 / 10,783 | **282 / 780** | 327 / 1,948 |
| Across shards | 709 / 3,028 | 1,482 / 11,028 | **580 / 1,265** | 687 / 1,876 |
| A gateway's machine: idle, %; packets received per second | 34; 23,761 | 18; 40,355 | 40; 18,868 | 40; 20,298 |
| `LIVENESS` | Undecided | Undecided | Held | Undecided |

They did better in both pairs, so they stay. The later pair was better with either build, and two pairs are few. The full mix was not run on this build.

## The sixth series

Question, written before the run: does the full mix hold with the later hedges, and which functions take a gateway's time then? The cluster is that of the fifth series.

At 9a2fd93f on Zen 4, one run of 20 s each, with profiles. No machine lost over 10% under a pure CPU load beforehand, but the gateways lost 17 and 19% during the runs.

| | The clients' mix | A hot account, forwards and 9% phones |
| --- | --- | --- |
| Settled per second, of those offered | **33,435** of 117,000 | 171,841 of 176,000 |
| p50 / p99 within the shard; across shards | Collapsed in the first second | 320 / 2,084; 583 / 2,081 |
| A gateway's machine, %: computing / network / outside / stolen / idle | 49 / 4 / 17 / 17 / 10 | 36 / 3 / 12 / 19 / 27 |
| Its packets received, and MB sent, per second | 52,692; 69 | 21,484; 182 |

Later hedges alone do not save the full mix. Of a gateway's CPU time, the collector and allocations took 22%, serving 18% and TLS 17%. None of 38,954 forwards was rejected.

## The seventh series

Question, written before the run: with fewer packets per phone, four direct gateways and redirects from a lagging one (7d92279c), which share of phones holds? Does the gateways' tunnel lose packets because it waits for a core?
The gateways get the four machines that lose least under a load of packets.

One run of 20 s each. Stolen time under packets reached 69% on machines where a pure CPU load shows little, and it changes within a minute. The load's machines lost 12 to 19% during the runs. A wrong fetch lost the profiles.

| | The mix, gateways at `nice 10` | The mix | 23% phones, at `nice 10` |
| --- | --- | --- | --- |
| Settled per second, of 117,000 | **114,970,** and all in the end | 80,852 | 114,854, and all in the end |
| p50 / p99 within the shard | 263 / 1,794 | 1,848 / not drained | 212 / 1,598 |
| Across shards | 599 / 1,947 | 1,002 / not drained | 508 / 1,757 |
| A gateway's machine, %: computing / outside / stolen / idle | 41 / 16 / 8 / 29 | 47 / 16 / 13 / 17 | 37 / 15 / 13 / 29 |
| Its packets received, and MB sent, per second | 30,908; 182 | 51,521; 144 | 27,144; 175 |
| `LIVENESS` | Undecided for 36 transfers | **Violated** | Undecided for 248 |

The full mix settles for the first time, but only when the gateway's threads yield to the tunnel's, which does the work of a network card on these machines.

## The eighth series

Questions, written before the run: do the ten minutes hold with two S3 stores that all nodes share? Do the four cases of slow members hold in three runs each, with the shorter reserve? Does a heap that is mapped at the start remove the slow first seconds of a load?
The first needs four validators, three gateways, eight load machines and two stores. The others need two shards of 25 one-core validators.

**The ten minutes held for 395 s, at bb73a7fc.** Until then the shard settled 100,000/s, and the p99 of each 2 s was 224 to 1,101 ms, above 1 s in four of 198. The validators were 56% idle.
Then the gateways reached their disk budget of 16 GiB, and refused transfers. 90 s later one volume of each store was full. 46.3 million of 60 million transfers settled.

## The ninth series

Question, written before the run: do the ten minutes hold with an archive that works on several segments at once? The cluster is that of the eighth series, with six load machines.

**They held, at a025ee2c, in one run.** All 59,994,613 transfers settled, and every promise held. The p50 was 246 ms, the p99 821, and the longest wait 1,556. No node used over 9.8 of its 16 GiB.
The p99 of 16 of the 300 intervals of 2 s exceeded 1 s, up to 1,449 ms, and no p90 did. The report has no intervals of 10 s, so **the goal of 1 s in every 10 s is not shown,** and is probably missed in a few.
One validator's machine lost 23% of its time, and one gateway's 34%. The validators' were 47% idle.

## The tenth series

Questions, written before the run: do the four national scenarios hold on the code of the release? Shards 0 and 9 have their full size, with 50 four-core validators and eight eight-core gateways, beside 14 light shards.
The load has 16 eight-core machines, and the gateways' archive two stores.

The [results](national-peak-of-version-5.md) have their own file.

## The eleventh series

Question, written before the run: do the four cases of [slow members](slow-members.md) hold on the code of the release? Its reserve has changed since the eighth series, whose records of them are lost. The cluster is that of the third series.

At 101d8d71, with the seeds 1 and 2, and a sample of 20,000 final balances. The mean validator's machine lost 2% of its time in the first run. Every transfer settled, and the slow members ended at their shard's height.

| | Trailing | Onset | Several | After a stall |
| --- | --- | --- | --- | --- |
| Longest gap under load, ms | 627; 689 | 799; 861 | 546; 460 | 780; 535 |
| Settled by both shards in the 12 s after the fault, as a share of the offered | 97; 98% | 95; 97% | 97; 98% | 120; 120%, with the stall's backlog |
| The slow shard's, if the whole shortfall is its own | 94; 96% | 90; 93% | 93; 96% | |
| Longest wait within a shard, ms | 1,849; 1,971 | 2,092; 2,372 | 1,484; 1,220 | 6,061; 4,935, with the stall of 4 s |
| `LIVENESS` | Held | Held | Held | Undecided, behind the stall's backlog |

These eight runs meet the goals for the gap and the rate. They are two of each case instead of ten, and a share of a core is more work on a faster machine: the runs of bb73a7fc on other machines reached only 86%.
