# The four gaps of the combined run

## Problem

`combined-full.toml` at 87cefef violated `LIVENESS` on [480 machines](fleet.md#the-fleet-with-terms), and only its summary survived.

| Gap | Outcome |
| --- | --- |
| 6,852 and 6,599 ms in the shard with six Byzantine validators | Not reproduced with real processes. Three conditions outside the promise could explain them, and nothing shows which applied. |
| 5,253 ms until the stalled shard resumed | Not reproduced: at most 2,811 ms. The start of the process is the largest part. |
| 3,311 ms after a committee's power loss | Not reproduced: at most 2,532 ms. The replay is the largest part. |

No rule of consensus was changed, because no run showed a faulty one.

## What was run

`combined-committees.toml` has the Byzantine shard and the stalled shard, with the stakes, times and rate per shard of the full scenario. It lacks the other 14 sources of credits and the wake-up.

*Separate machines* means 25 one-core machines for the shard under test, one of eight cores for the other shard, and one of four each for the gateways and the load. The 20 candidates shared the validators' machines, as they do
in a generated inventory without machines of their own. Those runs were ended early, so they measure gaps and have no verdicts. They cost 15.5 core-hours, against the 15 that were planned, because the machines were kept while logs were read.

## The Byzantine shard

Validators 2 to 7 hold 31 of 100, and so do they and their successors once all ten replacements are complete. The shard has no other fault. Without their votes, a quorum needs 67 of the 69 honest stake.

The behaviors take turns of 6,607 ms. Each gap is one turn long, and both are turns in which an honest leader gets no Byzantine vote. So honest members with at least 3% of the stake probably did not vote in time, for a whole turn.

| Run | Longest gap |
| --- | --- |
| One 32-core machine at a load of 58 to 74, all 195 s, without the history | 238 ms under `demote_leaders`, 52 ms under `partial_blocks`, and 476 ms in any turn |
| Separate machines, the first 66 s | 333 ms, 81 ms and 721 ms |
| Separate machines, five turns of only those two behaviors, with two busy loops on each of three honest machines | 1,646 ms, when six faulty leaders in a row timed out |
| The same with four turns, no candidates, and six busy loops on each of two machines | 1,556 ms |
| The simulator, with seven more shards and the first seven behaviors, six seeds | 720 to 1,170 ms |

The busy loops did not make their validators trail, so those two runs did not test what they were meant to.

| Possible cause | For and against |
| --- | --- |
| A slow honest member | The Byzantine members respond to pings, so the round trip R is that of the fastest honest members, and the term timeout stays at 175 ms. The table below shows the effect. Most machines with a candidate were 80 to 100% busy from 5 to 10 s. After the stall, two members trailed by 2.7 and 3.4 s. |
| A replacement that is completed in part | An exit applies even if its successor is not ready. If honest successors with 7% of the stake are missing, the Byzantine share is a third or more. Our stalled shard had such a committee of 85, because the successor of validator 1 was killed with it. With the default `setup_duration` the first boundary is at 60 s, after both gaps. The run's own setting is unknown. |
| A machine that left no record | Its nodes count as running. A committee's power loss was reported as a gap of 7.2 s when 18 records were missing. |

`TestSlowHonestMemberBesideWithheldVotesMeetsItsRoundTripBound` slows only validator 1, which holds 15%:

| Its round trip | Longest gap under `demote_leaders` | Under `partial_blocks` | The formula's bound |
| --- | --- | --- | --- |
| 50 ms | 227 ms | 1,330 ms | 3 s |
| 200 ms | 2,070 ms | 3,874 ms | 8.2 s |
| 400 ms | 2,328 ms | 6,036 ms | 15.7 s |

With up to 400 ms, `withhold_certificates` and `withhold_votes` stayed below 600 ms. Of these four, only the two behaviors of the lost run are affected, so we take this for the most likely cause.

These changes were considered then. A [reserve](slow-quorum.md) like the second was built later.

| Option | Why not |
| --- | --- |
| Measure R only among members that vote | A faulty leader's partners can vote late and respond late. That looks the same as a slow honest member under an honest leader, and would lengthen every faulty term. |
| Back off once the failed leaders hold a third of the stake | With these stakes, two late honest leaders would give each of the next six faulty ones 250 ms more. |
| A term timeout that grows with the leader's stake | The budget leaves about 300 ms for all faulty leaders together, which does not cover such a member. |

The report now has each shard's largest Byzantine share, and the summary prints it. The check of `LIVENESS` still knows only injected delays, so it reports a slow machine as a violation.

## The stalled shard

| Run | Resumed in | Start of the process, until it probes | Terms that timed out after the fence |
| --- | --- | --- | --- |
| One machine at a load of 58 to 74, without the history | 1,966 ms | 1.1 s | 1 |
| One machine at a load of about 110, six gateways, no phones | 2,811 ms | 1.6 and 2.0 s | 1 |
| Separate machines | 2.1 s | 1.1 and 1.9 s | 2 |

On separate machines, gaps of 2,207 and 1,661 ms followed in the new epoch. Several machines that ran two nodes were saturated, with up to 30% of steal time, and some members measured an R above 200 ms.
When that committee lost power, five validators that we examined needed 1.7 to 3.5 s to start.

Wrong guess: that a returning validator is slowed by verifying the gateways' backlog. A profile of its first 4 s had 0.76 s for opening the chain, of which 0.53 s was replay, and 0.55 s for everything else.

Both runs on one machine violated `LIVENESS` by transfers' waits after the stall. In the first, the load process was up to 63 s behind its schedule, and a credit waited 7.1 s. In the second a debit waited 14.5 s, against a bound of 10.2 s. Neither was examined further.

## On a machine of its own

These runs of `combined-committees.toml` had 32 AMD EPYC cores to themselves. Each settled all 609,359 transfers. Those with six load processes had `network.history_epochs=0`.

| Run | Resumed in, ms | The load's longest lag, s | `LIVENESS` violations | Other promises |
| --- | --- | --- | --- | --- |
| 5a05126, `load.phone_share=0` | 601 | 0.06 | 0 | Held |
| 5a05126, one load process | 904 | 65 | 25,510 | Held |
| 5a05126, six load processes | 2,907 | 11 | 78,850 | **31 violations of `LIGHT-CLIENT`** |
| f3cbe50, six load processes, twice | 1,087; 1,669 | 4.3; 5.2 | 7,413; 45,144 | Held |

So the validators keep the bound under these faults, and the waits come with the phones. In the third row the machine had 80 to 250 runnable threads for most of the 30 s after the stall, so these runs do not separate
the gateways' limits from the machine's. With six load processes, 50 to 138 transfers finished more than 55 s after the stall, and the last after 128 to 134 s. Most of them were from the stall's first 20 s.

The 31 violations were balances under headers that were more than 10 s old; the ten that the report lists had 10.7 to 12 s. The SDK checked the age in the attempt's goroutine, and the result then waited
until the caller's goroutine was scheduled. f3cbe50 checks it again in the caller's goroutine, and reads again if necessary. `TestBalanceThatAgesAfterItsAttemptIsReadAgain` fails without that.
The two later runs were less starved, so they are weak evidence. A process can also still be descheduled after any check.

## The power loss

All 25 machines lost power at 66 s and again at 81 s, without candidates or damaged blocks. Each then replayed about 2,750 to 3,000 blocks, of the up to 4,096 between two checkpoints.
The time runs from the start of a quorum's processes to the first commit, both from the logs. The builds alternated, with two runs each.

| Blocks between checkpoints | Resumed in, ms | Median start of a process, s | Slowest start, s |
| --- | --- | --- | --- |
| 4,096 | 2,532; 1,709; 2,088; 1,856 | 1.18 to 1.26 | 1.59 to 1.85 |
| 1,024 | 1,298; 1,463; 1,328; 1,534 | 0.54 to 0.66 | 1.01 to 1.26 |

A state without increments now uses 1,024. That interval writes four times as many snapshots at this rate. It was adopted in c610934, because the 3 s are a promise and the writes are not. At saturation the limit of 128 MiB comes first.
With it, 2,470 new simulator seeds and the sweeps passed. Two thirds of the seeds use intervals of 4 or 16 blocks, which it does not change.
