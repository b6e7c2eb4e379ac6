# A stalled shard confirmed an order before it had heard its own nodes

**Found by** an independent test of the ceremony's fixes. 48128eb has the fault too.

**How it showed.** Two shards were rolled back, and a paused gateway of shard 1 alone held a credit from shard 0. Shard 0's ceremony with `--stalled-shard 1` reverted the debit. Shard 1 later fetched the credit, so money was created.

**Cause.** The rolled-back members of shard 1 counted as witnesses, although their own survey still listed that gateway.

**Fix.** A validator that is not voting confirms another shard's order only if it lacks no certified block, and its survey lists nothing but what that order names as lost.

**Cost.** A shard that reports `blocks_missing` now also stops the ceremonies of other shards.

**Left open.** A ceremony compares its own inbox with the other shard's outbox only by size. A node that was named as lost and returns between the two ceremonies can therefore still bring back such a credit.

**Test.** `TestCeremonyWaitsForTheAbsentNodesOfAStalledShard`.
