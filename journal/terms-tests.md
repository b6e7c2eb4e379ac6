# Tests after the change from rotation to terms

## Deleted with their rules

| Rule | Tests |
| --- | --- |
| Demotion | All of `consensus/demotion_test.go`, and `TestFastLookingLeaderGetsNoHonestLeaderDemoted`. `terms_test.go` has new tests for the three rules in it that remain: an invalid proposal, a third of nullify votes, and pauses of members. |
| Collectors | `TestNullifyVotesGoToEveryoneIfTheCollectorMissesThem` |
| Overdue blocks | `TestAThirdOfNullifyVotesSkipsNoLeaderWhileWorkIsOverdue` |
| Dismissal and leaders' lists | `TestWorkThatNoLeaderHasIsDismissed`, `TestWorkIsNotDismissedForTheRotationsOfEarlierWork`, `TestWorkIsNotDismissedWhileNothingIsFinalized`, `TestWorkThatNoLeaderHasDoesNotLengthenTheTurnsOfFaultyLeaders`, `TestDismissedGatewayDoesNotCountAsWaiting`, `TestBatchMakesABlockDueOnlyIfALeaderHasIt`, `TestOmissionNeedsMostGatewaysTimeAndRoom` |
| Repeated turns | `TestProposingTheClosingBlockAgainIsNoTurn` |
| Controller of the block limit | The six tests of the old `replica/block_limit_test.go` |
| Controller of the gateway's window | `TestWindowGrowsWhileBlocksAreFarApart`, `TestWindowFollowsASlowNetworkButNotABurstOfSlowBlocks` |
| The seeded bug "finalize after nullify" | The lock now refuses that vote before the vote log does. "no lock" replaces it. |

## Changed

A test that waited for a leader's turn now ends terms until that leader has one (`startTerm`, `establishLeader`). These changed further.

| Test | Change | Limit |
| --- | --- | --- |
| `TestEightFaultyLeadersInARowFitTheLivenessBound` | No demoted variant; adds fast empty blocks, and requires that the honest leader stays | Same |
| `TestDemotedHonestLeaderGetsItsTurnWhenWorkIsOverdue` | Now `TestOnlyFullBlocksWithoutTheDueWorkPostponeTheDeadlineAndOnlyOnce` | 700 ms instead of 1.5 s |
| `TestLeaderCannotKeepOtherMembersOutOfTheView` | Now `TestFaultyMemberCannotKeepOthersOutOfATerm`, with a withheld nullification | Same |
| `TestFalseFenceDisablesNeitherDemotionNorTheCollector`, `TestSkippedViewsCostLinearMessages`, `TestLaggingLeaderIsSkippedWithoutDemotion`, `TestDeadLeaderIsSkippedForAFencedOne`, `TestPoolIsBusyOnceMostGatewaysWait` | Renamed or set up for terms | Same |
| `TestFaultyLeaderIsSkippedOrDemoted` | Now `TestFaultyLeaderIsReplaced` | 8 s instead of 16 s |
| `TestSkippedViewsDoNotShortenTheViewOfAnHonestLeader` | Per-view grace is gone, so it requires a whole term timeout | **T instead of G + T** |
| `TestTimeoutsFollowASuddenRiseOfTheRoundTrip` | A rise needs a second ping, which takes one more round trip of 600 ms | **1,675 ms instead of 1,500 ms** |
| `TestPongForAnotherInstanceIsIgnored` | Sends two pongs | Same |
| `TestClosingBlockIsProposedAgainAfterItsLeaderCrashes` | Also drops the finalize votes, with which the members would finalize the block before the term ends | Same |
| `TestVoterRequests…` and `TestLeaderRequests…` | One missing nullification, which proposals no longer carry either; requires the request | 175 ms instead of 250 ms |
| `TestTimingBudget…` | The formula gives 8.2 s at a round trip of 200 ms | Was 8.05 s; 3 s is the same |
| `TestBurstOfOneSenderDoesNotStarveOthers`, `TestThreefoldOverload…` | Their limits are the window, which is now constant | **28,672 and 24,576 transactions**: a wallet behind a burst waits for a larger window |
| `TestGatewayThatReachesNoLeaderAnswersPendingAndAnotherSettles` | The gateway reaches one validator of four instead of two, because the leader now fetches what two list | Same |
| `TestShardThatHasForkedStopsAtALaterCertificateOfTheOldBranch` | A restart takes two terms, so the new branch has the later views and the shard halts with `fork`. A second case restarts the old branch twice, and expects `blocks_missing` as before. | Same |
| `TestCommittedVectors` | The old nullification is unchanged, and `term_nullification` is new | Same |
| `TestStalledShardGetsOneSegmentPerStandbySubscription` | A leader that carries nothing now has two standby subscriptions | One segment each, as before |
| The simulator's `LIVENESS` check | At an epoch change it keeps the last restart of the outgoing quorum. Before, it judged the past 3 s by the incoming committee (seed 3101800, a committee of one that restarted every second). | Same |
| The simulator's mirror | 2 MiB instead of 128 KiB in the seeds with bursts, whose blocks can exceed 128 KiB. In production it holds the largest block. | Same |

