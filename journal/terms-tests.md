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
