# A lost node that returned between two ceremonies created money

**Found by** reading the fix of [a stalled shard's confirmation](stalled-shard-hides-credit.md), and then shown on real processes at e29bc12.

**How it showed.** Two shards were rolled back. The first one's order named the second as stalled and its gateway as lost, and reverted a debit whose credit only that gateway held. The gateway returned, and the second
shard continued with the credit. A third shard credited a transfer that spent it, so 1,000,000 existed twice.

**Cause.** The ceremony compared an inbox with an outbox by size, and the outbox had grown again. Two more paths needed no second ceremony: the validators export the transfers of every block that they fetch,
and a returning validator can bring the complete vote logs back to a third.

**Fix.**

- A ceremony compares both directions by Merkle root, with a proof from the other shard, and checks that no deleted entry is uncredited.
- A shard that an order names as stalled requires the same proof before it extends a block from before that order.
- Other shards refuse its slices from before the order until a quorum of it reports a newer block.

**Rejected.** Ignoring the lost node in its own shard: an order that never takes effect would then keep a needed validator out.

**Cost.** Undelivered transfers of the stalled shard wait until it continues, and its first block needs one validator of the restarted shard. After such a return its operators must restore their snapshots again.

**Left open.** A third shard that credits the returned blocks before it has recorded the order, while the stalled shard has already confirmed it. That needs the node to return during the first ceremony.

**Tests.** `TestLostNodeThatReturnsBetweenTwoCeremoniesCreatesNoMoney`, `TestBothShardsContinueIfTheLostNodeReturnsAfterBothCeremonies` and `TestRemoteRecordMustNotRestOnALaterOrAnotherBlock`.
