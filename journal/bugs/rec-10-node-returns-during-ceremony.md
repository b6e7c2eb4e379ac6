# REC-10: a node that returned just after the ceremony's quorum stalled the shard

**Found by** an independent test of recovery at 48128eb.

**How it showed.** A gateway with later blocks returned between the order's notarization and the first new block. The validators committed its blocks, and could then never extend the order's block.

**Cause.** Only consensus messages were checked for abandoned views, and only by a process with `--restart-order`. Block sync went around the check.

**Fix.** The chain refuses a finalization, run or snapshot of an abandoned view. A validator knows those views from its own signature of the order, or from the order's notarization.

**Cost.** Blocks that arrive after a validator has signed are refused, even if the order never gets its quorum. A restart without the order accepts them.

**Test.** `TestNodeThatReturnsJustAfterTheCeremonysQuorumHaltsAlone`. The reproducer was adapted to name the paused gateway as lost.
