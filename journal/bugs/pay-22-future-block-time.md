# PAY-22: under a future block time, a balance of any age was current

**Found by** an independent test of the journal's open points at 48128eb.

**How it showed.** After the validators' clocks had been an hour ahead, wallets took a cut-off gateway's balance for current, and did not notice a stopped shard.

**Cause.** The check of a header's age accepted every negative age, while block time advanced by 1 µs per block.

**Fix.** For a header that is more than 3 s ahead, heights replace times. The client asks all gateways for their height, and a balance is current only under a higher header. Waiting for one gateway's height to rise is not enough, since a dishonest one can replay old headers in order. A height is also stale 10 s after the client first accepted it, which covers feeds.
When real time reaches the block time, nothing in an old header tells it from a recent one. The gateway knows when it arrived, and refuses to serve a balance under it (`TestViewThatOnlyLooksCurrentIsWithheld`).
A dishonest gateway can still serve it for 13 s. That needs a quorum with wrong clocks too, and a wait for a new block does not exclude it, since that gateway can replay the next one.
No header shows when that happens, because a block of wrong clocks looks like any other once its time has come. So every read needs a second source. Three forms were tried.

| Form | Result |
| --- | --- |
| Ask all gateways for their height before each balance | It works, but every wallet connects to every gateway, and a read takes one more round trip. Not kept. |
| Read from a second operator after the first read | A wake-up took three round trips, and a fast clock got no balance with epochs of seconds. Not kept. |
| Read from a second operator concurrently, and verify that view only if it is higher or conflicts | Kept. No round trip is added. |

`TestSlowWitnessesCauseNoFurtherRequests` now expects that one further request. What remains needs a second fault beside the clocks and the gateway: the second gateway is dishonest too, lags as far, or needs over 1.5 s
(`TestKnownIssueFutureBlockLooksCurrentLater`, where all gateways replay). A client that hears only the past has nothing to compare it with.

**Cost.** While block time is ahead, or the local clock is over 3 s slow, a read asks every gateway at most each 5 s and then waits for the next block, up to 1 s on an idle shard.
At most every 5 s, any read costs a second request and its connection, discloses the account to a second gateway, and waits 1.5 s if that gateway is frozen.

**Test.** `TestBalanceUnderAFutureBlockTimeIsCurrentOnlyIfTheShardAdvances` and `TestOneGatewayCannotReplayAFutureBlockWhenItsTimeComes` in `client`.

**A frozen second operator.** An independent test of the fix found that the timeout of the second read left that gateway healthy, so the next request could wait for it again. The timeout now counts as its failure
(`TestBalanceAndTariffWaitForFrozenGatewayOnlyOnce`).
