# Gateways whose archive was removed from the configuration reported its entries as expired

**Found by** an independent test of the clients, after the first fixes of version 4.

**How it showed.** Every gateway restarted without `[archive]`. The duplicate search took their refusal for the end of a retention, and a renamed copy of a payout was paid again.

**Cause.** Without an archive, everything below the first stored height counted as expired, whatever had deleted it.

**Fix.** If the data directory records an archive, its heights count as expired only once the oldest stored block has expired under the configured retention. Format version 3 left no such record,
so a gateway without a record, whatever its retention, requires that block to be older than the shortest retention.

**Cost.** Payouts whose search reaches those entries are refused until the archive is configured again, or with `--allow-duplicates`.

**An archive that only version 3 has used** still read as expired once the gateways stored over two days, because no record tells it from a retention that was removed. Now deleted history has expired
only if the configured retention explains it, or did at an earlier start of version 4, which the file `no-unrecorded-archive` records. Otherwise it reads as an outage, and the gateway logs the cause and both ways out.
The cost falls on a gateway whose retention was raised or removed under version 3: its operator must create that file.

**Test.** `TestReceiptsOfARemovedArchiveHaveNotExpired`.
