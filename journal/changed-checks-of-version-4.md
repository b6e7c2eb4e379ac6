# Review of the checks that changed for version 4

This is a model's review of the tests, checkers and CI scripts that changed from 48128eb to 91c24a6. The model wrote none of them. "Read" means that the verdict rests on the difference and the code around it.
"Ran" names the experiment.

## Still looser

| Check | Finding | Evidence |
| --- | --- | --- |
| `TestProvenStallCosts…`, `TestStallPastTheEndOfAnEpoch…` | A phone in a stall dials once more, for its watch, and the mock does not count watches as requests. The counts are exact, and `TestFullGatewaysGetAtMostTwoWatchesFromAPhone` bounds the watches. | Read |
| `make check-promises` (new) | `--safety-only` prints a result that took over 3 s, or a failed call, and passes. Without the flag those fail. Continuous integration keeps the flag, because a slow machine causes them too. The simulator and the benchmark's tests enforce the 3 s there. | Ran 10 times on 3 cores: one had an uncounted wait of 3.16 s at 85% CPU. |

## Made strict again

| Check | Finding | Now | Evidence |
| --- | --- | --- | --- |
| `TestPagedStateEqualsAResidentOne`, `TestImportedSnapshotOpensWithoutItsAccounts` | They subtracted the pager's own counter of extension weight, so a leak in that counter cancelled out. | They subtract the weight of the extensions that are resident. | Ran with an eviction that keeps the weight: both passed before, and the first fails now. |
| The seeded bug "abandoned epoch witnessed" | 09833d4 removed it, because no seed needs its rule any more, and no other test failed without the rule. | It is back, with five related ones. Each must fail a named test. | Their author ran `TestScenarioMutationsAreCaught`: all six fail. |
| The ledger's workload tests | Every workload block was of version 2, so the tests of paging, eviction and core counts ran no block of version 4. | Only the recorded hashes use version 2. Version 4 must agree on 1 and 4 cores too. | Ran |
| The simulator's "the wallet goes back" | Any error satisfied it, which now included a `StaleError` with the older balance. | That error is a violation. | Ran seeds 1 to 42 |
| `make check-promises` | After it had found [a node's exit](bugs/exit-on-damage-during-open.md), 1a80193 fixed that bug but also stopped counting exits. A slow machine does not cause one. | `CRASH` fails the run again. | No node exited in those 10 runs, or in 3 with this rule. A record with an added exit fails. |
| `TestMovedValidatorsRestartAsUsual`, `validator/duplicates_test.go` | A restarted quorum had to certify within 3 s while its only gateway was cut off. It now [waits for one gateway](bugs/rec-12-undeclared-rollback.md), which prevents a fork, so both tests provide one or list none. | The former requirement is the expected failure `RestartedShardNeedsAGateway`. | Ran: it is present. |
| `TestDeadLeadersCostNoMessagesOnceTheyAreSkipped` | It subtracted a computed number of heartbeats. No document promises its former limit of 192 messages per block, which two more leaders exceed. | It also requires that all messages, with heartbeats, are no more than without dead leaders. | Ran: 200 and 146 per block, against 209. |
| `TestLinkedMirrorAddsNoWrite` | Removed with the hard links, so nothing bounded the mirror's writes. | `TestMirrorAddsOneWriteAndOneSync` | Ran |
| `make check-promises`, unfinished runs | It passed if a transfer never got a result, or a timeout prevented every ledger check. It skipped `nalora audit` and the health conditions. | Each of those fails the run. | Ran 24 times on 3 cores, and all passed. `doctor_record.py` has a lost transfer, an unread final state and a failed audit. |
| `check_staking` of that checker | An executed command could fail with `unavailable:` at any time. | Only while its shard lacks a quorum or three gateways, or within 3 s of that, as for the SDK's calls. | Ran: `doctor_record.py` has the case. |

## As strict, or stricter

| Check | Verdict | Evidence |
| --- | --- | --- |
| `.ci/run`, `Makefile`, `check-upgrade` | Stricter: more targets, the model's exhaustive searches, and version 3. `known-issues` fails only on a build error or a mismatch with the README, so an expected failure whose setup breaks is only printed. | Read |
| `check-races` | Stricter. The timeout doubled, but it was ignored before. | Ran with `--ignore-assertions`: a panic, a hang, a build error and a race exit with 1, and a failed assertion with 0. |
| The simulator's destroyed block | Stricter: the run used to end there, and now checks the other shards. | Read |
| Its light client, firms and stops at an unreadable state | Stricter: the age of a balance, midnight, and one stop for each flipped bit. | Read |
| Its `checkWithdrawal`, `isRestartMarker` | Sound exemptions for new behavior: a notarized view that bypasses the order, and a credit of 0 for a final notice. The first shares `AbandonsView` with the product. | Read |
| Its profile `reversion` | It takes every 16th seed, with its own checkers, and permits logged errors in the absent node's shard. So 38 of the 40 seeds of `make test` have the ordinary checkers. | Read |
| Fork tests with `startEmptyGateway` | The same assertions. The fork now needs a gateway without the later blocks. | Read |
| Seeded bugs | Stricter: 17 more. That of the mirror's link moved to its directory. | Read |
| The benchmark's `EXACTLY-ONCE` | A debit without a verified credit is undecided instead of a violation. It still violates `LIVENESS`, and a credit that the final balance or the channel lacks violates `EXACTLY-ONCE`. No such run passes. | Read |
| Its `LIVENESS`, `ISOLATION` and undecided runs | Stricter: a wait within the former allowances passed, and now fails the command. The tests' `ignoreUndecided` accepts only those waits. `ISOLATION` now bounds each transfer. | Read |
| `TestBurstOfOneSender…`, `TestThreefoldOverload…` | Stricter: 4,096 and 16,384 again. | Ran with a fixed window: both fail. |
| `TestOrdersFillThePool…`, `TestUnconsumedBatchesFill…` | As strict. They test the upper limits, which need the full window. | Ran without the hold |
| `TestControlsMatchTheNaiveModel` | As strict. The cap of 200 rounds limits only the search for rare outcomes, of which there is one more. Every round must match. | Read |
| Upgrade tests | Stricter: version 3, both programs on one payout, and an epoch change. The wallet of version 1 uses the reverse proxy that the changelog of 48128eb prescribed. | Read |
| The payout model | Stricter: different files race too. It accepts `ErrOpenBatch`, but each row must still be paid exactly once. Its lag stays below `MaxClockError`, so it assumes that bound of `AwaitBalance`. | Read |
| `TestRejectedRowIsPaidByOnlyOneBatch`, `TestHigherFeeNeedsConsent…` | As strict. The product now refuses more, and sends less. | Read |
| `TestMisreadAndDisplayedReferences…` | As strict for version 3's debits and for follow-up files. It dropped a misread file as a new batch of version 4, which the command refuses. | Read |
| `TestAuditFindsDamagedReceipts` | As strict. Its last step removes the index, and a new test covers the case with an index. | Read |
| `TestFencedMemberFetchesTheNextParent` | As strict | Ran without the fetch: it fails. |
| Other tests of consensus, the recovery model and the mirror | As strict or stricter: more dead leaders, rules and faults. | Read |
| `crosscheck`, `TestCursorIsAhead…` | As strict. `TestRemoteRecordMustNotRestOnALaterOrAnotherBlock` has the four removed cases, and two more. | Read |
| Staking | Stricter. The former expectations remain for blocks of version 3. | Read |
| `TestReceiptsOfARemovedArchiveHaveNotExpired` | A retention that changes with the upgrade now gives "incomplete" instead of "expired", which claims less. | Read |
| The promise check's restart markers | Sound: only a credit of 0 between union accounts is exempt from having a debit, and it joins the channel's outbox. | Read |
| Eight expected failures that were removed after df4fcc2 | Each has an ordinary test in its place. | Read; of five, only the name of that test |
| Proxy keys, `lightclient`, the SDK's mocks, `coldstore`, `statesync`, `web/test/fork.js`, messages and signatures | As strict or stricter | Read |
| `TestManySendersDoNotStarveABusyOne` | As strict as the promise. The documents of 48128eb permit a wait "a third longer than in arrival order": 4/3 of 28,672 transactions, and one block, are 40,277. `…WhileTheWindowGrows` has that limit with the real controller, and measures 39,175. The former 32,085 needs the whole burst in the window, and the test that holds the window keeps it. | Read by a second model; the figure is of a run without the hold. |

## The simulator's checkers and the reserve

A second model, which wrote none of these changes either, read them from 48128eb to 3628e0f. It ran nothing for these verdicts.

| Check | Change | Verdict |
| --- | --- | --- |
| `check_finality.go` | One conversion of a status's view to `uint64` | As strict |
| `check_liveness.go` | A shard that has halted at a destroyed block counts as stalled, and transfers from it, or debited to it, need not become final. | Stricter. The run ended there before, so the other shards were not checked at all. The exemption needs a flipped bit in a notarized block, no honest copy or later state, and `blocks_missing` on a healthy member. It ends with the shard's next block. The bounds are unchanged. |
| `check_light_client.go` | The wallet reads at the simulated time with a maximum age of 1 or 10 s, instead of at the start time with an hour. A stale balance is no violation by itself. | Stricter. A stale balance must still equal the model, the verdict must match the header's age exactly, and two checks use real time only. An altered proof is verified at its header's own time, so its age cannot be the reason for the refusal. |
| `TestReserveHasRoomForALargeCheckpoint` | 109e1e5 replaced a checkpoint of 900 in a budget of 1,200, with thresholds of 800 and 850, by 300 with those, and 301 with 1,000 and 1,100. | Looser than at 5404ee9, and no looser than 48128eb, which had 1,000 and 1,100 for every size. The test pins the formula, and not the promise: with 301, the node follows its shard up to 1,100, and the checkpoint then exceeds the budget. The former row did not keep it either (850 + 900). That is [an open bug](bugs/checkpoint-exceeds-the-reserve.md). |

## New tests

A script searched the 409 new test functions at d12d1b6 for bodies without an assertion, and for sleeps, timeouts and measurements in real time. It did not follow helpers or search the browser's tests.

- Seven have no assertion of their own. The three of them that were read assert through helpers, and the other four delegate to shared scenarios. `TestBalanceAfterShardRestartHasSettledPayment` accepted any error. It now requires the gateways' refusal and then the balance, and failed 3 of 3 runs without its fix.
- Eleven tests in real time, among them `TestAuditFindsDamagedReceipts`, ran 10 times each, in eight concurrent processes on three cores. None failed.
- Two depend on the machine's speed. `TestExternalSlowArchiveServesOldPaymentsAndDelaysNoNewOne`, which was not run, asserts the promised 3 s. `TestGatewayKeepsPayingWithoutRoomForAWholeSegment` needs 10,000 payments within a minute, and took at most 12 s.

## Changes after 3628e0f

A third model, which wrote none of them, read every change to an existing test, mock, checker or scenario from 3628e0f to 21a1239.

| Check | Verdict | Evidence |
| --- | --- | --- |
| `TestBlocksExpireWithoutANewBlock` | It had become looser: it set the local clock to the shard's time, so either could decide. The local clock is ahead again. | Ran with an expiry by the local clock alone: it passed, and fails now. |
| `TestAlteredCopyHidesNothingWhileTheOtherFails` | It had begun to accept `ErrUnavailable` from both gateways. Only the one with digests may return that now. A miss fails as before. | Ran |
| `chaintest.NewNode` | As strict. Under a retention its clock is ten years ahead, so block time decides as before. No test turns a retention on later and then expects an expiry. | Read |
| `TestSlowWitnessesCauseNoFurtherRequests`, `TestPhoneDownloadsAnAnnouncedListOnce…` | One more read, and two more downloads of a list. The counts are exact, each is the documented cost of a safety fix, and a payment still takes one request. | Read |
| `web/test/fork.js` | As strict. Its assertions are unchanged, and each read sends two requests. | Ran 20 times |
| Tests of a payout's other columns | Stricter for payments. Files with `Amount;Tax;Gross` or `Amount;Salary;Expenses` had to be accepted, and are now refused. The changelog has the step. | Read |
| `TestBalanceAfterShardRestartHasSettledPayment`, `TestDeadLeadersCost…`, the stored fee, the overload delay, the payout's mock | Stricter, or more cases | Read |
| The profile `reversion`, the two ceremonies, seeded bugs | Stricter: the exemption for an order that names a closing block is gone. The new random draw comes last, so it changes no earlier one. | Read |
| `scripts/promise-check` | Stricter. An incomplete run, a missing result and a failed audit fail it. `is_served` has the margins that the SDK's check had. | Read |
| Two removed expected failures | Each has ordinary tests with its case. | Read |
| `TestColumnsThatCannotBeTheAmountAreIgnored` | One file with a number among words now needs the heading `Notes`, and five more files must be refused. | Read |
| `TestViewAboveAnOrderHalts…`, `TestAbandonedBranchIsIndexed…` | The same assertions. The first also has an unused later order. | Read |
