# An unreadable archive turned off the duplicate search

- **Found by:** an independent test of payouts at 48128eb.
- **Symptom:** with the archive unmounted, a renamed copy of a paid file was paid again, with exit code 0.
- **Cause:** `ReadStoredEntries` took any `HISTORY_INCOMPLETE` of any one gateway for history that a retention had deleted.
- **Fix:** a range is omitted only if every gateway refuses it without a retry delay. Anything else is retried, and then fails the run.
  The search for a changed batch of version 1 or 2 fails in the same way. With `--allow-duplicates` it fails only if a row of the file has been sent under that name,
  because otherwise an outage would leave no way to start any payout.
- **Cost:** a payout is refused while the archive is unreadable and the search reaches it, or while one gateway is down and the others have deleted entries that the search reaches.
- **Tests:** `TestUnreadableEntriesAreNotOmitted`, `TestCopiesUnderDifferentNamesPayEachRowOnce`.
