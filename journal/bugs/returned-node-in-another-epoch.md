# A lost node that returned in another epoch kept its abandoned blocks

**Found by** an independent test of recovery at df4fcc2, in three ways.

| How it showed | The node's epoch |
| --- | --- |
| Three lost validators and a gateway became ready on the abandoned branch, and new wallets halted at two histories. | Later than the shard's |
| An empty gateway synced the abandoned blocks from a lost validator, and never caught up. | Earlier |
| A lost gateway installed a snapshot on top of its reverted blocks, and could never prove its history. | Earlier |

**Cause.** Headers were compared only within the node's own epoch. The node was passed the order, and did not act on it.

**Fix.** A node whose tip an order would revert asks for a finalization of the order's epoch. One above the order's view proves that the order took effect, and the node halts with `fork`, so it serves nothing.
Peers send a lost node the order that names it. The registry records the height of the order's block, so a node with a higher tip refuses that snapshot even before it has the order.

**Cost.** None in a shard without an order.

**Limits.** A lost node serves its blocks until it reaches a node of the new branch. One whose block time is ahead of the order needed [a second fix](order-with-a-wrong-time.md).

**Test.** `TestNodeThatReturnsInAnotherEpochThanItsShardHalts` and `TestSnapshotOfTheNewBranchDoesNotHideAbandonedBlocks`. The finder's three scripts pass.
