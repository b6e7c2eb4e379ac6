# Review: can one party spend another's share?

This review is model-written, by a reviewer that wrote none of the reviewed code. It read the code at 726bd3c, and its fixes are in e9aa912 and the commits before it.
The machine was shared, and every time below is virtual unless it says otherwise. No fix was measured for throughput.

## Method

1. Read every production file of `consensus`, `replica`, `mempool`, `fetch`, `statesync`, `relay`, `directory`, `transport`, `eventloop` and `gateway/pool`, and the reports of `health`.
2. For each queue, limit, penalty and timer, ask who can move it and who pays. For each term of the timing budget, ask what the only honest leader of nine needs in order to succeed.
3. Write a test for each suspicion, see it fail, and then fix the cause.

The fault mixes of the simulator had missed findings 1 and 2 because each behavior tests one rule. Both need two things at once.

## Findings

| | Finding | Before | Fix | Test |
| --- | --- | --- | --- | --- |
| 1 | Eight faulty leaders certify blocks with a bare quorum that excludes the honest leader. Its view times out while it fetches the parent. Their blocks keep the back-off at zero. | A transfer waited over 3 s with round trips of 50 ms | From one view timeout before a block is overdue, a member asks signers with a third of the stake at once. They also serve recently finalized blocks. | `TestLeadersCannotKeepTheParentFromAnHonestLeader` |
| 2 | Any finalized credit ended the wait of every channel. Faulty leaders could censor one source shard for as long as the honest leader was demoted. | A credit waited over 3 s | Each channel waits from the arrival of its oldest entry. Only a full block restarts that, for channels with a backlog. | `TestCreditsOfOneShardDoNotHideTheWaitOfAnother` |
| 3 | The count of overdue views passed from one gateway's work to the next. An honest gateway was dismissed for a faulty one's rotations, and its batches then made no block due. | Dismissed before it had waited for two rotations | Only work that waited when the count began is dismissed. | `TestWorkIsNotDismissedForTheRotationsOfEarlierWork` |
| 4 | Full batches of other gateways filled the only honest proposal of a rotation: one gateway at the smallest block limit, three at the default. | A batch of one transfer was left out | Selection is by the cost after the batch, and a gateway's share of the smallest block is taken beyond the limit. | `TestFullBatchesOfOtherGatewaysKeepNoSmallBatchOutOfAProposal` |
| 5 | A forgery held one of its sender's 16 variants, and part of its share of the gateway's pool, until its signature was checked. | 16 forgeries had the sender refused | If only unverified entries cause a refusal, up to 256 transactions per request are verified first. | `TestForgeriesDoNotUseUpTheLimitsOfTheirSender` |
| 6 | The median round trip leaves out the member's own stake. With stakes of 40, 33 and 27, the second set the timeout of the first, whose vote every nullification needs. | 9.05 s instead of 175 ms | The value is one at which a third of all stake is no faster. | `TestFalsePongsDoNotMoveTheTimeoutsOfAHeavyMember` |
| 7 | An honest leader whose turn only repeated the closing block was skipped in the next epochs as having had its turn. | Simulator seed 17 missed the bound | That is no turn. | `TestProposingTheClosingBlockAgainIsNoTurn` |
| 8 | A timeout for lack of a quorum demoted an honest leader. The test for that had been deleted. | The old test failed | While a member is fenced, a demotion waits until a quorum of active members has been heard. | `TestTimeoutForLackOfAQuorumDemotesNoLeader`, `TestFalseFencesOnlyPostponeADemotion` |

No reachable panic and no safety regression was found, by reading alone. Health reports and record repair gave no finding. The witnesses and the restart ceremony were written after the reading, and are not covered.

### What failed on finding 1

- The first fix had no effect on the honest leader itself. A batch counted as waiting only once *another* leader had listed it, so the only honest one never saw a block become overdue. A leader's own list now counts.
- Serving finalized blocks looked unnecessary: the test passed without it. With the quorum close together and the excluded members 25 ms away, 4 of 8 seeds fail without it and none with it. That is now a case of the test.
- A broadcast of the certificates was part of the first fix. `forwardCertificate` had gained one meanwhile, which sufficed in 8 of 8 seeds.

## Suspicions without a test or a fix

- In an otherwise idle shard, a gateway that sends a batch to the members and to one leader makes the other leaders time out, which demotes them. The budget does not rely on demotion. Letting
  a leader propose on another's list would let a faulty leader force empty blocks.
- A gateway that sends a full batch to the leader alone makes it upload 24 MiB. On a link of 1 Gbit/s that is a whole view timeout (computed), and a nullified block pays no fee.
- Finding 1 combined with a batch that only the honest leader has needs about four round trips, which is the whole view timeout at 50 ms (computed).
- Unverified transactions under many senders' names can fill a gateway's pool. Only the limits per address bound that.
- A handshake ticket never changes and travels in clear, so an eavesdropper can use up its owner's allowance at one acceptor.

