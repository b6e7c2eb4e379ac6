# SEC-12: a faulty snapshot source planted a record that crashed a validator

**Found by** an independent test with faulty members at 48128eb.

**How it showed.** The first subscription to an epoch of version 1 indexed an empty table.

**Cause.** Two channels and their two hashes as extra leaves have the same root, and only the root was checked.

**Fix.** The table must have one channel per shard, in a snapshot, a repair and the audit.

**Cost.** None.

**Tests.** `TestRestoreRefusesAnEpochRecordWithTooFewChannels`. The reproducer fails at 48128eb. It expects a snapshot after every restart, but a node that has refused one may take blocks instead. A copy that also accepts the logged refusal followed by readiness passes.

The behavior `short_channel_tables` sends such records. Its root matches only for an epoch of version 1, which no simulated or benchmarked network has, so it does not show the old fault by itself.
