# The lookup of an unused key waited 30 s for a frozen gateway

- **Found by** an independent test of payouts at df4fcc2.
- **Cause:** a gateway's claim that it has no receipt proves nothing, so the lookup waited for all of them.
- **Fix:** after 1.5 s, a lookup by key or nonce also reads the account at a new block, and ends if that proves it unused. The commands, the proxy and the npm package share this code.
- **Cost:** such a lookup can download the account's keys. One by ID still waits, because no proof shows that an ID is absent (`TestKnownIssueUnknownIDWaitsForFrozenGateway`).
- **Test:** `TestLookupOfUnusedKeyOrNonceDoesNotWaitForFrozenGateway`.
