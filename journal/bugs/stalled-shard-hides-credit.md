# A stalled shard confirmed an order before it had heard its own nodes

**Found by** an independent test of the ceremony's fixes. 48128eb has the fault too.

**How it showed.** Two shards were rolled back, and a paused gateway of shard 1 alone held a credit from shard 0. Shard 0's ceremony with `--stalled-shard 1` reverted the debit. Shard 1 later fetched the credit, so money was created.

**Cause.** The rolled-back members of shard 1 counted as witnesses, although their own survey still listed that gateway.

**Fix.** A validator that is not voting confirms another shard's order only if it lacks no certified block, and its survey lists nothing but what that order names as lost.

**Cost.** A shard that reports `blocks_missing` now also stops the ceremonies of other shards.

A node that is named as lost and returns later is [another bug](lost-node-returns-between-ceremonies.md).

**Test.** `TestCeremonyWaitsForTheAbsentNodesOfAStalledShard`.
