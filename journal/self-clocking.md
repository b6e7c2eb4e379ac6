# Votes clock the leader, and the leader clocks the gateways

**Problem.** At the union's peak a transfer took 99 ms on one machine, against a limit of 36 that the network's delays set. Most of it was three timers: the gateway's batch interval, the leader's block interval and the relay's slice interval.
Pacing also doubled the rounds of messages, because a leader that waits sends each notarization separately.

## Options

A prototype had one switch per option. These are single runs of 25 validators at 1,563/s, with the data in memory and injected delays shortened by 0.9 ms.

| Option | p50, ms | Messages per second: member; leader | Built |
| --- | --- | --- | --- |
| fc9d777 | 93 | 395; 4,771 | |
| Propose as soon as the parent is notarized | 92 | 373; 4,196 | Yes |
| The leader feeds the gateways, which send one batch per proposal | 62 | 544; 6,243 | Yes |
| Small batches only to the leader, which carries them inline | 92 | 331; 4,502 | Yes |
| **Those three together** | **64** | **290; 3,909** | |
| Also: gateways execute unfinalized blocks and collect finalize votes | 56 | 399; 4,472 | No: seven times the messages at a gateway |
| Also: notarize votes go to all members | 53 | 4,372; 10,611 | No |
| Tables for the committee's keys | 94 | 389; 4,543 | No gain |
| Also: one round at 80% of the stake | 49 | 359; 6,041 | No: unsafe with a third of Byzantine stake |

Across 8 shards of 4, the three took 321 ms to 279, and a slice with every block, straight to the destination's proposer, to 229.

## Decision

The block intervals, their adaptation to the write latency, the pacing extension, the complaint about the block rate and the credit relay's timer are deleted. [Timing](../docs/internals/timing.md) has the remaining rules.

- **An inline batch reaches no other member,** so a leader could censor it without a timeout. Its gateway therefore broadcasts it after 190 ms, and members count its wait from when it first left. The liveness bound is unchanged.
- **An idle shard makes one block a second,** since a leader proposes only work. A slow machine makes fewer and larger blocks, so tests on two cores need no timer.
- **A faulty leader can now propose empty blocks as fast as a quorum votes.** That costs disk space and fixed CPU time, and no latency. An [allowance](slow-members.md#empty-blocks-complaints-and-echoes) now bounds it.
- A member judges the block time by when it last held the newest block. It used to read its own tip, so one that trailed by 2 s complained about honest leaders.

## Result

Three alternating runs on 32 otherwise idle AMD EPYC cores, with the data in memory. The second build includes other changes to the data path.

| Measure | fc9d777 | c3b6c51 |
| --- | --- | --- |
| 25 validators at 1,563/s, p50 in ms | 99.8; 98.0; 97.5 | 70.1; 68.1; 67.8 |
| Its p99 | 142; 133; 139 | 87; 83; 82 |
| Across 8 shards of 4, p50 | 334; 329; 329 | 244; 240; 242 |
| Its p99 | 510; 497; 500 | 403; 409; 406 |
| Settled per second of 125,000 offered | 68,881; 87,654; 88,608 | 83,967; 92,417; 87,892 |

At deca68f, with the vote of slow members and the off-site gateway, three such pairs of 8 s had a p50 of 75, 80 and 90 ms against 101, 99 and 113, and across shards of 246, 318 and 306 against 343, 346 and 372.
The host withheld much CPU time from the last three of those six runs. The undisturbed pair is at 74% and 72%, so the first now misses its goal of 70%.

**The price is more blocks and slices at low load.** In one pair of runs with 4 shards of 4 at 312/s each, a validator's block log grew by 4.9 MB instead of 2.7 in 20 s, and it took 331 µs per transfer instead of 192.
Each slice stores its source's certificate. At the union's peak a shard receives about 400 slices a second instead of 120. Generated segments at that rate take its [archive](archive.md) from 38 to 53 GB a day with 3 signatures per certificate, and from 48 to 83 with 17.
A body hash that covers only a hash of each slice's certificate would remove most of it, and changes the protocol.

## Why slow-member cases failed

The prototype exceeded 3 s in 4 of 72 simulated cases with slow members. Both causes are older, and the new timing made them more frequent.

| Cause | Fix | Failed cases: fc9d777; before the fix; after |
| --- | --- | --- |
| After each return of a member, the next use of the reserve was cut to 250 ms. Faulty members that restarted in turn kept it there, below what the slow member needed. | It leaves 750 ms of the unused budget instead. | 1; 1; 0 of 72 |
| A member that returned from a partition counted its own absence as the leader's silence, and voted nullify. Its lock then kept the quorum from the honest leader. | It counts silence from its return. | 3 of 360; 9 of 360; 0 of 60 |

More blocks also outran a member from which faulty leaders withhold them: it failed to keep up in 13 of 28 seeds, against 1 of 24. Its request for the newest block was replaced before it could pass over a silent source, and it then began a snapshot.
It now also requests the oldest missing block, and takes no snapshot while its tip is under 1 s old: 0 of 12.

An independent review found four faults of the new rules, which are fixed. Unpaid inline batches cost the leader uploads without a limit. False holders with echoes removed honest leaders, and so did one gateway with inline batches.
The larger reserve broke the 3 s when a needed member restarted just before an epoch change, and so probed twice.

**Not fixed.** A quorum's complaint can remove an honest leader that waits for slow members. Seed 711371 stalls at 94a4507, without a fork: a node that a restart order names as lost returns just as the shard passes
the order's closing block. It halts, but the others learn of their forgotten votes in the next epoch, and the simulator's further orders then wait for a node in vain.
