# SEC-24: a replayed handshake ticket, and waits for credits without an account

**Found by** a [review](../share-review.md) and the [flood measurements](../handshake-overload.md), as suspicions. Both were shown by tests, and not on separate processes.

**The ticket** never changed, so an eavesdropper could use up its owner's allowance of handshakes. It now signs a nonce, and a node remembers the last 4,096 that it has admitted. A repeated one gets the allowance of unknown peers.
After a restart of the acceptor, each overheard ticket works once more. Test: `TestReplayedTicketDoesNotUseUpTheAllowanceOfItsOwner`.

**`/v1/credits`** held 16,000 requests of a stranger. While the shard makes blocks, each is now charged like a `WatchCredits` stream, so about 2,000 fit, shared between addresses. In a stall the old limit applies,
because real phones need it. Test: `TestRunningShardBoundsTheRequestsThatWaitForCredits`.
