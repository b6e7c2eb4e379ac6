# Review of the replaced fault tests

This is a model's review of the tests and checkers that changed from faa490a to 7d24602. The reviewer wrote none of them. Verdicts without figures come from reading the differences.

## Faults behind a looser test

`TestSkippedViewsDoNotShortenTheViewOfAnHonestLeader` went from G + T to T. It reads a deadline, so the outcome was measured on both builds, with 25 simulated members and round trips of 25 ms.

| Case | faa490a | With terms | Fix, and the new test's limit |
| --- | --- | --- | --- |
| Eight leaders are dead, and proposals take 150 to 380 ms longer | Gaps of 1.7 to 1.9 s | 3.4 to 3.7 s | Skipped terms count towards a rotation again; 2 s |
| Eight leaders vote but do not propose, and the ninth is partitioned for 6 to 20 s | First block 3.7 to 4.3 s after the partition | 3.6 to 3.9 s | A returning leader resets the back-off; the liveness bound |

The second case violated `LIVENESS` on both builds. The first fix alone would have made it more likely.

## Still looser

| Test | Finding |
| --- | --- |
| `TestBurstOfOneSenderDoesNotStarveOthers`, `TestThreefoldOverload…` | A wallet may wait for 28,672 transactions instead of 4,096, and 24,576 may be outstanding instead of 16,384. With the window controller of faa490a both earlier limits pass, but `TestManySendersDoNotStarveABusyOne` fails with 32,768 against 32,085. At 120,000/s on four validators of a shared machine, p99 was 124, 103 and 125 ms with the controller, and 124, 96 and 117 ms without. That load did not saturate the shard, so the controller's cost is unknown and it was not restored. |
| `TestTimeoutsFollowASuddenRiseOfTheRoundTrip` | After a rise to 600 ms the longest gap is 2.4 to 2.9 s instead of 1.6 to 2.4 s. Five blocks take 4.5 to 5.3 s instead of 4.6 to 6.0 s. Both were measured before the fixes above. |
| `TestThreeVotingSourcesOutpaceTheChain` | It checks only a formula. Above 8 MiB/s of growth one validator serves less than the chain grows, and this test does not show that a requester uses three. |
| `TestSenderOfAnInvalidCertificateIsIgnoredForAGrowingTime` | It allows 11 checks in 10 s instead of 5, so that a repaired member is heard within 1 s. That has its own test. |
| `TestClientThatSendsBadSignaturesIsThrottledAlone` | Its replacement requires that forgeries never reach the pool, but no throttling of their sender. |

## The others

| Change | Verdict |
| --- | --- |
| `ErrUnreadableState` restarts a simulated node | The check of logged errors already caught it, except on a full disk or a Byzantine host. It now needs a damaged disk. |
| `recordLastStall` | Sound. It records the earliest time since which the outgoing quorum was healthy, as the check did before the epoch changed. |
| The vote checkers | Stricter: they add the lock, nullified terms and the mirror. |
| The benchmark's `LIVENESS` | Stricter: a wait is extended only by the work ahead of it. With the new setting `phone_loss`, a phone's wait has no bound, so such a run is no evidence for phones. |
| Payouts | As strict. Added rows were paid, and are now a conflict. |
| Ceremony | As strict. It must now resume on the final branch, and any validator may propose the order. |
| Duplicate processes | The three removed tests exist in other files. Only their names were compared. |
| The mirror | Four new seeded bugs replace "no fsync of a fetched parent". They were not run again. |
| Admission | The pacer's tests went with the pacer. The scheduler has tests for floods and refused requests, of which only the names were compared. |
