# Three seconds with faulty leaders and gateways

## Problem

`LIVENESS` is about transfers, and one party inside the fault model could break it at commit 1753165. A leader with 10% of the stake got every honest leader demoted by looking fast. A late
proposal restarted the timeout, so five faulty leaders took 14 s. 1,024 empty batches stalled a shard for 32 s. Eight leaders that died 0.3 to 0.4 s apart left gaps of 3.4 s.
Consensus and the replica also had 25 durations and several tests of whether a member is alive. They now have 16 and one.

Eight of nine leaders can be faulty and look alive, and no deterministic protocol avoids giving each a turn. So a turn must cost at most about 250 ms, against 750 ms twice.

## Options

All but the last were rejected on paper.

| Option | Verdict |
| --- | --- |
| A stable leader, as in PBFT and Aardvark | It handles 120 messages per block on one core, and a view that is both notarized and nullified has no agreed successor. |
| A schedule derived from the chain, so that skipping is free | Headers carry no views, and a member that joins by snapshot has no history. It would need a new header field. |
| All members lead, and demoted stake is capped at a third | Each member demotes alone, and the faulty third with one honest member can nullify any view. Local caps guarantee nothing. |
| Members forward overdue batches to the leaders | A gateway that gives each member another batch would get 16 more shares. |
| **A short timeout that starts when a block is due, demotion as a heuristic, and the fixed rotation when a block is overdue** | Chosen. The bound then holds whatever demotion does. |

The round trip is measured by pings, as a median by stake. View durations were the cheaper source, but a leader can make its own view look as fast or as slow as it likes. The pings also replaced the
measurement of timer lateness. They raise the messages per block from 175 to 192 in the virtual cluster's first 40 blocks, which include the first pings.

## What real processes showed

The first design passed 2,000 simulator seeds at once, and every behavior of the simulator. `byzantine-shard.toml` then failed four times. The simulator has no CPU time and almost no load.
Each row is one run.

| Machines | Change before the run | p99 | Slowest | Cause found |
| --- | --- | --- | --- | --- |
| One, with a load average of 96 on 32 cores | The first design | 6.6 s | 12.0 s | Leaders uploaded a gateway's useless megabytes to 24 members. |
| The same, 83 | Such a gateway is ignored | 6.5 s | 8.5 s | Its batches at non-leaders kept blocks overdue for 30 s, and faulty leaders' timeouts shrank the one honest block below the load. |
| 25 with one core | Only batches that a leader lists count; others' views halve the limit at most | 5.1 s | 6.2 s | `sync_flood` stalled the shard. Pauses demoted the honest leader, which has every turn, until it tied with the faulty ones. |
| The same | The last leader may have more debt; a quick turn ends a demotion | 3.0 s | 4.0 s | `sync_flood` again. Eight skipped views used up the honest leader's grace period. |
| The same | A total budget for sync; the grace period survives skips; failed ranks below slow | 2.3 s | 2.9 s | Under `duplicate_batches` the honest leader was the slowest, and stayed demoted for 1,024 turns. |
| One, otherwise idle, at 726bd3c | Only failures lengthen a demotion | 0.64 s, 0.62 s | 0.90 s, 0.92 s | |
| 25 with one core, at 726bd3c | None | 1.2 s, 1.5 s | 2.3 s, 2.7 s | Not examined |

Changes within a row were not measured separately.

In the virtual cluster, with 50 ms round trips, eight faulty leaders in a row cost at most 2.26 s. In 200 trials that killed or paused eight leaders at spacings of 0 to 1 s, the longest gap was 2.04 s at
10 ms and 2.33 s at 50 ms.

## Capacity with eight leaders skipped

On one-core machines a skipped view takes about 25 ms, so one honest block follows 200 ms of skips, while validators use 0.4 of their core. The times of the clients' results showed three limits in turn.

| Limit | Change | Result at 31,000/s, one run each |
| --- | --- | --- |
| A gateway's window held the last 400 ms, or two blocks, and a batch needed two. So it never grew after the first stall. | It holds at least three blocks | Blocks reached 12,288, every 310 to 370 ms. `missing_batches` settled 26,236/s and `invalid_certificates` 22,805/s. |
| The block limit | Twice as large after skipped views | 29,809/s and 28,756/s on the same machines. `partial_blocks` fell from 22,694/s to 20,196/s, and three other behaviors stayed near 10,000/s. |
| Rotations took 900 ms. We infer that a skip outlasted the wait for its collector, so members executed the skipped proposal, which delayed the next skip. | A longer wait, and no execution once a third has nullified | Not run on separate machines |

All three together, on one otherwise idle machine at 37,000/s, in three alternating pairs:

