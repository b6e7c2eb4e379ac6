# PAY-22: under a future block time, a balance of any age was current

**Found by** an independent test of the journal's open points at 48128eb.

**How it showed.** After the validators' clocks had been an hour ahead, wallets took a cut-off gateway's balance for current, and did not notice a stopped shard.

**Cause.** The check of a header's age accepted every negative age, while block time advanced by 1 µs per block.

**Fix.** For a header that is more than 3 s ahead, heights replace times. The client asks all gateways for their height, and a balance is current only under a higher header. Waiting for one gateway's height to rise is not enough, since a dishonest one can replay old headers in order. A height is also stale 10 s after the client first accepted it, which covers feeds.
When real time reaches the block time, nothing in an old header tells it from a recent one. The gateway knows when it arrived, and refuses to serve a balance under it (`TestViewThatOnlyLooksCurrentIsWithheld`).
A dishonest gateway can still serve it for 13 s. That needs a quorum with wrong clocks too, and a wait for a new block does not exclude it, since that gateway can replay the next one.
Asking all gateways of the shard for their height before each balance was tried, and makes `TestKnownIssueFutureBlockLooksCurrentLater` pass. It was not kept: every wallet then connects to every gateway, in a wake-up that
is already bound by handshakes, a read takes one more round trip, and one frozen gateway adds 1.5 s to it. No header shows when that is needed, because a block of wrong clocks looks like any other once its time has come.

**Cost.** While block time is ahead, or the local clock is over 3 s slow, a read asks every gateway at most each 5 s and then waits for the next block, up to 1 s on an idle shard.

**Test.** `TestBalanceUnderAFutureBlockTimeIsCurrentOnlyIfTheShardAdvances` in `client`.
