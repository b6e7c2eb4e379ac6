# A quorum that needs a slow honest member

## Problem

On the fleet, a shard with 31% Byzantine stake had [gaps of 6.6 and 6.9 s](combined-run-gaps.md#the-byzantine-shard). The suspected cause was a slow honest member that every quorum needed, while the Byzantine members
responded to pings and so kept the timeouts short. Faulty members that probed in turn also [reset the back-off](share-review.md#not-fixed), and held a shard for 59 s.

## Reproduction

All figures are virtual time, with the fleet's 25 stakes and one seed per case. Small changes move a single case by a second or more, so only whole rows can be compared.

A *busy* member pauses for 200, 300 or 400 ms at each proposal. Two first attempts did not reproduce the gap. A busy validator 1 became the leader, whose own proposals the model does not delay. A busy member with 3% was
not needed, because a Byzantine node adds its own vote to the 66% that it receives. With four busy members of 10% in all, `partial_blocks` left gaps of up to 6.2 s. `demote_leaders` left at most 2.1 s, so its gap on the fleet remains unexplained.
It left 10.5 s in a model that also pauses for every obsolete proposal, in which the member trails by seconds. No timeout covers that, and the final rules were not run with that model.

## Evidence that cannot be forged

| Candidate | Fault |
| --- | --- |
| The time in which the nullification formed | Faulty members suppress it by voting nullify at once. It also omits the time for a block. |
| Late votes complete a notarization | The fast members are locked by then, so nothing is finalized. As evidence, a faulty leader forges it by proposing late to some members. |
| The round trip of the members that vote | A faulty leader leaves eight honest members without the proposal, and one colluding node votes late. |
| The stake of the failed leaders | None. Once it is a third with the current leader's, one of them is honest. |

## Options

Each cell is the longest gap of the three pauses under `partial_blocks`, with that under `demote_leaders` in parentheses. The first three rows ran for 30 s, and the others for 20 s.

| Design | Round trip of 4 ms, s | Of 50 ms, s |
| --- | --- | --- |
| Before | 5.3 (1.3) | 6.2 (2.1) |
| 1. Any leader gets up to 500 ms if a pong reports a slow member, once in eight terms | 4.5 (1.3) | 6.4 (5.1) |
| 2. 500 ms from a token bucket, once a third of the stake has led | 3.0 (2.4) | 6.4 (2.5) |
| 3. A leader whose finalization needed that time keeps 1 s | 2.5 (2.4) | 4.0 (2.2) |
| 4. The failed stake still counts in a term's first second | 2.5 (1.0) | 4.1 (1.8) |
| 5. Both times are what the budget leaves, at most 750 ms | 2.7 (1.8) | 2.9 (2.6) |
| 6. At most 1 s | 1.4 (1.8) | 2.8 (2.7) |
| 7. A small balance is not granted, so that probes cannot keep it small | 1.4 (0.8) | 4.8 (1.8) |
| Chosen: no bucket, and the sum of stake restarts after each use | 1.2 (1.1) | 2.7 (1.6) |

Rows 3 to 7 each add to the previous one. Rows 1 to 7 had a backlog threshold of T/2, which was then restored to T.

Option 1 is the commit "Try a reserve that any leader can claim", which the next commit reverts. It also lengthened three behaviors' waits from 1.7 to 2.2 s without any slow member, and its budget does not add up if a needed member is 50 ms away.

Wrong guesses: that a longer first view suffices, when work waits for three views, and complaints then removed the honest leader; and that the bucket's balance could exceed the budget's remainder, which a new test refuted with 3.1 s.
`TestSlowLeaderBehindDeadOnesCertifiesWithinTwoSeconds` then failed with 2.05 s, so members no longer wait in a term whose needed member is locked.

## Results and costs

| Case | Before | After |
| --- | --- | --- |
| Honest proposals are 200 ms late, and eight members probe in turn | 59 s in the review | 3.6 s |
| A needed member's round trip is 400 ms, under `demote_leaders` | 2.3 s | 1.1 s |
| The same under `partial_blocks` | 6.0 s | **10.1 s**, within the formula's 15.7 s |
| The same with a round trip of 200 ms | 3.9 s | **5.2 s**, within 8.2 s |

The last two rows got worse, probably because the minority that receives a faulty leader's proposal grants the reserve, and restarts its sum when the others do not. That was not traced.

Beside busy members, a transfer can still wait for 3.3 s, against 8.2 s before. A faulty leader that follows a failed honest one can keep the reserve by finalizing late, and so hold latency at about 1.4 s.
If it then censors a credit, the relay's grace period comes on top of the budget (by reading).

## Complaints

A backlog was any batch older than T that was not final. Blocks that take 90 ms keep every batch waiting that long, whether a slow quorum or a gateway's skipped transactions are the cause. A backlog is now a batch that no executed block holds.
In `TestSkippedTransactionsOfAGatewayRemoveNoHonestLeader`, 6 terms ended in 5 s before, 4 with a threshold of T/2, and none with T. The simulator models the cost of those transactions by a pause.
A slow leader that proposes everything now stays until it misses a deadline.

Members complain about a leader above 100 blocks a second. Delaying their votes instead would slow a member that trails.

## The simulator's speed

Signature checks were over 30% of the profile, because only those of votes were remembered. With one cache below all callers, seeds 1 to 200 took 182 core-seconds instead of 264, with the same trace hash. Seeds 1 to 30 on one core took 21 instead of 34.
At a load of 35, seeds 40030001 to 40030030 took 75 instead of 92 and 97. The final rules passed the seeds 40020000 to 40020999, with no wait of 2.2 s under the 3 s bound.
The goal was a factor of 3. The remaining profile is flat: allocation has 16%, first checks of signatures 9% and signing 5%. Profile-guided optimization, `GOGC` of 200, a fixed heap limit and `MADV_FREE` each changed under 4%.
