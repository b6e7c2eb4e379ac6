# Sync, relay and block fetching: one state per source, one retry component

## Problem

A review turned the four doubts of `node-review.md` into failing tests. Two peers that repeated a false height kept a member from catching up; a source that
sent one block every 4.9 s held a backfill; one peer kept both served snapshots; two unsolicited reports let a retired validator stop. The cause was the same
each time: one slot (the claim, the request, the offer, the two snapshots) belonged to whoever wrote it last or first.

Each caller also had its own retry loop. Sync, the relay and block fetching held 38 durations.

## Options (reasoned, not measured)

| Option | Verdict |
| --- | --- |
| Keep the slots, and penalize an undelivered claim | Any peer can reset a penalty's effect by taking turns with another. Honest sources collect the same penalties during a partition. |
| Ignore a penalized source outright | After a partition every source that has data is ignored, for as long as the partition lasted. |
| Ask every claimant at once | 24 copies of each 1 MiB run. |
| Race two snapshots | It is the only full answer to a slow faulty source. Two restores write the same epoch and outbox files, and a slow link would evict each challenger before its first answer. Not built. |
| **A claim per source; ask each once per round; penalties only order the round** | Chosen. The bound of `f` timeouts does not depend on penalties being right. |

A fixed timeout of 100 ms would multiply downloads on a slow link, and one that follows the last answer can be raised by a faulty source that answers just in time.
So it rises only when sources that were asked later were no faster.

Block requests now continue during a snapshot. That replaced the "busy" and "working" messages and the limit on attempts, and a forced snapshot no longer blocks anything.
A snapshot's source has a token bucket of time instead of three timers. A faulty one could slow a download to 0.2 MiB/s, and then to 5 MiB/s (computed), which still
exceeded 3 s for 30 MB.

### Snapshots from several sources

Sources take snapshots at different heights, which had ruled out sharing one. But the 3 s matter when the quorum needs the joiner, and then the shard is stalled and honest
sources have the same height. Chunks and outbox entries are verified against the manifest, so any of them can continue.

| Option (reasoned) | Verdict |
| --- | --- |
| A higher fixed rate | It evicts honest sources at a round trip of 50 ms, and each faulty source can still fail at its last part. |
| Parts in turn from all sources | A third of the parts then wait for a timeout. |
| Ask another source after the fetch timeout | A source that answers in 99 ms is never compared. |
| Every request to two sources | Twice the bytes on a link that may be the limit. |
| Choose the height by a poll first | An empty node does not know the stakes, and faulty members can be a majority by count. |
| **Keep the fastest source, and send some requests to an alternate too** | Chosen. It costs about a quarter more bytes while heights agree, and a second copy of the first answer. |

An alternate is a new party that could end an honest download, so a restore now survives an invalid answer after the manifest. A faulty source can also serve a height that nobody else has.
For that case the required rate follows the fastest answer, and the first request goes to two sources so that an honest one usually bounds it. Such a source can still waste one attempt:
up to 2.25 s for 30 MiB on a fast link (computed). Racing two restores remains the only full answer.

On the virtual clock, with a source that delays each answer by 90 ms or more, the rest of a small snapshot now arrives within 400 ms and without a restart. The old code missed that limit.
In one run of `empty-quorum` with real processes (20,000 accounts, 1,200 transfers/s for 30 s, a shared machine), all nine validators installed their first snapshot in 98 to 187 ms,
and the shard resumed in 588 ms. A link of little bandwidth was not measured.

### Serving

The first version bounded only concurrency: three requests per peer, and two running. On one-core machines, eight validators that each sent 500 requests a second
then kept a shard from certifying for 5.9 s, since two jobs are enough to take the core. Now all requesters share 24 MiB/s, and the same flood gave a longest gap of 513 ms and a p99 of 722 ms.

Serving the lowest usage first was not enough. Between two requests of a joiner, flooders spent the budget again, and on a virtual clock its small snapshot missed a limit of 2 s.
So each requester also leaves as much of the burst as it has used. Charging a job's wall time was rejected, because that includes the wait for a busy event loop.

### Relay

A member that withholds entries looks idle, and was replaced only after 20 to 40 s. Two faulty carriers were not noticed at all.

| Option | Verdict |
| --- | --- |
| Keep-alives that prove the outbox's size | A certificate to verify every 200 ms per channel, and nothing against faulty carriers. |
| Probe all members when a channel is quiet | 375 connections per leader on an idle network. |
| A leader that finds overdue entries becomes a carrier | After a stall, every leader would download the whole window. |
| **Standby subscriptions that the source answers only with overdue entries** | Chosen. It uses a connection that is open anyway, compares no clocks, and replaced the rules on block age and duty length. |

