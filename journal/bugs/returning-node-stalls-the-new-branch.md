# A node that returned just after a ceremony stalled the shard for good

**Found by** the simulator's new profile `reversion`, in 9 of its first 200 seeds.

| Seeds | Cause | Fix |
| --- | --- | --- |
| 1291, 2411, 2539, 2667 | A gateway showed a certificate of an abandoned later epoch as a witness. It verified on the new branch, and every signer took its own log for an old copy. | A validator that has signed or passed the order ignores such a header. |
| 971 | A member that was named as lost sent messages of that epoch early, and they were applied at the boundary. | Its messages are dropped from the signature on, and the early ones are discarded. |
| 27 | A signer that crashed before the first block fetched the abandoned ones, because only its process remembered the signature. | The vote log decides. |
| 27, 1067, 2683, 2779 | After [the check for copies](rec-12-undeclared-rollback.md), copied logs kept waiting for a witness that the order named as lost. | The signature of an order ends that wait. |

**Tests.** `TestReversionSeeds`. Since [later epochs begin above the abandoned views](returned-signer-stalls-the-new-branch.md), none of 400 seeds needs the first rule.
So the mutation "abandoned epoch witnessed" must fail `TestWitnessOfAnAbandonedEpochIsIgnored`.

## A gateway fetched the abandoned blocks

**Found by** reading, and then shown in the simulator. A lost validator returned between the order's notarization and the first new block. A gateway fetched its blocks, served them, and then halted with `fork`.

**Cause.** Only validators refused the views that an order skips. A gateway cannot tell whether the order is certified.

**Fix.** The survey carries the order to every tier. A node outside the committee commits a block of a skipped view only once a third of the stake, or an upstream, holds a finalization of one.

**Rejected.** Refusing those views outright: validators may need the blocks of a second-tier gateway through the first tier, and a shard can resume without its order.

**Cost.** One round trip and one repeated download when a shard resumes without its order.

Later epochs needed [a second fix](snapshot-of-an-abandoned-epoch.md).

**Tests.** `TestGatewayFetchesNoAbandonedBlockBeforeTheFirstNewOne` and `TestGatewayFollowsAShardThatResumesWithoutItsOrder`.
