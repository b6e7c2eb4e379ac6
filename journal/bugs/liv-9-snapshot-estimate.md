# LIV-9: a node replayed blocks where a snapshot was smaller

**Found by** an independent test of paged state at 48128eb.

**Cause.** `EstimateSnapshotBytes` counted the leaves of the account tree, which has two per account.

**Fix.** It counts accounts. More snapshots then exposed two older faults:

- A node with one offer asked a second source, and if that one was not ahead, waited 750 ms to ask the first again. That refusal now confirms the offer.
- After an undeclared rollback, validators installed a gateway's snapshot of the other branch before they had exchanged tips. That reverted their blocks, and no node reported the fork.
  A snapshot whose time is not after the committed block's is now refused.

**Tests.** `TestSnapshotSizeEstimateIsClose`. `TestShardReachesItsTipSoonAfterAllNodesRestartWithDamagedBlocks` and `TestResolvedForkHaltsOnlyTheNodesOfTheAbandonedBranch` fail without the two further fixes.

**What remains.** The restart times on busy machines, and with a genesis of 2.4 million accounts, are CPU time for building the state ([the steps](../paged-state.md)). They are unchanged: `TestLongKnownIssueEmptyDiskWithLargeGenesis`.

**Second attempt, without a fix.** At 5404ee95, on three cores for all processes of `large-genesis.toml`, one of two runs violated `LIVENESS`, by 0.1 s. In the other, the empty validator took 1.8 s from its start to its epoch,
and 0.5 s more to pass its fence. Building 2.4 million accounts takes 1.7 to 2.0 s of one core. Turning the garbage collector off left 1.7 to 1.8 s. SHA-256 has 46% of the profile, and the kernel a quarter of the time.
A vote needs the state's root, and an empty disk has no other source for it than hashing every account, from the genesis or from a snapshot. So a faster build only raises the number of accounts at which 3 s are missed.

## The restart of a whole shard

All validators were killed for 1 s at 1,560 transfers/s, with 30,000 accounts. All processes shared three cores. The last run was after [the restart's fsyncs](chk-5-deadlines-beside-other-work.md) had been reduced.

| Validators | Resumed after |
| --- | --- |
| 7 | 0.8 s |
| 25 | 3.5 and 3.6 s; 2.4 s at 300 transfers/s |

In the sampled run of 25 the cores had no idle time for the first 2.4 s, and 3% afterwards. That is 0.4 core-seconds per validator, half of it before the node takes part in consensus.
So the miss comes from eight validators per core, and no rule was changed.
