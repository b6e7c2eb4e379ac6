# The leader's fixed costs on a small machine

**Problem.** On [separate one-core machines](one-shard-on-separate-machines.md) the leader was 6 to 16% idle at the union's peak, and p50 was 117 to 190 ms against a goal of 110. Under overload, each change of the term
made the members send their waiting credits to the leaders, which then failed in turn.

## Method

A throwaway build reproduces those costs on one machine. After each read and write, a validator of shard 0 reads the socket's `TCP_INFO`, and spends 80 µs per segment, acknowledgements included, and 8 ms per MB. The three largest
spin on a core of their own, and the others sleep while they hold their only Go processor. None uses AVX-512. The 15 other shards have one validator each, whose certificates cost shard 0 as much as 16 signatures. The load is
`realistic-full.toml` at 25,000/s with `load.party_shards=[0]`, which is 3,600/s, for 10 s in memory. It gave 168 ms where separate machines gave 145 and 155. The machine was shared, and runs of one build differ by about 5 ms.

## Where the packets and bytes went

These are per second at 1bb6b7f, and after the changes below. The first run had a change of the leader, which inflates its offers.

| The leader's peers | Segments in + out, before | MB out | Segments after | MB out |
| --- | --- | --- | --- | --- |
| Members: proposals, votes, health | 949 + 949, for 34 blocks | 25.3 | 1,377 + 1,379, for 52 blocks | 15 |
| Relayers' offers | 287 + 263 | 0 | 0 | 0 |
| Other shards: slices, subscriptions, its own exports | 412 + 336 | 0.1 | 319 + 340 | 0.1 |
| Gateways: batches, feeds, off-site reports | 181 + 150 | 2.6 | 265 + 252 | 3.6 |
| **The leader** | **1,828 + 1,698** | | **1,962 + 1,970** | |
| Another member that can lead | 613 + 585 | | 440 + 380 | |
| A member that never leads | 343 + 339 | | 285 + 215 | |

Both votes of a block already shared one message and one write. A foreign certificate was no large cost for a member: the slices took a tenth of its process, which is 2.5% of a Zen 4 core.

## Changes

Each row adds to the previous ones, and is one run unless it lists several.

| Change | p50 within and across shards, ms |
| --- | --- |
| 1bb6b7f | 168; 310 |
| Relayers offer nothing while the proposer's own stream is faster. Broadcasts go in the order of stake. | 138; 276 |
| The proposer spaces its streams by its view time, for six slices per block | 130; 284 |
| Batches are inline only up to 2,000/s instead of 6,000. This doubles a member's packets above that rate. | 109, 108, 110; 261, 261, 261 |
| `TCP_QUICKACK` is cleared after each read. The leader's segments per block to and from members fall from 67 to 53. | 100; 251 |
| No standby subscription while an acknowledgement proves the channel complete; a feed precedes the execution | 114, 109, 106, 103; 269, 264, 260, 256 |
| The feed also precedes the next proposal | 101, 101; 259, 259 |
| Three slices per block instead of six, on the fourth row | 104; 268 |
| Ten, on the last build | 110, 108; 263, 261 |

**A gateway's batch raced the votes.** The feed released it one hop after the proposal, so it reached the leader together with the quorum's last vote, and missed half of the proposals. With the feed first it is 8 ms early.
The small leader pays that back in longer views. Without the emulated costs, that change alone took one shard of 25 from 80 ms to 68.

Three alternating runs of 6 s without the emulation, in memory on 16 shared Zen 5 cores, with the code of 667204a:

| p50 in ms | fc9d777 | Version 5 | Ratio of the means | Goal |
| --- | --- | --- | --- | --- |
| 25 validators at 1,563/s | 95.9; 98.9; 97.7 | 67.1; 66.9; 66.3 | 69% | 70% |
| Across 8 shards of 4, with 35 entries a second per channel | 322; 333; 323 | 247; 249; 247 | 76% | 75% |

