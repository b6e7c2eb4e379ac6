# A withdrawal skipped a key

- **Found by:** an independent test of the clients at 48128eb.
- **Symptom:** another host paid a row of version 1 that was reported as withdrawn.
- **Cause:** a cross-shard payment took the imported nonce, so `not_executed` arrived once for its debit and once for its credit. Each moved the row to its next key.
- **Fix:** an intermediate result counts only if it is `debited`.
- **Cost:** none.
- **Tests:** `TestWithdrawalSkipsNoKey`.
