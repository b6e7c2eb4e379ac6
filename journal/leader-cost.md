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
