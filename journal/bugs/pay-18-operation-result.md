# PAY-18: an operation had a false final result

**Found by** an independent test of the ledger at 48128eb.

**How it showed.** A bond that was signed again under its nonce read `not_executed` after it had executed. A bond of 90,000 under the key of a bond of 2,000 read `settled`.

**Cause.** A receipt does not hold an operation's payload. `ClassifyReceipt` assumed other content under a nonce, and the same content under a key.

**Fix.** Another kind or amount proves other content. Otherwise only the transaction ID decides: a client keeps the content hashes of its newest operations, and returns `unknown` with the receipt and `ErrUnknownPayload` for any other ID. A payload hash in the receipt would decide every case, but changes execution and every statement.

**Cost.** An operation that another process has signed is `unknown`, also in `SubmitOne`. The log holds at most 65,536 pairs of hashes.

**Test.** `TestOperationHasAFinalResultOnlyIfItsPayloadIsKnown` in `client`.
