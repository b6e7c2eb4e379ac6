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

## Second review

Another model that wrote none of the code read it at b1204e5, with the changes since faa490a in mind: terms, complaints, lists of waiting batches, stored notarizations, probes, the gateway's
admission, idle feeds, the gateway list, reads from the archive, paged accounts and orders. For each request it asked what the smallest input is that causes the most work, and who pays.
Discovery and the transport had hardly changed, and were not read again. The machine had a load of 100 to 300 on 32 cores, so real times are comparisons only.

| | Party | Finding | Before | After | Test |
| --- | --- | --- | --- | --- | --- |
| 1 | A client | An order cost 1 of a block's limit, and its execution verifies up to 16 signatures. The smallest block could hold 4,096 such checks, and the gateway's window 24,576 orders. One gateway's orders also used up the ledger's 256 per block, so another's freeze was skipped. | Beside 4,096 pending orders, a wallet's median was 1.8, 2.8 and 3.6 s, and its worst 7.0 s | Orders, resolutions and staking transactions cost 64, in the validators and in the gateway's pool and window. No proposal reaches the ledger's limit. Medians of 1.1 and 1.0 s, worst 1.5 s. | `TestOrdersOfOneGatewayNeitherSlowABlockNorHaveAnothersSkipped`, `TestOrdersFillThePoolAndTheWindowByTheirCost`, `BenchmarkPaymentsBesideOrders` |
| 2 | A client | Every request that waited for a receipt earned its address a result and prepaid CPU time. One fee bought the largest weight for any number of addresses. | 100 requests for one transfer earned 100 results | One | `TestOneFeeEarnsOneOfManyRequestsAResult` |
| 3 | A validator or candidate | A request for entries could repeat one range 2,048 times, and each selected a whole segment. The rate limiter reserves nothing for more than its burst, so such a response was free. | 87 MB encoded on the event loop for 500 buffered entries | 43 kB | `TestRepeatedRangesDoNotMultiplyAnOffer` |
| 4 | Eight validators | Each had its own budget for batches and blocks. | 256 MiB/s from each honest member | 88 MiB/s, and each requester keeps 8 MiB/s | `TestEightFloodersLeaveAGigabitLinkFreeAndAnotherPeerItsOwnRate` |
| 5 | Any requester of sync | Once the burst of all sources was used up, a request timed out, was repeated, and was served by each of them. The requester got one source's budget, half of the chain's growth. | At 14 MiB/s with three sources it was 71 blocks behind after 11 s, and with four 47 | The minimum rate follows the number of sources. It stays within one poll of the tip with 3, 4, 7 and 13. | `TestRequesterKeepsUpWithThreeSaturatedVoters` |
| 6 | A candidate | Its probe reset the back-off, although no quorum needs it. | | Only a member's does | `TestOnlyTheProbeOfAMemberResetsTheBackoff` |

Finding 1 also made members count blocks of orders as mostly skipped work once their cost rose, and so complain about an honest leader. The executed share now uses the same cost.
A flat cost was chosen over one per approval, because it needs no decoding and makes the ledger's limit unreachable.

For finding 4, serving each item only once per requester was rejected on paper: a colluding gateway supplies new batches at tens of MiB/s.

### Not fixed

| Party | Finding | Why it stays |
| --- | --- | --- |
| Eight validators | If every honest proposal is 200 ms late, the shard needs the back-off, and faulty members that probe in turn reset it. The longest gap was 59 s, against 5.1 s with one such member and 2.2 s with none (virtual time). | Such proposals are outside the bound's assumptions. A false return looks like the return of the only honest leader, after which the 3 s need the reset. One reset per member and stall would give about 20 s (computed), but fails a leader that is cut off twice. |
| A gateway or a leader | In a shard that evicts accounts, a transaction that is skipped and pays nothing loaded the pages that it names. 2,048 of them loaded up to 51,000 accounts in 27 to 32 ms of CPU time, against 6 ms for resident transfers. | Since 27b8525 it loads no recipient. The sender's page decides whether it is skipped, and a paid transfer costs more. |
| A leader | Members do not enforce the least interval between blocks, so a leader can write empty blocks as fast as fsync allows (by reading). | Transfers still settle, and the archive bounds the disk. Enforcing it would slow a member that trails. |
| A gateway | Its skipped transactions fill the blocks, and do not count as work. If the other gateways then wait, the members complain about honest leaders: 10 to 12 terms ended so in 15 s, with 25 validators on about five cores. With four validators none did. | No transfer waited for 3 s. A smaller share for a gateway whose transactions are mostly skipped was built and dropped: a client can cause that at an honest gateway, whose window would then take 12 to 60 blocks instead of 2 to 6 (computed). |
| A client | One address can occupy all 8 lookups in the archive with IDs that do not exist, and each is charged at most 1 ms. Another client waits for one of them to end, and is refused after 3 s (by reading). | [Fixed](archive.md#a-fair-share-of-lookups) in 9bd3c43. |

The first, third and fourth findings were [addressed later](slow-quorum.md).

### Safety of the last changes to consensus

3f97d67, ae3b1a3, 2871269, 72d75ac, 888815f and 956a07d change only penalties, timeouts, the leader of a term and a status. No rule of voting reads any of those except to vote nullify, which is always allowed
and locks its signer. 0aedd9b splits `recordVote` and the probe's quorum into a test and an effect, with the same conditions in the same order.
5b33b82 counts a responder as restarted instead of active for longer. That only keeps a probe from finding the shard running, as a late reply does. The lock's argument was checked against `castVote`, `addCertificate` and
`executeProposal`: a finalize vote needs an unlocked view above the fence, and only a finalization at or above the nullify vote unlocks. No finding, by reading alone.
