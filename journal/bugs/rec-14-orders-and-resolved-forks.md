# REC-14: nothing recorded which orders had been used

**Found by** a model-written review of the recovery code. An independent test of recovery at 48128eb found the last two symptoms.

**How it showed.**

- Two orders of one millisecond got conflicting votes from honest validators.
- A second order within 66 s did not resolve a fork.
- A node of the other branch that returned before the first new block halted the validators again.
- A node that returned with an abandoned later epoch halted the whole shard.
- A node that had halted alone halted every validator that synced from an empty disk.

**Cause.** A node inferred a ceremony only from a jump of the view in its own tip's epoch.

**Fix.** Every node stores its shard's orders and passes them on. A signer refuses a second block for one view. Evidence with a block from before an order halts only the holder of that block, and a halted node
that has the order stops sending it. Validators ignore the consensus messages of a node that was named as lost until it shows a block of their branch.

**Cost.** The rule for evidence uses block time.

**Left open.** A node whose abandoned tip is in an earlier epoch reports `behind`, and not `fork`.

**Tests.** `TestValidatorsRefuseASecondOrderOfTheSameMillisecond`, `TestSecondOrderWithinAMinuteResolvesAFork`, `TestNodeThatReturnsWithAnAbandonedEpochDoesNotStopTheShard` and
`TestResolvedForkDoesNotHaltAValidatorThatSyncsFromAnEmptyDisk`. The rule for lost nodes comes from reading: no simulated run has failed without it, and only
`TestLostNodeIsIgnoredInLaterEpochsUntilItShowsTheNewBranch` covers it.

## Three more cases, found by reading

| Fault | Fix | Test |
| --- | --- | --- |
| A node that returned before the new branch had closed the epoch spread the abandoned epoch change to every directory. | A directory ignores a change that a recorded order reverts, unless its own chain has accepted it or a newer one follows. | `TestReturningNodeSpreadsNoAbandonedEpochChange` |
| An order that never took effect hid every earlier fork. | A node revokes its shard's order once it has a newer block that bypasses it. A halted node keeps sending its evidence, with the order. | `TestOrderHidesAnEarlierForkOnlyUntilTheShardHasBypassedIt`, `TestHaltedNodeSendsItsEvidenceWithTheOrder` |
| A node that installed a snapshot of another branch never reported the fork. | It shows its previous tip to its peers. | `TestSnapshotOfAnotherBranchRevealsTheFork` |
