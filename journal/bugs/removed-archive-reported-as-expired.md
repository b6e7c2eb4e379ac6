# Gateways whose archive was removed from the configuration reported its entries as expired

**Found by** an independent test of the clients, after the first fixes of this round.

**How it showed.** Every gateway restarted without `[archive]`. The duplicate search took their refusal for the end of a retention, and a renamed copy of a payout was paid again.

**Cause.** Without an archive, everything below the first stored height counted as expired, whatever had deleted it.

**Fix.** If the data directory records an archive, its heights count as expired only once the oldest stored block has expired under the configured retention. Format version 3 left no such record,
so a gateway without a record, whatever its retention, requires that block to be older than the shortest retention.

**Cost.** Payouts whose search reaches those entries are refused until the archive is configured again, or with `--allow-duplicates`.

**Left.** An archive that only version 3 has used, and whose gateways store more than two days, still reads as expired (`TestKnownIssueRemovedVersion3ArchiveReadsAsExpired`).
No record tells it from a retention that was removed. A client that refused whenever expired entries may be in its window would also refuse every payout under a retention below 45 days; that was not built.

**Test.** `TestReceiptsOfARemovedArchiveHaveNotExpired`.
