# Review of the core's checks that changed for version 5

The verdicts are model-labelled. They cover the existing tests, checkers, seeded bugs and scenarios in `internal/core`, `internal/storage`, `internal/verification/simulation` and `scenarios` that changed from fc9d777 to 5c475f6.
The reviewer wrote only the changes in the last table. "Read" means that the verdict rests on the difference and the code around it.

## Looser, because the product changed

| Check | Finding | Evidence |
| --- | --- | --- |
| `TestLeaderThatProposesAsFastAsTheDisksAllowIsReplaced`, now `…Stays` | It asserts the opposite. Nothing bounds the rate of a faulty leader's empty blocks except the quorum's votes. [That costs disk space](self-clocking.md), and is the known issue `LeaderFloodsEmptyBlocks`. | Ran |
| `TestValidatorRefusesFinalizedBlockWithInvalidSignature`, now `TestValidatorHaltsAfter…` | The validator commits the forged block and halts afterwards. That needs a quorum beyond the fault model. | Read |
| `TestBlockIntervalFollowsSizeAndWriteLatency` | Deleted with the intervals. | Read |
| `TestReturningMemberKeepsMostOfTheReserveForItsRecovery` | It checks the limit of 250 ms only for 9 leaders, since smaller committees may now use more. That broke `LIVENESS` in one new seed. `TestMemberThatHasNotRecoveredGrantsLittleOfTheReserve` covers the fix. | Ran seed 7320350 at 76c8046, with and without the fix |
| `TestEchoesConfirmABatchAndAreNotAskedForIt` (new in this version) | A batch that needs echoes is due 190 ms later than it first was. | Read |

## Looser in detail

| Check | Finding | Evidence |
| --- | --- | --- |
| The relay's harness | Its proposer has no direct stream unless a test asks, so the older tests cover the relayers alone. | Ran them with direct streams: all pass, except five that count relayers, broadcasts or slices |
| `TestRolledBackShardWaitsForOneGateway` | It first waits for a finalization that the three rolled-back validators have signed. That is the documented condition of the detection. | Ran: it also passes without the wait |
| `TestNewerFormatVersionIsRefusedAndNotDiscarded` | It uses version 9, and no longer the next one. | Read |

## As strict

| Check | Change | Evidence |
| --- | --- | --- |
| `TestNodeThatReturnsInAnotherEpochThanItsShardHalts` | It waits for the ceremony's first block. Without that the node can return during the ceremony, which must then stop. | Ran 16 seeds: that block takes 1.0 to 1.5 s at fc9d777, and 0.9 to 1.4 s now |
| `TestBlockLogIsSyncedOncePerVote`, the seeded bug "vote without its block" | The block log and its mirror are two jobs. The test requires one of each per vote, and the bug removes both, as before. | Read |
| The seeded bug "no fsync of the mirror's directory", and those whose files moved | The same bugs in the new text. The runner is parallel and otherwise unchanged. | Read |
| `TestWriteLatencyShowsASlowDisk`, `TestHasUnverifiedTrustsOnlyVerifiedBatches` | They lose the assertions on the capped latency and on hints, which no longer exist. | Read |
| `TestFalseClaimsAndWithheldBatchesRemoveNoHonestLeader` | Its body is a shared function. | Read |
| `TestBankReferenceIsBookedOnce`, `TestSnapshotOfVersion1IsReadableUnderASpeculativeMigration` | For a time they lacked a case of the current version. Their author restored it in cf4b277. | Read |
| `TestMemoryLimitLowersTheResidentAccounts`, `TestGenesisBeyondTheMemoryLimitIsRefusedBeforeItIsRead`, `TestFirstBlockAfterAStartReadsEachIncrementOnce` | Their sizes follow the smaller account store. The upper bound on reads is unchanged. | Read |
| `TestGenesisAllocatesLittleBeyondItsState`, `TestUpdateMatchesARebuiltTree`, the ledger's model, the tests of committed samples | Stricter: 340 instead of 380 bytes, larger trees, paged geneses, and versions 4 and 5. | Read |
| The simulator's checkers and gateway, the scenarios `stall-phones` and `stall-crowd` | Only imports, comments and the gateway's production wiring changed. The remaining differences of tests follow renamed packages and fields. | Read |

## Changed by the reviewer

| Check | Change | Evidence |
| --- | --- | --- |
| `TestEveryAlteredSnapshotByteIsRefusedAndCanBeReplaced` | It had lost the snapshot of version 2, and has it again. | Ran |
| `TestEntriesShareNoMemoryWithTheirTransactions` (new) | The simulator's transfers have no reference, and no test of the chain or the replica failed if an outbox kept pointers into a reused batch. | Ran, with and without that bug |
| `TestStalledShardOfAnOldOrderResumesFromSnapshotsWithoutThatOrdersShard` | With faster blocks it destroyed every copy of a notarized block, and the shard rightly stopped. It now empties the disks while the gateway has every block. | Ran: the gateway was at height 538, and a validator stored 540 |
| The gateway's `TestOutstandingInlineBatchesStayWithinTheirLimit` | It commits between batches, because a feed releases only three per commit. Its assertions are unchanged. | Ran |
| The behavior `bypass_leader` | In every other second it sends eight times as many batches, marked as inline. | Ran |

## Bugs that the review found

