# LIV-4: A sleeping wallet got no balance while one of its shard's three gateways was down

**Found by** an independent test of the clients at 48128eb.

**Cause.** Witnesses had to confirm the end of every page, and a gateway of another shard knows only the newest four epochs.

**Fix.** If a page before the last is not confirmed within 3 s, the client verifies the remaining pages and has only the last confirmed. That is no weaker: the last closing header commits to
every document, and gateways that could confirm a false last page could have confirmed each page before it. A dissenting witness proves its history from the checkpoint on, with a timeout for
each page, so a source gains nothing by forking late in a long chain. Evidence now requires two pages that start at one document, since a page can start at a document that is not trusted.
The six gateways of other shards are drawn from distinct operators first, because six of one operator were one witness.

Keeping old closing hashes at every gateway was rejected: a new gateway, and every gateway of an existing network, would lack them.

**Cost.** With a witness down, a wake-up that crosses a page takes 3 s more, and saves no checkpoint before its end.

**Tests.** `TestWalletWakesPastOldPagesWhileAGatewayIsSilent` replaces the expected failure. `TestForkInAnyPageIsRefutedAfterEarlierPagesWereSkipped` has a fork in the first and in the last page.
The reproducer fails at 48128eb and passes now.