| Settled per second | Before | After |
| --- | --- | --- |
| `equivocate` | 23,094; 33,218; 32,901 | 36,163; 35,127; 35,641 |
| `withhold_certificates` | 29,193; 35,645; 31,692 | 36,609; 35,912; 28,632 |

Eight undemoted leaders that fail together stall the shard for about 2 s, so a run of 15 s from that onset cannot keep p99 within 1 s. Letting the best leader propose in a demoted leader's view would remove the skips; it was not built.

## Cost without faults

`shard-capacity.toml` for 10 s on one otherwise idle machine, in three alternating pairs. The commits also differ in the ledger, the event loop and the storage.

| | a52895a | 726bd3c |
| --- | --- | --- |
| p99 at 1,560/s, ms | 60.5, 60.4, 60.1 | 61.6, 59.0, 60.8 |
| Settled per second of 80,000 offered | 59,377; 67,486; 66,900 | 61,487; 60,395; 63,076 |
| Validator CPU per transfer at that rate, µs | 15.9, 14.1, 14.3 | 15.3, 15.5, 15.0 |

The median at saturation is 8% lower, within the earlier commit's range, and the cause is not established. The first design was clearly worse on one-core machines: at 60,000/s its p50 was 2,731 and 317 ms against
258 and 255 ms for its parent. We attribute that to batches counting as due without a leader's list, which left most views without a grace period and so shrank the blocks.

## Wrong steps

- The count of overdue views was reset only at the end of a view. A finalization within a view left it running, so the back-off rose under attack and the gap was 3.8 s.
- An overdue rotation first raised the back-off even if it had finalized blocks. A gateway could then lengthen every faulty leader's turn.
- Each epoch restarted the rotation. With 2 s epochs, eight censors kept the ninth leader from its turn for over 3 s (simulator seed 329).
- The certificate of a view first went only to the next leader. Leaders that showed it to a minority then kept the others a request behind in every view, and 2 of 14,219 seeds missed the bound.
- Three rules were written and then deleted, because their tests passed without them: suspending demotions after two rotations without a block, a ping after a demotion, and sending the closing certificate to an earlier epoch.

## Known limits

