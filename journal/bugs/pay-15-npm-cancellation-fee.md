# PAY-15: an automatic cancellation cost more than `maxFee`

**Found by** an independent test of the clients at 48128eb.

**How it showed.** The fee rose from 5 to 5,000 after `signPayment`. When the payment had expired, `submitPayment` cancelled it for 5,000.

**Cause.** The cancellation had the default fee limit.

**Fix.** It has the payment's limit, through `Account.CancelPayment`. If it is refused and the key or nonce is proved unused, the result is `expired`.

**Cost.** `submitPayment` can return `expired`, after which the caller must stop repeating. It is not final, because the key stays usable, so the reproducer's loop was adapted to end at it.

**Test.** "the cancellation of an expired payment costs at most its maxFee" in `web/test/package.js`.

The adapted reproducer also checks the payer's balance.
