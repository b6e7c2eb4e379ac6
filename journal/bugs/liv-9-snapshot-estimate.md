# LIV-9: a node replayed blocks where a snapshot was smaller

**Found by** an independent test of paged state at 48128eb.

**Cause.** `EstimateSnapshotBytes` counted the leaves of the account tree, which has two per account.

**Fix.** It counts accounts. More snapshots then exposed two older faults:

- A node with one offer asked a second source, and if that one was not ahead, waited 750 ms to ask the first again. That refusal now confirms the offer.
- After an undeclared rollback, validators installed a gateway's snapshot of the other branch before they had exchanged tips. That reverted their blocks, and no node reported the fork.
  A snapshot whose time is not after the committed block's is now refused.

**Tests.** `TestSnapshotSizeEstimateIsClose`. `TestShardReachesItsTipSoonAfterAllNodesRestartWithDamagedBlocks` and `TestResolvedForkHaltsOnlyTheNodesOfTheAbandonedBranch` fail without the two further fixes.

**What remains.** The restart times on busy machines, and with a genesis of 2.4 million accounts, are CPU time for building the state ([the steps](../paged-state.md)). They are unchanged: `TestKnownIssueEmptyDiskWithLargeGenesis`.

**Second attempt, without a fix.** At 5404ee95, on three cores for all processes of `large-genesis.toml`, one of two runs violated `LIVENESS`, by 0.1 s. In the other, the empty validator took 1.8 s from its start to its epoch,
and 0.5 s more to pass its fence. Building 2.4 million accounts takes 1.7 to 2.0 s of one core. Turning the garbage collector off left 1.7 to 1.8 s. SHA-256 has 46% of the profile, and the kernel a quarter of the time.
A vote needs the state's root, and an empty disk has no other source for it than hashing every account, from the genesis or from a snapshot. So a faster build only raises the number of accounts at which 3 s are missed.
