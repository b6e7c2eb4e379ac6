# PAY-42: `nalora status` believed one lagging gateway, and followed redirects and `HTTP_PROXY`

**Found by** independent tests of the clients at 48128eb.

**Cause.** It judged a shard by the first header of any age. It fetched the report with Go's default HTTP client, and took a missing report for a quorum.

**Fix.** After an old header it asks all gateways. The report and the faucet use a client without redirects or a proxy. Without a report, only a new block shows a quorum.

**Cost.** Up to 1 s more in a stall, and up to 2 s without a report.

**Test.** `TestStatusIgnoresLaggingGateway` and `TestStatusFollowsNoRedirect` in `internal/cli`.

The case that first showed it now has four gateways at a private address, because `genesis` refuses its three at `0.0.0.0`. So adapted, it fails at 48128eb and passes with the fix.
