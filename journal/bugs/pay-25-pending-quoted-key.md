# PAY-25: a payment that was pending under a quoted key during an upgrade paid twice

**Found by** an independent test of the clients at 48128eb.

**How it showed.** A proxy of version 2 accepted a quoted key in a stall. Its successor refused the repeat with "send it unquoted", the caller did so, and both executed.

**Cause.** An ambiguous key that was not on the ledger was taken for one that had never been sent.

**Fix.** The proxy refuses it only under a block from after the request, and responds with 503 in a stall. The refusal also says to repeat an accepted request unchanged for 10 minutes. Allowing the key's cancellation was rejected, because a cancellation under an altered key reports `not_executed` for a payment that it has missed.
A signing can also wait in a cut-off gateway's pool, and no proof of its absence exists before it expires. So a proxy responds with 503 until a block is 10 minutes later than its first start in its state directory (`TestAmbiguousKeyIsNotRefusedUntilEarlierSigningsHaveExpired`).
That includes a new directory, which shows nothing about a predecessor. The 503 names the fault of the key, but not the corrected form.

**Cost.** The refusal takes up to 1 s on an idle shard. In those 10 minutes an ambiguous key gets 503 instead of 400.

**Test.** `TestAmbiguousKeyIsNotRefusedWhileItsPaymentCanBePending` in `internal/cli`.

The case that first showed it needed no change, only the program of version 2 beside the tested one. It fails at 48128eb and passes with the fix.
