# Each repeat of a debited payment stayed in the proxy

**Found by** an independent test of the proxy at 48128eb.

**How it showed.** After 1.06 million repeats of one payment to a stalled shard, the proxy held 3.4 GiB and could make no payment.

**Cause.** Each call submitted another transfer, which outlasted the call and held one of `MaxPending`.

**Fix.** A call of `Pay` with the same fields, or of `Execute` with the same transaction, waits for the transfer that an earlier call has left pending. Calls with an `OnResult` callback and `LookUpKeys` still submit their own.

**Cost.** Two channels and a map lookup for each call.

**Test.** `TestRepeatedCallsShareThePaymentThatTheFirstLeftPending` and `TestRepeatedExecutionsShareTheTransferThatTheFirstLeftPending` in `client`.
