# Cancellations of `debited` payments filled the proxy's request slots

**Found by** an independent test of the proxy in a stall of the recipient's shard.

**Cause.** A cancellation returns the result of the payment that came first, so it waits for the credit. Only payments counted against the limit of such waits.

**Fix.** Both routes of cancellation use that limit, through `Account.CancelWithCallbacks`.

**Test.** `TestCancellationsOfADebitedPaymentLeaveProxySlotsFree` in `client`.
