# PAY-26: after two upgrades, a key that had paid was finally `not_executed`

**Found by** an independent test of the clients at 48128eb.

**How it showed.** Host A had bound a key to a nonce and failed. Host B paid the key under another nonce. Upgrading A first made the key `not_executed`.

**Cause.** `wallet upgrade` imported every binding, and the first import of a key is permanent.

**Fix.** It first compares the directory with the account's debits. If an unused key has not paid under its nonce while an equal payment has executed under a nonce that the directory does not know, it refuses, and says to upgrade the other directory first. Skipping that key instead would let it pay again if no other directory has it. The reproducer was adapted to follow the refusal.

**Cost.** The upgrade reads the account's stored history once. It cannot see payments that every gateway has deleted, so after a retention it refuses each key that would become `not_executed`, until that key is cancelled.

**Test.** `TestKeyIsAmbiguousIfAnEqualPaymentHasExecutedUnderAnotherNonce` in the proxy.

The case that first showed it now follows the refusal: it upgrades the other directory, and then repeats the first. So adapted, it fails at 48128eb and passes with the fix.