- On one-core machines `byzantine-shard.toml` misses a p99 of 1 s, and in one of six runs a transfer waited 4.5 s during `oversized_blocks`. The cause is not established. [The fleet page](fleet.md#byzantine-nodes) has the figures.
- Eight censors that are also a channel's carriers add a rotation to the relay's 1.7 s, if their shard is otherwise idle. One such credit missed the 3 s in the simulator.
- [The share review](share-review.md) has since fixed censorship of one channel, and lists further limits.

## The recovery model

The model kept its search and lost the switches of a weaker protocol. With 40,000 runs it finds exactly the forks and stalls that it found before, such as 195 forks without a fence and 1 with a fence one view too low.

## A test for each rule

Each rule below was deleted alone, by a build overlay, and the named test then failed. The first attempt left 9 of 80 deletions unnoticed, and later rules masked 6 more tests, which were then rewritten.
One exception remains: since later changes to recovery, `TestFencedMemberFetchesTheNextParent` also passes without its rule.
Rules that went without a replacement: responsiveness by reported view, collection times, a leader abandoning its view, notarize votes inside nullify messages, and the exemptions for fenced members.

| Rule | Test |
| --- | --- |
| View timeout | `TestEightFaultyLeadersInARowFitTheLivenessBound` |
| A proposal does not restart the timeout | `TestLateProposalDoesNotPostponeTheTimeout` |
| Skipped views do not shorten a view | `TestSkippedViewsDoNotShortenTheViewOfAnHonestLeader` |
| Only the first timeout includes the grace period | `TestOnlyTheFirstTimeoutIncludesTheGracePeriod` |
| Waiting work makes a block due | `TestWaitingWorkEndsTheIdleWaitOfAFaultyLeader` |
| An unfinalized block makes a block due | `TestIdleLeaderExtendsABlockThatCannotBeFinalized` |
| The certificate is forwarded to the leader | `TestLeaderCannotKeepOtherMembersOutOfTheView` |
| And to all members if a block was due | `TestLeaderCannotKeepOtherMembersOutOfTheView` |
| Demotions are suspended while overdue | `TestDemotedHonestLeaderGetsItsTurnWhenWorkIsOverdue` |
| A new epoch skips repeated turns | `TestNewEpochDoesNotGiveFaultyLeadersASecondTurn` |
| The overdue delay uses the spare budget | `TestShortPauseGivesDemotedLeadersNoTurn` |
| A member joins a third of nullify votes | `TestMemberJoinsAThirdThatSkipsALeader` |
| But not while overdue | `TestAThirdOfNullifyVotesSkipsNoLeaderWhileWorkIsOverdue` |
| An invalid proposal is nullified at once | `TestInvalidProposalEndsItsViewAndDemotesItsLeaderAtOnce` |
| Nullify at once without an active quorum | `TestStalledShardPassesTheFenceWithoutATimeout` |
| No collector without an active quorum | `TestStalledShardPassesTheFenceWithoutATimeout` |
| A silent leader is skipped | `TestDeadLeadersShareOneDetectionInterval` |
| A fenced leader is skipped | `TestRestartedLeaderCostsNoTimeout` |
| A lagging leader is skipped | `TestLaggingLeaderIsSkippedWithoutDemotion` |
| A leader in an old epoch is skipped | `TestLeaderThatRestartsInAnOldEpochCostsNoTimeout` |
| A fenced leader counts as the better one | `TestDeadLeaderIsSkippedForAFencedOne` |
| Status changes are announced at once | `TestStatusChangeIsAnnouncedAtOnce` |
| Leaders send heartbeats | `TestIdleShardCertifiesEverySecond` |
| A paused member restarts the silence | `TestPausedMemberSuspectsNobody` |
| Skip votes go to a collector | `TestSkippedViewsCostLinearMessages` |
| Then to all members | `TestNullifyVotesGoToEveryoneIfTheCollectorMissesThem` |
| Nullify votes are repeated | `TestLostNullifyVotesAreSentAgain` |
| Finalize votes go to all members late | `TestMembersFinalizeWithoutTheirLeaders` |
| A skipped proposal is not executed | `TestProposalOfASkippedLeaderIsNotExecuted` |
| Until the skip has failed | `TestMemberThatSkipsAloneStillVotesForTheProposal` |
| A nullified turn adds debt | `TestLeaderThatTimesOutIsDemotedForAGrowingTime` |
| A slow turn adds debt | `TestLeaderThatStaysWithinTheTimeoutIsDemotedForItsDelay` |
| A quick turn repays debt | `TestQuickTurnsRepayAnOccasionalDelay` |
| Execution adds no debt | `TestExecutionTimeDemotesNoLeader` |
| Omitted work adds debt | `TestLeaderThatOmitsWorkIsDemoted` |
| An invalid proposal demotes | `TestInvalidProposalEndsItsViewAndDemotesItsLeaderAtOnce` |
| Demotions grow | `TestLeaderThatTimesOutIsDemotedForAGrowingTime` |
| A demotion extends to leaders on probation | `TestFaultyLeadersOnProbationCostOneTimeoutAtATime` |
| A quick turn ends a demotion | `TestQuickTurnEndsADemotionThatTheOthersDoNotShare` |
| The last leader may have more debt | `TestPausesDoNotDemoteTheLastLeaderInGoodStanding` |
| A slow leader ranks before a failed one | `TestSlowLeaderLeadsBeforeOneThatHasFailed` |
| A running demotion does not grow | `TestTurnsDuringADemotionDoNotRaiseItsLevel` |
| Slow turns do not grow it | `TestSlowTurnsDoNotLengthenADemotion` |
| Probation ends | `TestDemotionIsForgottenAfterTheProbation` |
| Demoted leaders are ranked | `TestLeaderWithFewerDemotionsLeadsIfAllAreDemoted` |
| Demotions outlive the epoch | `TestDemotionOutlivesTheEpoch` |
| A timeout triggers a ping | `TestTimeoutsFollowASuddenRiseOfTheRoundTrip` |
| A longer round trip revokes a demotion | `TestDistantValidatorsNeedNoTimeout` |
| Pings repeat | `TestTimeoutsFollowASuddenRiseOfTheRoundTrip` |
| The round trip includes a write | `TestTimeoutsFollowSlowDisks` |
| The round trip is a median | `TestFalsePongsOfAMinorityDoNotMoveTheTimeouts` |
| An overdue rotation raises the back-off | `TestBackoffCoversSlowProposalsAndEndsWithThem` |
| Only if it finalized nothing | `TestWorkThatNoLeaderHasDoesNotLengthenTheTurnsOfFaultyLeaders` |
| A quick view lowers it | `TestBackoffCoversSlowProposalsAndEndsWithThem` |
| Progress restarts the overdue rotation | `TestEightFaultyLeadersInARowFitTheLivenessBound` |
| Undelivered work is dismissed | `TestWorkThatNoLeaderHasIsDismissed` |
| Only while blocks are finalized | `TestWorkIsNotDismissedWhileNothingIsFinalized` |
| A member asks one that is ahead | `TestMemberRequestsCertificatesFromOneThatIsAhead` |
| A member that is behind is sent certificates | `TestMemberThatIsBehindIsSentCertificates` |
| A voter requests missing certificates | `TestVoterRequestsTheCertificatesOfAProposal` |
| A leader requests missing certificates | `TestLeaderRequestsTheCertificatesOfItsParent` |
| Blocks are fetched from online members | `TestBlocksAreFetchedFromAnOnlineMember` |
| Certificate responses are limited | `TestCertificateRequestsAreAnsweredAtALimitedRate` |
| Probe replies are limited | `TestProbesForceFewEmptyBlocksAndReplies` |
| A prober gets blocks at once | `TestIdleShardProducesBlocksForARestartedValidator` |
| At growing intervals | `TestProbesForceFewEmptyBlocksAndReplies` |
| Probes are repeated | `TestQuorumResumesAfterLongStallWithStagedRestarts` |
| A responder that withholds nullify votes is not active | `TestResponderThatWithholdsItsVotesCannotKeepProbesWarm` |
| A probe ends cold at once if it cannot turn warm | `TestWaitForActiveRespondersOverlapsCatchingUp` |
| A silent responder is awaited only once | `TestWaitForActiveRespondersOverlapsCatchingUp` |
| A fenced member fetches the next parent | `TestFencedMemberFetchesTheNextParent` |
| The sender of an invalid message is ignored | `TestSenderOfAnInvalidCertificateIsIgnoredForAGrowingTime` |
| And that of an invalid vote | `TestSenderOfInvalidVotesIsIgnored` |
| Messages of the next epoch are kept | `TestMessagesOfTheNextEpochAreKept` |
| Within a limit per sender | `TestOneSenderCannotFillTheBufferOfTheNextEpoch` |
| Every claim of a later epoch is followed | `TestFalseEpochClaimsHideNoHonestOne` |
| A sender in an earlier epoch is told to catch up | `TestMemberInAnEarlierEpochIsToldToCatchUp` |
| A new epoch has a grace period | `TestDemotionOutlivesTheEpoch` |
| A failed write is retried | `TestFullDiskStopsVotesUntilWritesSucceed` |
| An empty batch is invalid | `TestEmptyBatchIsRefusedAndItsGatewayIgnored` |
| A bad signature penalizes its gateway | `TestInvalidSignatureCostsItsGatewayOneCheckAndNoProposal` |
| Signature checks serve sources in turn | `TestSignatureChecksServeGatewaysInTurn` |
| A proposal's batches are verified first | `TestBatchesOfAProposalAreVerifiedFirst` |
| Small batches are verified without a proposal | `TestSmallBatchIsVerifiedWithoutAProposal` |
| Proposals share cost equally | `TestSelectGivesGatewaysEqualCostWhateverTheirBatchSize` |
| The gateway that waited longest is first | `TestSelectStartsWithTheGatewayThatHasWaitedLongest` |
| Bytes count as cost | `TestSmallestProposalNamesFewBytes` |
| A batch has a minimum cost | `TestTinyBatchesCostMoreThanTheirTransactions` |
| Fetched batches displace older ones | `TestVoterCanFetchEveryProposalOfALeader` |
| A trickle does not end a gateway's wait | `TestOnlyAFairShareEndsTheWaitOfAGateway` |
| A fair share does | `TestOnlyAFairShareEndsTheWaitOfAGateway` |
| A useless batch that most members fetch penalizes its gateway | `TestGatewayIsIgnoredIfMostMembersFetchABatchThatExecutesNothing` |
| Waiting credits are offered to all members | `TestCensoringLeadersCannotIdleWhileWorkWaits` |
| Other leaders' views lower it to half at most | `TestSlowViewsOfOtherLeadersLeaveRoomForARotationOfTransfers` |
| A fast own view raises it to half | `TestSlowViewsOfOtherLeadersLeaveRoomForARotationOfTransfers` |
| Only a batch that a leader lists makes a block due | `TestBatchMakesABlockDueOnlyIfALeaderHasIt` |
| A turn counts from when most gateways waited | `TestLeaderThatStaysWithinTheTimeoutIsDemotedForItsDelay` |
| Leaders list their waiting batches | `TestCensoringLeadersCannotIdleWhileWorkWaits` |
| A view without a grace period has half at most | `TestViewWithoutAGracePeriodHasASmallerBlock` |
| A slow view lowers the block limit | `TestBlockLimitRestartsAtTheMinimumAfterAStall` |
| An ignored leader is skipped | `TestIgnoredLeaderIsSkippedAtOnce` |
| The gateway's window spans three blocks | `TestWindowGrowsWhileBlocksAreFarApart` |
| A block after skipped views may be twice as large | `TestBlockAfterSkippedViewsMayBeTwiceAsLarge` |