| Bug | Test |
| --- | --- |
| One faulty member that fed a gateway could have each transaction broadcast as a batch of its own. | `TestFloodOfFeedMessagesReleasesFewBatchesPerBlock` |
| A faulty gateway could make the leader upload 64 KiB without fees with every block. | `TestLeaderStopsUploadingInlineBatchesThatPayNoFees` |
| One faulty gateway removed an honest leader every 3 to 4 s. The inline flag aged its batches, and the members saw no other gateway. | `TestOnlyVisibleGatewayRemovesNoHonestLeader` |
| Echoes made a batch due that one honest and eight silent members listed. That removed an honest leader in 10 of 17 seeds, against none at fc9d777. | `TestFalseHoldersRemoveNoHonestLeader` |
| A restarted member granted a faulty leader 1.2 s between two probes of 1 s. | `TestMemberThatHasNotRecoveredGrantsLittleOfTheReserve` |
| A rollback of all validators was not detected if they held different finalizations of one view. That code is older than this version. | `TestRollbackIsDetectedWhileNoMemberHoldsAFinalizationWithItsOwnSignature` |
| A lost node that returned just after a ceremony at a closing block showed the signers their abandoned votes. They distrusted their logs, and the shard stalled (seed 711371 at 4fa4098). That code is older too. | `TestVoteOfAnAbandonedBranchDoesNotMakeALogAnOldCopy` |

The seeds showed only the last three. The others needed adversaries that use the new messages, which no behavior did.

New seeds: 3,000 at 6aa1437, 4,000 at 76c8046, 4,000 at 5155a83 and 2,500 at 4fa4098. Only 7320350 failed. At 4fa4098, 60 seeds each of `false_holders`, `bypass_leader`, `censor`, `demote_leaders` and `all` passed too.

The simulator's batches are too small to be reused, and its downloads rarely defer two finalizations. So 1,000 seeds at e4eceb7 also ran with references in transfers, every batch reused and overwritten at once, runs of 1,500 bytes and two resident blocks.
None failed. With the overwriting and an outbox that kept its references' pointers, 2 of 16 did.

The fixes 5155a83 and 49dd1e8 were read by a model that did not write them. The first only discounts more logs. The second changes nothing in an epoch without a restart order, whose first view is 1.

## Larger blocks

No second reader has checked these yet.

| Check | Change | Reason |
| --- | --- | --- |
| `TestOrdersOfOneGatewayNeitherSlowABlockNorHaveAnothersSkipped` | 16 orders per batch instead of 32 | An order costs 128, so that the largest proposal still has at most 256. |
| `TestBlockLimitGrowsAfterQuickViewsAndShrinksAfterSlowOnes` | 15 full blocks to reach the maximum, and the credit limit at both ends instead of its half | Credits no longer grow above a cost of 12,288. |
| Simulator seeds that 3 divides | Every block may be proposed early | Their blocks are otherwise too small. |

## From 9a2fd93f to ff312ba2

A reader who wrote none of these changes compared the changed and removed assertions. All verdicts rest on reading. [Another review](review-of-the-reserve-pacing-and-heap.md#changed-checks) has those of the relay's pacing and of the reserve.

| Check | Verdict |
| --- | --- |
| The simulator's `requireProgress` (94d7aa4f) | Stricter. Each host must pass the highest height of the listed hosts of its own shard. It had to pass the first host's, which proved nothing about another shard. |
| The simulator's bounds without a fast majority (5928273a) | Stricter. They grow by the catch-up time, where they were suspended and then restarted. |
| A transfer at a cut-off gateway (5928273a) | **Weaker, and justified.** No promise covers a gateway that reaches no member. Only `cutOffHost` sets the exemption, and a test shows the violation exactly 3 s after the reconnection. |
| `ISOLATION` beside interrupted downloads (5928273a) | **Weaker, and justified.** Its 8 s restart while the quorum needs a member that the simulator restarted during its download. A member that never caught up would keep that exemption, but `LIVENESS` has none and would fail. |
| The tests of forgotten orders | Stricter. Two expected failures are ordinary tests, and pass without the higher counter that the deleted test needed. |
| `TestRestartOrderRaisesOnlyTheCounterOfItsShard`, now `TestRegistryListsEachRestartOrderOnce` | It asserts the opposite for a lower order, because [orders are recognized by hash](forgotten-orders.md). A repeated order is still refused. |
| `TestOutboxProofOfAnAbandonedEpochIsIgnored`, `TestSliceOfALaterEpochBelowAnOrdersViewIsRefused` | Stricter: they also refuse an unconfirmed branch. |
| The seeded bug "order confirmed before its execution", `TestDirectIntervalFollowsTheViewsAndTheChannels`, `TestOnlyKeptLinksSurviveTheIdleTimeout` | The same assertions on renamed code |
| `TestCheckpointExcludesALaterSnapshotOfARetiredCommittee` | Stricter. It also requires that the refused snapshot is the forged one. |
| `TestDiskBudgetHoldsThroughAnOutageOfTheArchive…` | Weaker in detail: it repeats its probe if the gateway has room again. The bound on the used bytes is unchanged. |
| `scripts/promise-check` | As strict for the earlier operations. The new exemptions apply only to pledges and to the SDK's captures, releases, requests and refunds, which have checkers of their own. |

Three later changes each had a second reader who did not write them:

| Check | Verdict |
| --- | --- |
| The simulator's catch-up time follows the committee in office | The documented allowance is unchanged, and no interval counts twice. It was computed from the newest committee alone, which [failed a seed](agreement-goals.md#fault-runs) without cause. |
| The promise check's `replays_backfilled_blocks` | It required a recovery without gateways, which the product forbids. It now requires the height from 1 s before the kill while they are down, and the recovery after their return. |
| The simulator's limit of one stop per flipped bit | It still holds. A restored backup adds only the flips that had caused no stop when it was taken. |
