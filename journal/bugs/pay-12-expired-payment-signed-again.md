# PAY-12: an expired payment was signed again after its call had ended

**Found by** an independent test of the clients at 48128eb.

**How it showed.** A request timed out in a stall. When the shard resumed 620 s later, the proxy signed the payment again, and it was paid.

**Cause.** The branch for a payment that was signed from the stored state preceded the one that checks the caller's context, and renewed the expiry.

**Fix.** Every signing with a new expiry is made and submitted under the caller's context, whichever refusal led to it.

**Cost.** None.

**Test.** `TestExpiredPaymentIsNotSignedAfterItsCallHasEnded` in `client`.
