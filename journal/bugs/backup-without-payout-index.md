# A state directory from a live backup did not wait for a batch

- **Found by** an independent test of payouts at 3628e0fc.
- **Symptom:** a backup had a batch's commitment, but not its index. A host with that backup passed the unfinished batch, and a shared row was paid twice.
- **Cause:** a missing or truncated index read as one that shares no row.
- **Fix:** an index is complete only if it ends with a record that is not full. Any other counts as sharing every row.
- **Test:** `TestBackupWithoutIndexWaitsForUnfinishedBatch`.