## What the review found

The safety argument holds in the code for the lock, the fence, the epoch change, the ceremony and the upgrade. The faults below are fixed.

| Fault | Found by | Fix |
| --- | --- | --- |
| A fork counted as resolved by a ceremony after 2^26 views, which is now only 64 terms. The shard would not have halted. | Reading | Only a view from 2^50 on can follow a ceremony |
| A leader that stays could hold the block time still, so that the epoch never ends | Reading | A complaint |
| A leader could omit ready notices for as long as it kept the members busy | Reading | That complaint no longer depends on idle time |
| A member whose closing certificate was of another term nullified every view of the epoch | Reading | Terms are skipped only until the first finalization |
| The back-off fell while proposals were still slow, because it measured from their arrival | An old test | It measures against the deadline |
| A leader could omit another shard's epoch change for ever, and the honest leader then asked for no later credit | Seed 17 | The change counts as waiting work |
| The only honest leader depended on one member of the source for 20 s | Seeds | Two standby members |
| Empty blocks earned the spare time, which a withheld credit had spent already | Seeds | It is in proportion to the executed work |
| A closing certificate waited half a timeout for dead members | Seeds | It waits only for members that can vote |
| A validator whose stored unfinalized block had lost its parent fetched the child for ever. This is older than terms. | Seeds | The fetch continues below stored blocks |

Under stable leaders the simulator had become almost blind: the first fence skips two terms, and an honest leader then stayed for the whole run, so most Byzantine leaders never proposed.
It now removes honest leaders. Three seeded bugs needed faults of their own:

| Seeded bug | Without the fault | With it |
| --- | --- | --- |
| The fence omits the next term | Not found in 1,500 seeds | 7 of 482, with a vote log lost in a term that only its owner has entered |
| No lock, judged only by conflicting certificates | Not found in 981 seeds | 1 of 241, with a late leader while nullify votes are lost. The direct check of the lock needs no such fault, and finds it in 13 of 540. |
| A finalization at the probed view lifts the fence | Not found in 429 seeds | Still not found in 597, with a restore in a hidden view. It is not among the seeded bugs. A unit test and the model cover it. |

Each of 30 single rules was removed in turn, and its named test failed.

## Seeds

| Build | Seeds | Violations |
| --- | --- | --- |
| Terms alone | 12,000 | 0 |
| With the mirror, bursts and the hidden term | 22,169 | 9, of which 4 came from a mirror that was smaller than a burst |
| With lost nullify votes | 31,095 | 4 |
| With two standby members (47a1f3c) | 32,791 | 16: 14 of `LIVENESS`, and 2 of the mirror on a full disk |
| With the closing wait and the fetch below stored blocks (7cbb405) | 42,920 | 6, which docs/internals/simulation.md lists |

No seed finalized conflicting blocks. Five seeds of 47a1f3c in which a Byzantine validator had not recovered after 20 s passed with 90 s, in a scratch build. The check is unchanged.
