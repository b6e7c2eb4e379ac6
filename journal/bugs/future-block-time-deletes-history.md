# A future block time deleted all history within the retention

**Found by** an independent check of the promises at 3628e0f, with wrong clocks on real processes.

**How it showed.** With `retention_days = 90`, the validators' clocks were a year ahead for 2 s. At their next checkpoint, all nodes with a retention deleted every earlier block, also gateways with correct clocks.
Two days later a duplicate search took the history for expired, and a copy of a payout was paid again.

**Cause.** A block's age was measured against the newest block's time alone, in the checkpoint and in the backfill.

**Fix.** `isExpired` uses the earliest of three times: the newest block's, the local clock, and the node's start plus the monotonic time since. The third covers a node whose clock has the same wrong source as the quorum's.
A node that *starts* with a fast clock beside a future block time cannot tell that from a long outage, and still deletes (`TestKnownIssueRetentionUnderTwoFastClocks`).

**Cost.** A node whose clock is slow deletes later by that much.

**Test.** `TestFutureBlockTimeExpiresNothing` covers the local clock. Go's tests cannot step the wall clock against the monotonic one, so the third time has no test in the repository.
