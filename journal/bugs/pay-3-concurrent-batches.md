# Two hosts that started one file under two names both paid

- **Found by:** an independent test of the journal's open suspicions at 48128eb.
- **Symptom:** `may.csv` and `may (copy).csv`, or two spellings of one name, started at once, and both paid.
- **Cause:** the search knew only debits, and ended before the batch's commitment.
- **Fix:** a batch is refused if an earlier commitment has its digest. The ledger orders the commitments, so exactly one batch pays, also after kills and repeats.
  The window is anchored at the batch's own commitment, so the refusal does not expire. A follow-up with all the rows of its parent passes once the entries show each
  row's cancellation. A name that comes from a file is also compared with its case and Unicode variants, whatever `--allow-duplicates` says.
- **Not chosen:** row keys without the batch's name. The ledger would then pay a shared row once, but a batch could report another batch's payment as its own, and the keys of existing
  batches would differ.
- **Cost:** the refused batch can pay the fee of its commitment.
- **Tests:** `TestCopiesUnderDifferentNamesPayEachRowOnce`, `TestBatchWithoutPaymentsBlocksItsCopyUntilItIsWithdrawn`, `TestOtherSpellingOfFileNameIsNoNewBatch`,
  `TestConcurrentBatchesThatShareRowsRunInOrder`.
- **After an independent test of the fix:** it refused a batch that 48128eb had paid in part, and advised the other batch's name. A batch that has sent payments is now compared only with
  payments (`TestPartlyPaidBatchContinuesDespiteEarlierCommitment`).

## Different files that share a row

- **Symptom:** their digests differ. The later batch waited until the account had been idle for 3 s, so both paid if the first host paused for longer or had the row in flight.
- **Fix:** a batch sends one row only after all others have a receipt, and its commitment names that row's key. That key's receipt proves that the entries have every row of the batch.
  A later batch pays only once it has read that receipt for each earlier commitment in its window. The timeout now decides only between waiting and a refusal. A row that the
  ledger rejected can still be retried, so it blocks a row that resembles it until it is withdrawn.
- **Not chosen:** a closing record, which costs a second fee. A lease in block time, which would end an abandoned batch by itself, but makes each late resumption pay for a new lease.
- **Cost:** one more block per batch, and about 50 bytes of memory per keyed entry in the window. An unfinished batch blocks other hosts' payouts until it is finished or withdrawn,
  or they pass `--ignore-batch`. Version 3 refuses to continue a batch that version 4 has started. A batch that version 3 has started has no closing key, so it keeps the wait for an idle account,
  which an independent test showed that this fix had dropped (`TestRunWaitsWhileBatchOfVersion3IsPaying`).
- **Tests:** `TestConcurrentFilesPaySharedRowOnce`, `TestRowInFlightBlocksDifferentFile`, `TestUnfinishedBatchBlocksOtherHostsUntilItEnds`,
  `TestRejectedRowMovesToAnotherFileOnlyAfterItsWithdrawal`. The property test now also races and kills different files, and catches the fix's removal at seed 15.
- **After an independent test of the fix:** a batch that `--ignore-batch` had passed was resumed beside the later one. The later commitment now has a mark, for which a resumed batch
  waits (`TestIgnoredBatchDoesNotResumeBesideTheLaterOne`). Waiting for every later batch would deadlock with one that waits itself.

## Batches that no other waited for

- **Found by** reading, partly in an independent test of the fixes above.
- **A commitment from before `--ignore-batch` had no mark, and one older than the duplicate window was not read.** A resumed batch now repeats its commitment with the mark in the first case, and after
  12 hours, half the shortest window. It waits for the batches that started beyond that time. The cost is one fee
  (`TestBatchThatIgnoresAnotherAfterItsRecordIsAwaited`, `TestBatchOlderThanTheWindowDoesNotRunBesideAnother`).
- **A copy of an earlier batch counted as refused, although `--allow-duplicates` pays it.** It is now skipped only if the original itself refuses a file that shares a row: not if that is ignored,
  or has a rejection or cancellation among its rows (`TestCopyThatAllowsDuplicatesIsAwaited`). A copy that was refused after its commitment then needs `--ignore-batch` too.

## A paused batch of version 3

- **Symptom:** it has no closing key, so a run waited only until the account had been idle for 10 s, and then paid a shared row too.
- **Fix:** its commitment has the digest of its rows. The batch has finished once a prefix of the keyed transfers after it has that digest, with a rejected row and its retry counted once. Otherwise it is
  unfinished like any other, and `--ignore-batch` takes a prefix of its digest. The idle wait is gone.
- **Cost:** 56 bytes per keyed transfer in the window. A finished batch with a withdrawn row, or with another keyed payment among its rows, cannot be proved, so for 45 days hosts that did not run it need `--ignore-batch`.
- **Tests:** `TestPausedBatchOfVersion3IsNotOvertaken`, `TestFinishedBatchesOfVersion3BlockNoPayout`.

## Signed rows of an ignored batch

