# After a retention was replaced with an archive, payouts and recent statements failed

**Found by** an independent test of the fixes of version 4.

**How it showed.** Every gateway had been given an archive instead of `retention_days`. An account with an expired payout could not run a new one, and a statement of the archived period got `HISTORY_INCOMPLETE`.

**Cause.** With an archive, no miss counted as expired, so the duplicate search took the expired entries for an outage. The newest entry that moved to the archive replaced the account's anchor, although
a statement needs the newest *expired* one. The archive also counted as covering nothing, because its first segment did not begin at height 1.

**Fix.** The covered heights begin at the height in `archive-start-receipts`, once enough copies have been listed to rule out an earlier segment. A miss that only earlier heights can explain is expired.
Receipts from that height on do not become anchors. The search for a key that ends at an archived point proves the key's absence.

**Cost.** None.

**Test.** `TestArchiveThatReplacesARetentionKeepsItsAnchorsAndReportsExpiredReceipts`. On real processes, the statement and the payout of that case fail at e29bc12, and succeed with the fix.
