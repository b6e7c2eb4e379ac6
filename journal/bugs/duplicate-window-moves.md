# On a second host, the duplicate window of a batch moved

- **Found by** an independent test of payouts at 3628e0fc.
- **Symptom:** after one plain run of an old batch on a new host, `--retry-rejected` paid an invoice that another payment had settled.
- **Cause:** the catalog gave a commitment the time of the host's first run, and the window counted from that.
- **Fix:** it stores the block time. In a catalog of version 3, the time of the batch's earliest receipt bounds it.
- **Test:** `TestDuplicateWindowDoesNotMoveOnAnotherHost`.
