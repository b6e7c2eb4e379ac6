# After an unused order that named it as stalled, a shard could not start without the order's shard

**Found by** an independent test of 428298c, which caused it. Rank 2.

**Cause.** That commit stopped trusting block time alone, and the order's revocation, which was then the only other proof, was kept in memory.

**Fix.** `restarts.log` stores it (`WR1`). It is used only for this rule: slices of the order's shard are still checked anew after a start.

**Tests.** `TestRevokedOrderDoesNotDelayAStalledShardAfterARestart`, which fails without the fix, and the finder's script.

**Limit, by reading.** A validator that has installed a snapshot and has not recovered since still waits for the order's shard.

**A gap.** The same test then showed that a validator with a new `signer/` learns the order from its peers, but not the revocation. A recovered validator now asks for it until it has either proof:
`TestRecoveredValidatorAsksForTheRevocationOfAnOrderThatNamesItsShard`, and the finder's second script.