The 1.7 s add to other delays. In the simulator, eight censoring leaders of an idle shard that were also its carriers delayed a credit by 3.3 s.

| Option | Verdict |
| --- | --- |
| A shorter delay for every channel | Not run. A renewal's position is up to 500 ms old, so every leader would download the entries of a busy channel, most of all under overload. |
| Count a credit's wait from the source's block time | Not run. A faulty leader could make an honest leader's view time out at once with an old slice. |
| **A standby stream that stays open while the channel does not advance, with a delay of 500 ms** | Chosen. A censored channel does not advance, and a cancellation prevents duplicates. |

The same scenario with 25 members, 12 seeds of 60 s each, and waits sampled every 100 ms:

| Round trip | Before: runs over 3 s | After: runs over 3 s | After: longest wait |
| --- | --- | --- | --- |
| 8 ms | 3 | 0 | 2.9 s |
| 50 ms | 11 | 0 | 2.7 s |

This is a measurement, not a bound. The formula adds 500 ms and the way between the shards to the 2,867 ms of consensus, if the honest leader is also demoted. Faulty carriers that let
one entry through every 500 ms still get the delay of 1.7 s.

A scenario with two censors of one busy channel and a demoted honest leader then exceeded 3 s in 3 of 10 seeds, and in 5 with the old delay. The relay's delay was the wrong suspect. The honest
leader's block was executed but not finalized, each member dropped the buffer that this block had overtaken, and the wait began again. Members now keep that buffer, and none of 16 seeds exceeds 3 s.
The same censors can withhold acknowledgements until the demotion ends, which delays only the release of outbox entries.

One interval of 120 ms replaced those of 50 and 120 ms. Slices of 512 entries or more do not wait.

### Event loop

Equal turns per peer gave 120 faulty members of other shards 120 turns for each of a gateway's. One share per shard would still give them 15. All remote peers now share a quarter while local input
waits: on a virtual clock, 600 ms of local messages finish within 810 ms. The price is that an honest remote peer waits up to 480 ms for its turn among 120 flooders. An otherwise idle loop serves them without a limit.

## Empty disks

`scenarios/empty-quorum.toml`: 9 of 25 validators restart with empty disks at 1,560 transfers/s. Time from the restart to the next certificate, one run each,
on a machine shared with other work at a load average of 30 to 140.

| Accounts | Load before the fault | `1753165` | Now |
| --- | --- | --- | --- |
| 600 | 30 s | 888 ms | 321 ms |
| 600 | 110 s | 4,508 ms | 551 ms |
| 600 | 180 s | 400 ms | 570 ms |
| 600 | 420 s | | 374 ms |
| 187,500 | 35 s | | 1,645 ms |
| 187,500 | 600 s | | 2,004 ms |

The first comparison was at 30 and 180 s, and seemed to show no problem. The old gap grew only until the blocks reached 64 MiB, and at 180 s it already took a snapshot.
In the 600 s run the process needed 0.65 s to start from the genesis, and 1.14 s for the snapshot. The 35 s run replayed blocks, which were smaller. Bytes are not
the whole cost, since blocks need signature checks, but the two paths were close there.

The limit for a validator that has kept its disk fell from 64 to 16 MiB, because 64 MiB take longer than 3 s to verify. Its effect on a trailing validator under overload was not measured.

## Without faults

The changes of this file and of `peer-admission.md` together, against their parent commit, alternately on the same shared machine.

| Scenario | Before | After |
| --- | --- | --- |
| `peak-small` at 6,000/s: validator CPU per transfer | 63, 51, 64 µs | 64, 51, 70 µs |
| The same: cross-shard p99 | 698, 635, 499 ms | 581, 731, 500 ms |
| `overload` with 4 validators at 100,000/s for 8 s: settled per second | 98,184, 95,067, 94,641 | 93,826, 93,370, 93,351 |
| The same, pinned, in the opposite order, at a load average of 20 | 98,533, 97,398, 98,858 | 97,314, 98,449, 98,419 |

The first three pairs looked like a loss of 1 to 4%, and the new inbound queues were the suspect. The repeat shows no difference, and the old event loop with the
other changes gave 98,118, 90,047 and 98,768. Validators used 0.7 to 0.9 of a core in the repeat, so this is near saturation, not beyond it.

## Rules and their tests

14 durations remain: 4 in `fetch`, 4 in `statesync`, 5 in `relay` and 1 in block fetching.

