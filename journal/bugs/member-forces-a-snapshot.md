# One member made a gateway at the tip install a snapshot

**Found by** an independent test of the resource limits at c078cd8b, in 2 of 8 runs.

**How it showed.** The source of the feed reported a false height, withheld blocks and served valid snapshots. The gateway skipped a few blocks, and 4 of 398 new payments got `HISTORY_INCOMPLETE` instead of a receipt.

**Cause.** Two refusals of one source start a snapshot, and nothing compares its height with the node's lag.

**Open.** Repetitions count on purpose, because the only source with the data may be the only one that offers it. A fix must tell that case from this one, and none was attempted, for lack of time.

**Test.** `TestKnownIssueOneMemberForcesASnapshot`.