## The reproducers

Each was ported to today's interfaces with its assertion, and passes. Where a bound named a deleted constant, the port took today's smaller one. Empty batches are now invalid, so the voter's test gives each batch one transfer.

| Kind | Result | The project's test |
| --- | --- | --- |
| One leader has the honest ones demoted | No honest block for 0.37 s | `TestFastLookingLeaderGetsNoHonestLeaderDemoted`, `TestDemotedHonestLeaderGetsItsTurnWhenWorkIsOverdue` |
| A faulty leader costs two timeouts | Five in a row take 1.14 s | `TestLateProposalDoesNotPostponeTheTimeout` |
| Invalid certificates delay votes | 1 ms of real time | `TestSenderOfAnInvalidCertificateIsIgnoredForAGrowingTime`, `TestFloodOfExpensiveMessagesTakesOnlyItsShare` |
| A voter cannot store an honest proposal | | `TestVoterCanFetchEveryProposalOfALeader` |
| A proposal names megabytes of forgeries | | `TestSmallestProposalNamesFewBytes`, `TestInvalidSignatureCostsItsGatewayOneCheckAndNoProposal` |
| Empty batches stall a shard | A block after 0.15 s | `TestEmptyBatchIsRefusedAndItsGatewayIgnored` |
| False heights | Caught up in 0.25 s | `TestFalseClaimsDoNotKeepAMemberFromCatchingUp` |
| A slow source of the backfill | | `TestSlowSourcesDoNotHoldUpBackfill` |
| One peer pins the snapshots | | `TestEachRequesterKeepsOneSnapshotThatIsNeverBelowIt` |
| False reports of successors | | `TestRetiredNodeBelievesOnlyRequestedReportsOfOverAThirdOfTheStake` |
| False referrals | | `TestFalseReferralsDoNotDisplaceThoseOfASeed` |
| Silent connections | | `TestMemberConnectsWhileSilentConnectionsStayOpen` |

## Durations

`go/types` counts the constants of type `time.Duration` outside tests.

| | `consensus` | `replica` | `relay` | `statesync` | `fetch` | Total |
| --- | --- | --- | --- | --- | --- | --- |
| 1753165 | 18 | 12 | 11 | 22 | | 63 |
| e9aa912 | 10 | 6 | 5 | 5 | 4 | 30 |

## Ten deleted rules

Each deletion made a named test fail.

| Rule | Test |
| --- | --- |
| A third of nullify votes skips no leader while a block is overdue | `TestAThirdOfNullifyVotesSkipsNoLeaderWhileWorkIsOverdue` |
| Demotions are suspended then | `TestDemotedHonestLeaderGetsItsTurnWhenWorkIsOverdue` |
| Finalize votes are broadcast | `TestMembersFinalizeWithoutTheirLeaders` |
| A pause restarts the silence | `TestPausedMemberSuspectsNobody` |
| A timeout sends a ping | `TestTimeoutsFollowASuddenRiseOfTheRoundTrip` |
| A member that is behind is sent certificates | `TestMemberThatIsBehindIsSentCertificates` |
| A dismissed gateway does not count | `TestDismissedGatewayDoesNotCountAsWaiting` |
| Streaming ends without progress | `TestStreamingEndsWhenOnlyClaimsContinue` |
| A short backfill response is penalized | `TestBackfillLeavesASourceThatSendsOneBlockAtATime` |
| Leaders have standby subscriptions | `TestOtherLeadersRelayWhatBothCarriersWithhold` and three more |

## Changed tests and checkers

Every removed or replaced line of those packages' tests and of the two sets of checkers was compared with 1753165.

- One test was deleted without a replacement, and its rule was lost: finding 8.
- The simulator had allowed the formula instead of 3 s for certificates under 100 ms of delay. The 3 s are restored for shards without Byzantine validators, and held in seeds 1 to 1,500.
- The benchmark's checker allows the formula above round trips of 50 ms and applies the promise's exceptions, as the promise says. It also adds 6 s per faulty gateway to each transfer, so
  under such a gateway it does not enforce 3 s, and the slowest transfer must be read from the results.
- The other replaced tests are as strict as before. `TestEmptyMemberSkipsDeadSourcesQuickly` can no longer force both dead sources first, since the order is random.

Two of those 1,500 seeds missed the bound for transfers, both during a snapshot: 511 with two slow sources, and 1350 with three empty validators and one part per response.

## The wallet's strict link

A wallet that has reached one honest witness must accept no fork. In strict mode `Chain.Verify` refuses a hop, and builds each document with its predecessor's hash. So a link that ends in the
witness's document proves that the source's document is its ancestor, whatever keys have leaked. Equal epochs are compared directly. If the witness's page is the earlier one, the link
starts from a true document, and a fork after it needs a committee that this witness has not seen retire, which [the witness rule](witness-rule.md) states as its limit. No finding.
`TestForkThatHopsBackToTheTrueHistoryIsRefused` fails without the strict mode.
