# PAY-41: under a slow clock, a restarted wallet's first call failed

**Found by** an independent test of the clients at 48128eb.

**How it showed.** `pay`, `lookUpKey` and `cancelKey` failed with `invalid_token`.

**Cause.** The first token is signed before any response has shown the clock's offset, and only `GetBalance` tried again.

**Fix.** The key index, the lookups and the feed share that retry.

**Cost.** None.

**Test.** "the first call of a wallet whose clock is 2 days behind can need the history" in `web/test/package.js`.
