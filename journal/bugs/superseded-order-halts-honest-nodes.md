# A superseded restart order halted honest nodes with a false `fork`

**Found by** an independent test of 428298c, which caused it. Rank 2.

**How it showed.** A node returned with later blocks after the first order, so the operator wrote a second, as the guide says. Nodes with a tip between the two orders' blocks halted, although nothing was reverted.

**Cause.** A finalization above an order's view counted as proof that this order had taken effect. A later order's views are above it too.

**Fix.** Within the order's epoch a node halts only for real evidence: the responder proves its own block at the height of the requester's tip.

**Tests.** `TestViewAboveAnOrderHaltsOnlyANodeOfAnotherBranch`, which fails without the fix, and the finder's script. The script of [the returned node](returned-node-in-another-epoch.md) still passes.

`TestSecondOrderNamesTheClosingBlockAfterAnUnusedOne` covers two orders of which the second names the closing block.
