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
- **Remains:** the entries of a paused batch of version 3 equal those of a finished one, so only a timeout can end the wait, short of refusing every payout for 45 days after the upgrade
  (`TestKnownIssuePausedVersion3BatchIsOvertaken`).
