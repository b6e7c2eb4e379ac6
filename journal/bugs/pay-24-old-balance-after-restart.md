# PAY-24: after a shard's restart, gateways served an older balance as current

**Found by** an independent check of recorded client histories at 48128eb.

**How it showed.** All nodes were killed just after a payment had settled, and half of the validators returned. For up to 10 s, a new client's balance lacked the payment and was not stale.

**Cause.** A finalization is served before it is durable. The restarted nodes agreed on the block before it, whose time was still recent.

**Fix.** A gateway serves no balance under a block from before its own start until that block is 10 s old, and so stale for every client. A later block extends all that was ever final. An fsync before each receipt would slow every transfer, and not cover a lost disk.

**Cost.** After its start, a gateway's first balance waits for the next block, up to 1 s on an idle shard. If all gateways restart in a stall, there is no balance for up to 10 s.

**Test.** `TestBalanceAfterShardRestartHasSettledPayment` in `internal/cli`, and `TestViewThatOnlyLooksCurrentIsWithheld`.
