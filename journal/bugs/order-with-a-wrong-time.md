# Nobody checked the time of a restart order

**Found by** an independent test with wrong clocks at 3628e0f, in two ways. Rank 2.

| The clock of the host that wrote the order | How it showed |
| --- | --- |
| An hour fast | The order, which named a stalled shard, was certified. After the next boundary that shard took the new blocks for abandoned ones, and certified nothing. |
| 2 minutes slow | Lost nodes that returned did not halt, and wallets that read from them did. Once their evidence halted the whole shard. |

**Cause.** The order had one host's time, and nodes took "older than the order" for "abandoned".

**Fix.**

- `propose-restart` takes the median of the members' clocks, and waits until a quorum has reported them.
- A validator does not consent to an order that is ahead of its clock, or before its block. No node stores one that is ahead, since it would outrank every correct order.
- Views decide where they can. A block at or above the order's view is never abandoned, and evidence from below a view that the tip has passed is resolved. A node that the order names as lost asks for the
  order's outcome whenever its tip is not current, whatever that block's time is.

**Rejected.** Removing block time from every rule. A shard that has resumed without its order also stays below the order's view, so each restart of another shard would need it to prove that again.

**Cost.** A validator whose clock is behind consents only once it reaches the order's time.

**Limit, by reading.** If the clocks of most of the stake are slow during the ceremony, or were ahead on the abandoned branch, abandoned blocks can still be newer than the order. A node that held them and was not named
as lost then halted only within its own epoch. [Version 5](../restart-counter.md) removes that limit, and the rejection above for slices.

**Tests.** `TestOrderWithAWrongTimeIsRefusedAndDelaysNoLaterOne` and `TestLostNodeHaltsAloneAlthoughItsBlocksAreNewerThanTheOrder` fail at d5cf291, the second only for a later epoch. `TestClockOffsetIsMeasuredThroughGateways` covers the median.
The finder's two scripts pass.

## A refused future order hid the corrected one

**Found by** an independent test of this fix at db135df. Rank 3.

**How it showed.** Half of the stake had clocks an hour ahead, and stored an order that the others refused. After the corrected ceremony, lost gateways learned both orders, and did not halt.

**Cause.** Only the newest order was considered. The same mistake was in two more places. If both orders named a closing block, the validators with the future one demanded its notice, and the shard stalled, as the simulator
showed, and then the same independent test on real processes (rank 2). By reading, they would also have installed a snapshot of an abandoned epoch.

**Fix.** A returning node asks about each order that would revert its tip. The notice is that of the order under which the closing block was finalized, and a signer refuses what any order that it has signed abandons.

**Tests.** `TestViewAboveAnOrderHaltsOnlyANodeOfAnotherBranch` now has an unused later order, and `TestRefusedFutureOrderDoesNotHideTheOneThatTookEffect` covers the stall. Both fail without the fix, and the finder's two scripts pass.

The same test then showed the stall in a shard that finalizes the closing block without any ceremony. An order that is ahead of the clock now needs no notice unless it has taken effect:
`TestUnusedFutureOrderOfAClosingBlockNeedsNoNotice`, and the finder's third script.
