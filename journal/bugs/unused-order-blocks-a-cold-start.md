# After an unused order that named it as stalled, a shard could not start without the order's shard

**Found by** an independent test of 428298c, which caused it. Rank 2.

**Cause.** That commit stopped trusting block time alone, and the order's revocation, which was then the only other proof, was kept in memory.

**Fix.** `restarts.log` stores it (`WR1`). It is used only for this rule: slices of the order's shard are still checked anew after a start.

**Tests.** `TestRevokedOrderDoesNotDelayAStalledShardAfterARestart`, which fails without the fix, and the finder's script.

**After a snapshot.** Reading, and then the simulator at d5cf291, showed that validators which had installed a snapshot still waited for the order's shard, however old the order was: they had no credited header. A later ceremony of their own shard,
which the registry records, now counts as a proof, and so do members with a third of the stake that have one. Both cases of `TestStalledShardOfAnOldOrderResumesFromSnapshotsWithoutThatOrdersShard` failed before.

**Left open.** If the shard has had no ceremony since, and over 2/3 of its stake has lost `data/`, it still needs the order's shard: `TestKnownIssueEmptiedShardWaitsForAnOrdersShard`. Storing the proof in `signer/`
was rejected, because it holds for one chain, and such a shard can take another from a lost node.

**A gap.** The same test then showed that a validator with a new `signer/` learns the order from its peers, but not the revocation. A recovered validator now asks for it until it has either proof:
`TestRecoveredValidatorAsksForTheRevocationOfAnOrderThatNamesItsShard`, and the finder's second script.
