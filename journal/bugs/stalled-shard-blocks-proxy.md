# A stalled destination made the proxy refuse every request

**Found by** an independent test of the proxy at 48128eb.

**How it showed.** With 250 payments per second to a stalled shard, local payments and reads got 429 after 16 s.

**Cause.** A debited request held one of the 4,096 slots until its timeout. Each repeat also added a transfer that outlasted it.

**Fix.** At most 1,024 requests wait longer than 3 s for a credit. Beyond that, a payment to such a shard gets 202 at its debit. A repeated `Pay` waits for the transfer that an earlier call left pending.

**Cost.** None while all shards run.

**Test.** `TestStalledDestinationHoldsAQuarterOfTheSlots` in the proxy, and `TestRepeatedCallsShareThePaymentThatTheFirstLeftPending` in `client`.
