# After a stall, one frozen gateway delayed every feed by up to 32 s

**Found by** an independent test of the clients. 48128eb has it too.

**Cause.** The timeout for a stream's first message doubled after each round in which all gateways failed, which is meant for slow links. In a stall every gateway fails with a stale proof.

**Fix.** A round with a stale proof resets that timeout.

**Test.** `TestStallDoesNotLengthenTheWaitOfAFeedForAFrozenGateway`, which measured 22.9 s before.
