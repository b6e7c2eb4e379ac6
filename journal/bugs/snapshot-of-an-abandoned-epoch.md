# Nodes installed a snapshot of an abandoned later epoch

**Found by** reading [the rule for gateways](returning-node-stalls-the-new-branch.md), and shown in the simulator at 3628e0f.

**How it showed.** A lost node returned between the order's notarization and the first new block, with blocks of a later epoch. The suspicion was that a gateway would install its snapshot. The test showed that the signers of the order did too.

**Cause.** The rules that refuse abandoned blocks compared only views of the order's epoch, and a snapshot skips those.

**Fix.** Every later epoch of the new branch begins with the order's view, so a lower view of a later epoch is treated like a skipped one. A signer refuses it, and a gateway first asks whether its sources have bypassed the order.
After the first new block, the registry's view decides for a validator.

**Cost.** One round trip for a gateway whose shard has resumed without its order.

**Test.** `TestNodeInstallsNoSnapshotOfAnAbandonedEpochBeforeTheFirstNewBlock`, whose two cases fail at 3628e0f.
