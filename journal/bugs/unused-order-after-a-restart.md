# A restarted destination forgot that an order was unused

**Found by** an independent test of the fix of [REC-6](rec-6-buffered-slice.md).

**How it showed.** The source had resumed without its order, and later stalled. Restarted validators of the destination refused its slices until it returned. If they held a third of the stake and none was a
leader, the destination certified nothing.

**Cause.** The revocation was only in memory, and a new one needed a quorum of the source.

**Fix.** A credited header that bypasses the order, and is newer than it, revokes the record. A start finds that header in the chain. A validator also accepts the revocation of a third of its own
shard, so either all members come to accept those slices or a quorum refuses them.

**Left open.** If the source stalls before any such header is credited, its undelivered transfers wait for it.

**Test.** `TestUnusedOrderDoesNotBlockARestartedDestinationWhileTheSourceIsStalled`.
