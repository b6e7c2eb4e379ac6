# `formatAmount` with a string for `decimals` ended the module of every wallet

**Found by** an independent test of the npm package at 48128eb.

**How it showed.** It returned `undefined`, and every later call failed with "Go program has already exited".

**Cause.** The wrapper passed the currency on unchecked, and `js.Value.Int` panics for a string.

**Fix.** The wrapper checks `code` and `decimals`. `hashKey`, the other synchronous function, checks its key.

**Cost.** None.

**Test.** "the tariff names the fee and the currency" in `web/test/package.js`.

**The same effect** had a callback that threw an object without a prototype, because `String` throws for it. `jsbridge.Await` now recovers from that ("a callback that throws" in the same file).