We guessed that the spacing of slices causes the second row's miss. Without it, three further pairs had 251, 243 and 249 ms against 327, 333 and 326, so it stays.

**No timer sets the block rate.** A slower leader makes longer views, and now also asks for fewer slices. Its work per block therefore stays fixed, and only the transfers' own cost grows.

On separate machines 81dafce, which has the first three changes, had a p50 of 120 and 368 ms against 145 and 360, and its leader was 29% idle. All 400 validators of 93379db, which lacks only the last change, had 114 and 385 ms.

## A change of the term

Under overload every member holds the waiting credits, and sent them to every leader after each late block. A large offer is now only announced. Its recipient requests what it lacks, from at most a third of the stake.
With an overloaded shard whose leaders were paused twice, the relay traffic of a running leader peaked at 5.3 to 7.9 MB/s before, and at 1.8 to 2.6 after. The broadcasts themselves are 1.5. A paused one received 4.1 when it resumed.

## Not reached, and not built

- **1,400 packets a second at the leader** conflict with the latency. A block costs it 26 segments in, so that goal allows about 30 blocks a second, and a transfer waits 3.5 views.
- **310 ms across shards.** We estimate 25 ms of the excess for the off-site gateway, 20 for the spacing of slices, and most of the rest for the views of two shards. Closer slices cost the leader as much time as they save.
- **Proposals in groups for the members that the quorum does not need.** It would save a quarter to a third of the leader's packets to members. But it needs a timer, and a short pause of a large member would then delay each view.
- **Feeds that name a gateway's own batches.** A gateway has only its own, so that saves a third of a feed with three gateways, and a sixth with six. Above 6,000/s the feeds come from members that never lead.
- **Smaller slices.** Of a member's 12.9 MB/s at 65,000 transfers/s, about 11 are batches and 1.6 credits. An entry is mostly a hash and two addresses, and each member already receives it once.

## What set the fleet's p99

**Problem.** At 450,000/s on [the fleet](fleet-of-version-5.md), three shards of 25,000/s missed a p99 of 1 s under leaders whose machines were 89 to 95% busy. We guessed that transfers queued at those leaders throughout. But their p50 was 215 to 346 ms, and the slowest, with 13 blocks a second, also had a trailing member with 20% of the stake.

| Beside a member of the same shard, at 450,000/s | Member | Leader |
| --- | --- | --- |
| Packets per second, in + out | 550 + 450 | 1,380 + 1,350 |
| MB/s sent | 0.3; 1.5 to 8 as a relayer or a feed's source | 7.5 to 14 |

- The leader's further packets are one proposal and one vote per member and block, and little else. A regression over the 286 machines that lost under 4% to their hosts gives **0.06 to 0.07 ms per packet, and about 1 ms per MB sent.** The emulation above overpriced uploads eightfold.
- **A busy leader is not a saturated one.** Votes clock it, so its fixed costs fill the time that transfers leave: leaders were 61 to 92% busy at the union's peak too. In seconds 15 to 18 the p99 of all shards together was 425 to 450 ms.
- A run has 20 s, so a quarter of a bad second sets a shard's p99. The timelines show two such events. They do not divide by shard, so we infer that those hit the shards with the slowest machines hardest.

| Event | Evidence | Change |
| --- | --- | --- |
| **60 to 63 s after the nodes' start,** every validator closed the idle connections of its start together. | Both loaded runs have it in second 19 of their loads, and the peak's run a smaller rise in second 9. The ends of profiles and of loads caused none elsewhere. At 450,000/s the p50 rose from 164 to 375 ms, and that second had 23% of the slowest 1%. On one machine, 176 nodes closed 43,000 of 62,000 sockets, nearly all within 4 s. | Each connection has a random idle timeout of 30 to 60 s. The most sockets closed in one second fell from 14,700 to 1,700. No later run on the fleet has covered that moment. |
| **The first three seconds of the load** | p99 of 853 to 1,402 ms in the two loaded runs. On one machine a validator takes 19,000 page faults in 2 s, and a gateway 62,000. The gateways' windows explain about 90 ms. | An idle node maps a reserve of heap. |

