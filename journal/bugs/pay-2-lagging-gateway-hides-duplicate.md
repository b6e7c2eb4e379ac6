# A lagging gateway hid a finished payout from the duplicate search

- **Found by:** an independent test of the journal's open suspicions at 48128eb.
- **Symptom:** a copy that started within 10 s of a gateway's partition was paid again in 4 of 30 trials.
- **Cause:** the search ended at the entry count of the first balance that was at most 10 s old, which was also read before the download of the keys.
- **Fix:** after its commitment, a batch searches on up to the commitment's receipt, which the ledger orders after every finished payout.
  A resumed batch and a dry run write no commitment, so every run also waits for a balance whose block time is after the download of the keys (`AwaitBalance`).
- **Not chosen:** a transaction as a fence for each resumed run. It would be independent of clocks, but a batch would cost more than its one documented fee.
- **Failed attempt:** that balance alone. The property test paid twice at seed 47, where a resumed batch read a lagging balance, as it can under a clock that is slightly behind.
  A resumed batch now also waits for a block that is 4 s later, the largest error that the client leaves uncorrected.
- **Cost:** up to one block interval per run, or the time until the client leaves a lagging gateway. A resumed batch waits 4 s more.
- **Tests:** `TestCopiesUnderDifferentNamesPayEachRowOnce`, `TestCopiesCatchSeededBugs`.
- **After an independent test of the fix:** the waits counted block time, which stands almost still after a quorum's clocks were ahead, so a resumed payout hung. They now count the
  elapsed local time too (`TestWaitsEndWhileBlockTimeStandsStill`).
