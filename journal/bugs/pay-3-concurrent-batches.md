# Two hosts that started one file under two names both paid

- **Found by:** an independent test of the journal's open suspicions at 48128eb.
- **Symptom:** `may.csv` and `may (copy).csv`, or two spellings of one name, started at once, and both paid.
- **Cause:** the search knew only debits, and ended before the batch's commitment.
- **Fix:** a batch is refused if an earlier commitment has its digest. The ledger orders the commitments, so exactly one batch pays, also after kills and repeats.
  The window is anchored at the batch's own commitment, so the refusal does not expire. A follow-up with all the rows of its parent passes once the entries show each
  row's cancellation. A name that comes from a file is also compared with its case and Unicode variants, whatever `--allow-duplicates` says.
- **Remains:** files that differ but share a row have different digests. The later batch waits until the account has been idle for 3 s and then sees the debits, which
  covers a simultaneous start, but proves nothing about a host that pauses for longer or a row in flight.
- **Not chosen:** row keys without the batch's name. The ledger would then pay a shared row once, but a batch could report another batch's payment as its own, and the keys of existing
  batches would differ. A lock over all batches would let one unfinished batch block every other payout of the account.
- **Cost:** the refused batch can pay the fee of its commitment. A batch that follows another host's within 2 minutes waits 3 s or more.
- **Tests:** `TestCopiesUnderDifferentNamesPayEachRowOnce`, `TestBatchWithoutPaymentsBlocksItsCopyUntilItIsWithdrawn`, `TestOtherSpellingOfFileNameIsNoNewBatch`,
  `TestConcurrentBatchesThatShareRowsRunInOrder`.
- **After an independent test of the fix:** it refused a batch that 48128eb had paid in part, and advised the other batch's name. A batch that has sent payments is now compared only with
  payments (`TestPartlyPaidBatchContinuesDespiteEarlierCommitment`).