Mapping only the ordinary headroom at the start (c166f758) left a validator 9,000 faults, and the first seconds still set the p99 on separate machines. A throwaway build (7b583236) then mapped and kept 256 MiB on validators and 1,024 on gateways.
It ran twice in alternation with the same build without that, for 12 s on separate Zen 4 machines, with two shards of 25 at 110,000/s:

| p50 / p99 in ms | Without | With the reserve |
| --- | --- | --- |
| Same shard | 251 / 881; 231 / 807 | 214 / 874; 186 / 554 |
| Across shards | 651 / 1,241; 619 / 1,163 | 554 / 1,287; 488 / 882 |

The p50 fell in both pairs, and the p99 in one. The reserve also spaces the collections, and the runs do not separate that from the faults. The default differs from that build: it waits until the node is idle, and pauses between chunks,
so that it does not delay a restart under load. Such a node therefore has no reserve. It was checked only on one machine.

## Slices under load

The floor of "debit final to credit proposed" is the median one-way delay between regions, 67 ms, and so is that of "credit final to verified". The latter took 85 ms at the peak, which leaves nothing to gain.
Of the former's 143 ms, we estimate 22 for the exporter's commit and the off-site gateway, 24 for the spacing of slices, and 12 for the next proposal. At 450,000/s the spacing alone was 120 of 269 ms:
a slice of 64 entries doubled its stream's interval, which doubled the next slice, so every heavy channel stayed at 240 ms.

The subscriber now chooses the interval, for three slices per block. A shard below 21 blocks a second keeps 240 ms. Subscribers also leave the source's proposer, which had served about two streams, and the proposer does less after each vote.
These changes were not measured apart, and the second build of each pair also has other work of the same hour.

| Alternating runs, in ms | 9a2fd93f | With the changes |
| --- | --- | --- |
| One machine, ten validators at 25,000/s beside 15 light shards: that phase's p50 / p90 | 145 / 243; 142 / 241; 140 / 232 | 132 / 195; 133 / 198; 133 / 198 |
| The leader's share of a core | 30%; 31%; 30% | 29%; 29%; 28% |
| Separate machines at 87,600/s, aee93bf1: that phase's p50 / p90 | 312 / 464; 362 / 552 | 291 / 420; 257 / 372 |
| Their p99 within and across shards | 787, 2,716; 1,884, 3,288 | 923, 2,038; 1,174, 1,715 |

On one machine, half of those transfers go to light shards, whose channels are not heavy. On separate machines the shard was near saturation, where the interval stays at 240 ms, so noise may explain that row.

**Not built.**

- **A busy leader hands on its term.** Its load does not show saturation, and the next leader's would be as high. The second in which every shard lost its leader had a p99 of 1,189 ms, and we have no figure for a voluntary change.
- **Direct streams without spacing** would gain about 22 ms across shards at the peak, for an estimated 6% of the leader's core. That reaches no goal, and works against the one within a shard.
- **Verifying a slice's certificate once** instead of twice would save the leader about 2% of its core at the peak, for a cache within execution.

## The violations of the combined run

The record names ten of the 187. Three are debits of the first second, in shards 6 and 0, which certified throughout and changed their epochs just then. A run of phones across four epoch changes on one machine had no wait above 2.2 s, so **their cause is unknown.**
The other seven are credits of shard 9 from 10.4 to 13.9 s. Its ten candidates had started at 5 s on the cores of the validators that they replace, which hold 43% of the stake. A candidate first verifies 548 epochs, and loads a snapshot.
Round trips rose to 100 to 500 ms, the quorum needed some of those members, and terms 4 to 17 ended within 8 s. That was not changed.
