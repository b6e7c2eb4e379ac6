# Review of the replaced fault tests

This is a model's review of the tests and checkers that changed from faa490a to 7d24602. The reviewer wrote none of them. Verdicts without figures come from reading the differences.

## Faults behind a looser test

`TestSkippedViewsDoNotShortenTheViewOfAnHonestLeader` went from G + T to T. It reads a deadline, so the outcome was measured on both builds, with 25 simulated members and round trips of 25 ms.

| Case | faa490a | With terms | Fix, and the new test's limit |
| --- | --- | --- | --- |
| Eight leaders are dead, and proposals take 150 to 380 ms longer | Gaps of 1.7 to 1.9 s | 3.4 to 3.7 s | Skipped terms count towards a rotation again; 2 s |
| Eight leaders vote but do not propose, and the ninth is partitioned for 6 to 20 s | First block 3.7 to 4.3 s after the partition | 3.6 to 3.9 s | A returning leader resets the back-off; the liveness bound |

The second case violated `LIVENESS` on both builds. The first fix alone would have made it more likely.

## Tests that had become looser

A second reviewer, also a model that wrote none of them, closed all but the first.

| Test | Finding | Now |
| --- | --- | --- |
| `TestBurstOfOneSenderDoesNotStarveOthers`, `TestThreefoldOverload…` | A wallet may wait for 28,672 transactions instead of 4,096, and 24,576 may be outstanding instead of 16,384. With the window controller of faa490a both earlier limits pass, but `TestManySendersDoNotStarveABusyOne` fails with 32,768 against 32,085. At 120,000/s on four validators of a shared machine, p99 was 124, 103 and 125 ms with the controller, and 124, 96 and 117 ms without. That load did not saturate the shard, so the controller's cost is unknown and it was not restored. | **Still looser.** The window now counts cost, so the wait is at most that of 28,672 transfers whatever the burst holds: about 0.4 s at 70,000/s (computed). |
| `TestTimeoutsFollowASuddenRiseOfTheRoundTrip` | After a rise to 600 ms the longest gap is 2.4 to 2.9 s instead of 1.6 to 2.4 s. Five blocks take 4.5 to 5.3 s instead of 4.6 to 6.0 s. | Neither version bounded the gap. `TestSuddenRiseOfTheRoundTripLeavesNoGapOfThreeSeconds` does, and measures 2.58 s. |
| `TestThreeVotingSourcesOutpaceTheChain` | It checked only a formula, and its claim was false: [a requester fell behind for ever](share-review.md#second-review). | `TestRequesterKeepsUpWithThreeSaturatedVoters` sends real requests, and fails with the earlier budget. |
| `TestSenderOfAnInvalidCertificateIsIgnoredForAGrowingTime` | It allows 11 checks in 10 s instead of 5, so that a repaired member is heard within 1 s. | Accepted. The earlier limit contradicted `LIVENESS`, and eight faulty members cost eight failed checks a second. |
| `TestClientThatSendsBadSignaturesIsThrottledAlone` | Its replacement requires that forgeries never reach the pool, but no throttling of their sender. | `TestForgeriesReturnAClientWithResultsToItsOwnShare` fails if forgeries do not cancel a client's results. |
| `TestLeadersCannotKeepTheParentFromAnHonestLeader` | Its text is unchanged, but with terms it passed without `fetchDueParent`, as did every test of `consensus`. The cause was the behavior `censor`: it fetched and proposed the batches that the members listed, so it censored none and stayed the leader. | `censor` ignores those lists, and the test fails without the rule again. So does the new `TestMemberAsksAThirdOfTheSignersForAWithheldParentOnceABlockIsDue`. Results for `censor` between terms and 50a72cb cover only credits. |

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

## Later commits

| Commit | Change | Verdict |
| --- | --- | --- |
| 431e0ee | The budget of sync | The test of the budget's size is as strict. The one of its purpose was a formula, and is replaced above. |
| c8aeff3 | The time of a large first block | It only adds tests, with a case on each side of the limit. |
| b1204e5 | A mutation's run ends at its first expected violation | As strict. It still needs that tag, and the same seed must pass without the mutation. Ordinary runs do not set the flag. |
| 05d391e | The walk-through waits up to 30 s for the audit to show a redemption. The ledger's model runs further rounds until rare outcomes have occurred. | As strict. No promise bounds the audit's lag, the page now mentions it, and the output is compared as before. Every round must match the model, so the rounds add cases and hide no failure. |
| 39d98aa | The accepted fork runs on one shard | Stricter: it needs 30 violations instead of one. |
| 72d75ac | Five consensus tests adapt to a tenth leader | Their limits are unchanged. The two tests of the back-off still fail without their rules, and the test of eight faulty leaders still requires that the ninth leads. |
| 888815f | A simulated run ends at a notarized block of which a flipped bit has left no copy | Accepted. It needs the flip in that record, no copy on any honest host, and a member's report. Such a run skips the final balances, so it is no evidence for `LIVENESS` or `EXACTLY-ONCE` from then on. |
| f5b1a2d, f22b987 | That rule needs a quorum of notarize votes, and also covers a final block if no honest host has a later state | Accepted. A host that is down counts as having one. |
| 103b9f9 | Simulated clients repeat a request to a restarted gateway | As strict: the wait still counts from the first submission. |
| f465e0e | Under an added delay, a shard without Byzantine validators gets 4 s for a block instead of 3 s | **Rejected and reverted.** The promise allows more, but no seed had failed: the longest wait was 2.9 s. The change also covered every wait, not only that of a restart. |
| 27b8525 | The archive's test reads the copies' penalties instead of the preferred copy | As strict, since a failed read is penalized for a minute. |
| 6568065, 3c32a4e | Two Byzantine mocks falsify a further response, and for longer | The assertions are unchanged. In both the client had been right. |
| a4979b0 | Four sweeps move from `make test` to `make test-sweeps` | As strict in continuous integration, which runs both. |
| ff651d8 | Under the race detector, only a race fails the scenarios | Looser: it also ignores a violated promise there. Accepted, because `make test` runs the same scenarios with every check. |

## Third review

A third model that wrote none of them read the remaining changes to existing tests and checkers from 888815f to 7017dbc, and those of the second review of shares. It ran none of the earlier versions.

| Commit | Change | Verdict |
| --- | --- | --- |
| a383c79 | The race pass leaves out the simulator, and only a race fails `internal/cli` and `internal/gateway` there | **Looser, and not restored.** `make test` still runs every assertion. But the pass also ignores a panic or its 15-minute timeout in those packages, after which their remaining tests get no race check. |
| 7017dbc | `make test` runs `nalora-bench` after the other packages | As strict. No limit changed. |
| bd8ae56 | The reset test closes its connection only once the server is idle | As strict for the rule, which covers idle connections. A client that closes earlier gets a TLS alert, which costs two packets, and no test covers that. |
| a0f960f | The mutation test of `VerifyBalance` no longer checks the certificate itself | Stricter: a view that `VerifyBalance` accepts with a bad certificate is now compared too, and a new test flips a signature. |
| 911e78e | `TestAwaitsTheCostOfOneFullBatchFromALeader` and `oversized_batches` use `KindSetAccountKeys` instead of `KindResolution` | As strict. Both test the limit on bytes, and a resolution would now reach the limit on cost first. Either payload is invalid. |
| 6bef89d | Three waiters for one receipt get one first and two repeated outcomes | As strict. Each still gets exactly one, with that block. |
| 229ea97 | `TestThreeVotingSourcesOutpaceTheChain` is removed | Its replacement is above. The budget's test only passes a further argument. |
| 4fd43e1, c87591e, 60390d3 | The other fixes of that review | They only add tests. |
| 1e6dc76, ca753ba | The ledger's model must reach four more outcomes, and a blocked spare copy must be completed later | Stricter. |
| bff1b7f | The archive's test reads the copies' penalties | This is the change that is listed above under 27b8525. |
| 0222eeb | The scheduler's phones can also be refused in the accept loop | As strict: a refused phone counts as not served, and the expected counts are unchanged. |
| dce9b94, 14d445d, b0664c4, ea657bc, 23735af | Renames, a removed log line and fixtures with further options | No assertion changed. |

## Fourth review

A model that wrote none of the code read each change to the product and to an existing test from 7bb4de4 to c610934. It ran none of these tests, and found no change that can give a wrong answer, lose data or fork.

| Change | Verdict |
| --- | --- |
| 7017dbc runs `nalora-bench` after the other packages | Every test still runs, with the same limits. It does change the load under which three fault tests had failed, and the cause of those failures was not measured. A failure in another package now skips the scenarios. |
| The mock gateway can report stalls, and is dialed by its URL | As strict. Reports are off by default, and no assertion changed. |
| The browser tests match `/v1/transfer?` | As strict. Every such request of the SDK now has a query. |
| The benchmark's lying proxy passes on messages without a receipt | As strict. It falsifies the same receipts, and sends no false stall report, which only the SDK's mock covers. |
| `NewState`, `allocateAccounts` and `sortAddresses` take a core count; fixtures take a budget or a health summary; `IsByzantineAt` is extracted | No assertion changed. |
| `TestGenesisAllocatesLittleBeyondItsState` allows 380 bytes per account instead of 440, and the genesis test also compares proofs | Stricter. |

Stall reports have a cost: two operators that both lie can delay a phone by 30 to 90 s, which the README states.
