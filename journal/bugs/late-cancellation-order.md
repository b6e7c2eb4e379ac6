# A late cancellation order read like a successful one

**Found by** an independent test of the fix of [PAY-17](pay-17-executed-order-rejected.md).

**How it showed.** A `--cancel` order for a nonce whose payment had executed had the status `not_executed`, as a successful cancellation has.

**Cause.** `not_executed` described the cancellation in one case, and the order that it cancels in the other.

**Fix.** A cancellation order has the result of its nonce, as `CancelKey` has that of its key. `order submit` fails, and names the transaction that executed.

**Cost.** None.

**Test.** `TestExecutedOrderIsNeverReportedAsRejected` in `client`.
