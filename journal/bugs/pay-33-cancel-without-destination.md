# PAY-33: cancelling a key that had paid an unlisted shard crashed the client

**Found by** an independent test of the clients at 48128eb.

**How it showed.** `integer divide by zero` in a goroutine of the SDK ended the command, the proxy and Node.js.

**Cause.** A cancellation names no recipient, so nothing had checked that the debit's destination has a gateway.

**Fix.** A lone transfer checks that after the debit, as a batch does, and ends as `debited` with the cause.

**Cost.** None.

**Test.** `TestCancellationOfAPaymentToAnUnlistedShardIsDebited` in `client`.