Each of 77 rules was deleted alone through a build overlay, and its package's tests were run. No test noticed 37 of them, although the code had just been written
with tests. Three were redundant and are gone: asking a snapshot's source first for the gap, sending the inventory to all sources, and retrying a block at once after refusals.
The other 34 got the tests marked "added".

| Rule | A test that fails without it |
| --- | --- |
| No source is asked twice in a round | `TestRequestAsksEverySourceBeforeItRepeatsOne` |
| A round repeats after `MaxTimeout` | `TestRequestAsksEverySourceBeforeItRepeatsOne` |
| A refusal makes the next source due | `TestRefusalMakesTheNextSourceDueButNotTheSameOne` |
| A timeout is penalized | `TestSourceThatTimesOutOrFailsIsAskedLast` |
| The timeout follows the link | `TestTimeoutFollowsTheLinkButNotOneSlowSource` |
| Penalties double | `TestPenaltyDoublesUpToItsLimitAndExpires` |
| A claim waits for blocks in flight | `TestBlocksInFlightAreNotRequested` (added) |
| A newer claim does not restart the grace period | `TestRepeatedClaimsDoNotPostponeTheRequest` (added) |
| Penalized claimants are ignored during progress | `TestClaimantThatNeverDeliversIsIgnoredWhileTheNodeProgresses` |
| Without progress they are asked | `TestNodeWithoutProgressAsksAPenalizedClaimant` (added) |
| While streaming they are asked | `TestStreamingGoesOnWithoutPauseDespiteAPenalty` (added) |
| Streaming ends without progress | `TestStreamingEndsWhenOnlyClaimsContinue` (added) |
| Streaming ends when consensus commits | `TestStreamingEndsWhenConsensusCommits` (added) |
| An answer with a greater height is a claim | `TestStreamingGoesOnWithoutPauseDespiteAPenalty` (added) |
| An undelivered claim is penalized | `TestClaimantThatNeverDeliversIsIgnoredWhileTheNodeProgresses` |
| A late answer is used | `TestCatchUpProgressesWhenEveryAnswerIsLate` |
| The feed moves to the source that delivered | `TestFollowerLeavesFaultySource` |
| A follower leaves an invalid feed | `TestFollowerLeavesAnInvalidFeedAtOnce` (added) |
| A gap in the feed is a claim | `TestFollowerRepairsLostFeedMessages` |
| The subscription is renewed | `TestFeedReachesFollowersOfFollowersAcrossEpochs` |
| A follower polls after 200 ms without a block | `TestFollowerLeavesFaultySource` |
| A node polls fast until it has reached the tip | `TestMemberPollsFastOnlyUntilItHasReachedTheTip` (added) |
| A node polls fast while a claim or a snapshot is open | `TestMemberPollsFastWhileAClaimIsOpen` (added) |
| A node polls while it streams | `TestStreamingNodeFindsAFasterSource` (added) |
| A follower polls while blocks arrive | `TestFollowerLeavesAFeedThatArrivesSteadilyButLate` (added) |
| A member polls after a second without a block | `TestMemberReceivesNoFeedButNoticesThatItIsBehind` |
| An unanswered poll goes to three more sources | `TestPollPassesDeadAndEmptySourcesThreeAtATime` (added) |
| An empty source does not end a poll | `TestPollPassesDeadAndEmptySourcesThreeAtATime` (added) |
| An empty validator takes the smaller download | `TestEmptyValidatorTakesTheSmallerOfASnapshotAndTheBlocks` |
| Blocks are served if the snapshot is larger | `TestEmptyValidatorTakesTheSmallerOfASnapshotAndTheBlocks` |
| Each snapshot doubles the accepted lag | `TestNodeTakesBlocksWhenEverySnapshotFails` (added) |
| One offer does not force a snapshot | `TestOneRefusalDoesNotForceASnapshot` |
| The first offer is checked with another source | `TestOneRefusalDoesNotForceASnapshot` |
| An empty node takes the first offer | `TestEmptyNodeTakesTheFirstOfferOfASnapshot` (added) |
| A late snapshot source is replaced | `TestSnapshotLeavesASourceThatIsSlowOnAverage` |
| It is kept without another offer | `TestSnapshotWaitsForSlowSource` |
| Its slack is bounded | `TestSnapshotLeavesADeadSourceAsQuicklyAfterManyParts` (added) |
| Its interval grows with each timeout | `TestSnapshotFinishesOnASlowLink` (added) |
| A request for parts is repeated | `TestSnapshotSurvivesLostMessagesAndLeavesDeadSourceQuickly` |
| Some requests for parts also go to an alternate (later rule) | `TestSlowOrDeadSnapshotSourceIsReplacedWithoutARestart` |
| The first request does (later rule) | `TestSourceThatIsSlowFromTheStartIsComparedWithAnother` |
| The required rate follows the fastest answer (later rule) | `TestSlowSourceOfASnapshotThatNoOtherHoldsIsReplaced` |
| An invalid answer removes only its sender (later rule) | `TestFaultyAlternateDoesNotEndASnapshot` |
| An overtaken snapshot ends | `TestOvertakenSnapshotIsAbandoned` |
| The snapshot's source is asked for later blocks | `TestOvertakenSnapshotIsAbandoned` |
| Backfill asks former sources | `TestBackfillFallsBackToFormerSources` |
| A short backfill answer is penalized | `TestBackfillLeavesASourceThatSendsOneBlockAtATime` (added) |
| A failing backfill asks its followers for offers | `TestMembersBackfillFromTheirFollower` |
| An unfillable gap does not block the others | `TestUnfillableGapDoesNotBlockALaterOne` (added) |
| Backfill pauses after each answer | `TestBackfillPausesForLongerThanItStores` (added) |
| Backfill waits while newer data arrives | `TestBackfillWaitsForANewerSnapshot` (added) |
| A stuck node asks a follower that is ahead | `TestMembersThatAllLostTheirDataSyncFromTheirFollower` |
| A retired node asks for inventories | `TestRetiredNodeWaitsUntilTwoSuccessorsStoreItsBlocks` |
| A requester has at most three jobs | `TestServerAnswersEveryRequesterDespiteFloods` |
| All requesters share one budget (later rule) | `TestFloodsShareOneBudgetAndDoNotSlowAJoiner` |
| The lowest usage is served first (later rule) | `TestFloodsShareOneBudgetAndDoNotSlowAJoiner` |
| A requester leaves a reserve (later rule) | `TestFloodsShareOneBudgetAndDoNotSlowAJoiner` |
| A carrier probes after silence | `TestReplacesSilentSourceMembers` |
| A gap restarts the stream | `TestRefusesAlteredEntries` |
| A subscription is renewed | `TestCarriersKeepTheirMembersOnAnIdleChannel` (added) |
| The window advances between renewals | `TestWindowAdvancesBeforeTheNextRenewal` (added) |
| Leaders keep standby subscriptions | `TestOtherLeadersRelayWhatBothCarriersWithhold` |
| A standby leader offers overdue entries | `TestOtherLeadersRelayWhatBothCarriersWithhold` |
| A carrier moves to its standby member | `TestCarriersLeaveMembersThatSendOnlyKeepAlives` |
| A leader moves to the next member every term | `TestCarrierLeavesAPairOfWithholdingMembersWithinATerm` |
| No standby subscription during a backlog | `TestStandbySubscriptionsDeliverNothingWithoutFaults` |
| No standby subscription while it holds entries | `TestStalledShardGetsOneSegmentPerStandbySubscription` (added) |
| A standby subscription gets only overdue entries | `TestStandbySubscriptionsDeliverNothingWithoutFaults` |
| A quiet channel has a shorter delay (later rule) | `TestQuietChannelDelaysAWithheldEntryByOneRenewalInterval` |
| Its stream is cancelled when it advances (later rule) | `TestQuietStandbySubscriptionsDeliverNothingWithoutFaults` |
| An overtaken buffer is restored (later rule) | `TestAbandonedBlockLosesNeitherBufferedCreditsNorTheirWait` |
| A former carrier stays subscribed | `TestFormerCarrierRelaysUntilItsSuccessorsStart` |
| Carriers rotate | `TestEveryLeaderCarriesTheChannelInTurn` (added) |
| Keep-alives | `TestReplacesSilentSourceMembers` |
| Slices that only acknowledge | `TestCreditsAndAcknowledges` |
| Large slices do not wait | `TestBuffersOneWindowOfABacklog` |
| Early offers are retried | `TestEarlyOfferSurvivesAFloodFromAnotherSender` |
| The sender of an invalid slice is ignored | `TestSenderOfAnInvalidSliceIsIgnored` |
| A missing batch is requested | `TestRequestsABatchOncePerLeader` |
| A missing block is requested from further members | `TestMissingBlockIsRequestedFromItsSourceAndThenFromOthers` (added) |
| A block request waits while proposals execute | `TestNoBlockIsRequestedWhileProposalsExecute` (added) |
| A block request waits while sync streams | `TestEmptyReplyStartsSyncWhichThenSuspendsRequests` (added) |
| The delay counts from the first missing block | `TestOnlyTheFirstMissingBlockWaits` (added) |
| An empty reply starts sync | `TestEmptyReplyStartsSyncWhichThenSuspendsRequests` (added) |
