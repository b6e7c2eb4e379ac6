# ARC-15: one altered copy hid a payment

**Found by** an independent test of the archive at 48128eb.

**How it showed.** One of two copies had a well-formed object with empty index buckets. Every gateway answered "no receipt found" for its payments, repeats got no result, and nothing was repaired.

**Cause.** A read moved to the next copy only after an error. A found receipt is verified against the chain, but nothing verifies a miss.

**Fix.** A lookup without a match, and a page that ends at a gap, are repeated on each other copy, with that copy's summaries. A hit there schedules the repair of the segment and its summary.
If no copy has a nonce or an entry that the account's state proves, the refusal is `HISTORY_INCOMPLETE` instead of `NOT_FOUND`.

**Not chosen.** Repeating only the misses that the state contradicts would leave out old payment keys and all IDs, which the state does not hold.

**Second fix.** That made one slow copy delay every lookup of an unknown ID, as an independent test of the fix showed, and an altered copy could still hide a payment while the other was failing.
A gateway now keeps digests of the buckets that it has verified against the chain, and of the summaries that follow from them, so one copy proves a miss. A miss without a digest needs two copies.
With only one, the lookup gets `HISTORY_INCOMPLETE`, and the gateway verifies those segments in the background. A transaction with a stale point is still refused for that, because the payer's verified key index decides.

**Rejected.** A timeout for the second copy lets the altered one win. Verifying all history at each start, or on each new gateway, downloads terabytes.

**Cost.** 1.5 KiB of disk for each segment, and each gateway builds each summary once. After a restart, the first miss waits for a slow copy.

**Third fix.** A page that ends at a gap skips a failing copy, and after a retention the refusal said that the entries had expired, which ends a payout's search for duplicates. That now needs two copies that
respond. While only one does, a search that reaches expired entries is refused. `TestEmptyPageIsUnconfirmedWhileTheOtherCopyFails` covers the archive's reader; the gateway's refusal has no test of its own.

**Tests.** `TestCopyThatOmitsEntriesHidesNoneAndIsRepaired`, `TestSlowCopyDoesNotDelayTheLookupOfAnUnknownID`, `TestAlteredCopyHidesNothingWhileTheOtherFails` and `TestNewGatewayProvesAMissFromTheOnlyWorkingCopy`.

The case that first showed it was repeated with one change, for the longer names of objects in format version 4.
