# PAY-40: `Pay` gave up after 30 s if the gateways were silent

**Found by** an independent test of the clients at 48128eb.

**How it showed.** With all gateways paused for 40 s, a new client's payment ended as `refused` after 30 s.

**Cause.** The reads before a signing were repeated only after a failed connection, not after a query's timeout.

**Fix.** `IsOutage` covers both, for `Pay`, the proxy's check of a key and the commands that send an operation. `wallet send` still reports an outage of its first read at once.

**Cost.** None.

**Test.** `TestPaymentOutlastsSilentGatewaysBeforeItsFirstSigning` in `client`.