- **Found by** an independent test of payouts at df4fcc2.
- **Symptom:** a frozen gateway held rows of a run that had exited. Another host passed `--ignore-batch` as advised, the gateway resumed, and over 1,000 invoices were paid twice.
- **Cause:** a signing lasts 10 minutes, whether or not its host still runs.
- **Fix:** the run extends its search until block time is 10 minutes and 10 s past its own record, unless the ignored batch finishes earlier. The newest entry of the batch is no bound, because a resumed run can sign without leaving one.
- **Cost:** that wait, in each run that passes an ignored batch.
- **After an independent test:** a batch that was resumed between the ignoring run's start and its record did not wait, and both paid. The wait follows the record, so a later resumption waits, and an earlier one has
  10 minutes in which to finish and be found. One that is still sending after them stops at its deadline, as described below.
- **Tests:** `TestIgnoredBatchIsPassedOnlyAfterItsSigningsExpire`, `TestIgnoredBatchDoesNotResumeDuringTheWaitForItsSignings`.

## A batch of an earlier version, resumed beside a running one

- **Found by** an independent test of payouts at df4fcc2.
- **Symptom:** a later batch passed a killed batch of version 3 without a mark, so the resumed one did not wait, and both paid a shared row.
- **Fix:** the later batch is now refused, or has the mark of `--ignore-batch`. A batch of version 1 or 2 has no record to wait for, so on resumption it waits for every earlier batch with an ID.
- **Test:** `TestResumedBatchOfEarlierVersionWaitsForRunningBatch`.
- **After an independent test of these fixes:** one withdrawn row let a file pass a batch of version 3. Now each shared row must be withdrawn, and a resumed batch without an ID waits for every later one with an ID
  (`TestPartlyWithdrawnBatchOfVersion3IsNotPassed`). The end of a large batch was sought only before a gap of 1 s, and now at the end of each block.
- **A stall of 10 s ended the wait,** and the error advised `--allow-duplicates`. The wait now outlasts a stall or an outage up to `--timeout` (`TestWaitForAnotherBatchOutlastsAStall`).

## A run that outlasts the wait of `--ignore-batch`

- **Found by** reading.
- **Symptom:** a batch that was running or paused when another ignored it kept signing rows after that batch's wait, and both paid a shared row.
- **Cause:** a run looked for other batches only before its first row, and the SDK signed each row for 10 minutes from whenever it was sent, and again after its expiry.
- **Fix:** each row expires 10 minutes after a block time up to which the run has seen no overtaking record. The ignoring batch waits that long after its own record, so the ledger refuses every later row. Every 5 minutes
  the run reads the new entries, and extends the deadline or stops. This also stops one of two batches that ignore each other. Rows that expire in a stall are signed again after such a check, in up to two more passes.
- **Not chosen:** a record for every resumption, which costs a fee and does not stop a paused process.
- **Cost:** a run of over 5 minutes reads its own entries. One of over 12 hours, or with three stalls that each outlast its rows, must be repeated.
- **Tests:** `TestBatchResumedBeforeItIsIgnoredPaysNoRowAfterTheWait`, `TestBatchesThatIgnoreEachOtherPaySharedRowOnce`, `TestRunSignsExpiredRowsAgain`.

## Resumptions without a closing key

- **Found by** reading, and the second also by an independent test of payouts at 3628e0fc.
- **Symptom:** a resumed batch of version 3 wrote no record, so a batch that it ignored could be resumed beside it. The record of a `--retry-rejected` named a closing key that was used already, so it counted as finished at once, and another host paid a row beside it.
  It counted as unfinished once that receipt had left the window, which blocked every payout for days.
- **Fix:** such a record ends with `*`. It is open for 30 minutes, and the run's rows expire by then. A new batch whose window has the first record decides by that one, so a retry on the next day blocks nothing.
  The summary now includes the fee of the run's record.
- **Cost:** one fee for each such run, and 30 minutes for batches that cannot see the first record.
- **Tests:** `TestIgnoredBatchDoesNotResumeBesideBatchOfVersion3`, `TestRetryOfOldBatchBlocksOthersOnlyWhileItCanPay`.
- **After an independent test of the fix:** a retry within 12 hours of a repeated record wrote none, although the closing receipt had ended that record. Such records now count only while the closing key is unused
  (`TestRetryAfterAClosedResumptionDoesNotRunBesideAnotherBatch`). A second host could also end the record of a running retry by paying the closing row, so every run that retries a row writes `*`
  (`TestAnotherHostDoesNotEndTheRecordOfARetry`).

## Two unfinished batches refused each other

- **Found by** an independent test of payouts at 3628e0fc.
- **Symptom:** on a host that knew the rows of neither, an old batch waited for a later one, and that waited for the old one's repeated record.
- **Fix:** a run that ignores no batch marks its repeated record with `=`. Its window has every later record, and it waits for those, so they do not wait for it.
- **Remains:** a later batch that has sent no row still waits for the old one's first record. `--withdraw` ends that (`TestKnownIssueBatchesWithoutRowsRefuseEachOther`).
- **Tests:** `TestUnfinishedBatchesDoNotRefuseEachOther`, `TestOldBatchThatIgnoresALaterOneIsAwaited`.
