# Review of the restart counter

It covers [the counter](restart-counter.md), the restore after a ceremony, and the gateway's drain.

| Finding | Test | Result |
| --- | --- | --- |
| Two shards are rolled back past a ceremony of the second, whose counter is above the first shard's next order. Its lost node's views then looked like those after a later ceremony. A third shard credited 91 of its abandoned transfers, and the order's shard 74. | `TestLostNodeWithViewsAboveTheOrderCreatesNoMoney` | Fixed: a view above the order's counts only once one has been credited. The first credit after a stalled shard's ceremony waits for the revocation. |
| With correct clocks, a forgotten order and the next one had the same counter, and a returning gateway halted the whole shard. This is not limited to one shard: every ceremony of any shard added 17 minutes, so 16 of them ended 4 hours ahead of the clock. | `TestOrderExceedsAForgottenOneAfterFiveMinutes` | The step is 131 s instead. With a clock that is behind, it covers lost blocks of 65,536 terms instead of about a million. |
| Every shard has forgotten an order that is still ahead of the clock. A lost node's state has executed it, so the lower new order counts as executed, and the stalled shard continues with reverted credits. Version 4 refused an order ahead of the clock. | `TestKnownIssueForgottenOrderAheadOfTheClock` | Open. The guide now asks for `--above-counter`. A fix needs a stored record of each inbox proof, because a higher executed counter does not imply one. |
| After a shard had adopted the view of a replayed order of version 3, it no longer revoked that order. A shard that lagged would have refused its epoch change for good. | `TestOrderThatWasUsedBeforeVersion4IsRevoked` | Fixed. |
| A restore whose archive ends in an epoch before the ceremony did not say that a repetition helps. | None | The message says so. |

Rejected for the first finding: other shards refuse an order below a stalled shard's highest counter. Of orders that were written at the same time, all but the highest would then need new approvals.

`TestVersion4NetworkUpgradesBetweenCeremonies` found nothing. With real processes and three shards, it holds two ceremonies under fc9d777, one naming the other shard as stalled, upgrades, holds two more, and audits.

By reading only, nothing was found in the adoption of a view under deferred execution, in replaced union keys, in `liveInbox` and in the drain.

## The open finding

It has since been [fixed](forgotten-orders.md).

A second reading found no small fix. The finding needs no wrong clock: an order within 131 s of another one is ahead of the clock by its step.
The table shows the blocks that the stalled shard added to reverted credits, in one seed.

| The forgotten order | fc9d777 | 18f2bebe |
| --- | --- | --- |
| Is the first, with correct clocks | 0 | 0 |
| Follows another after 13 s, with correct clocks | 0 | 164 |
| Is from a time when all clocks were an hour ahead | 0 | 11 |

With `--above-counter`, both known issues' scenarios add none. These options were judged by reading, and none was built:

| Option | Why it does not suffice |
| --- | --- |
| No consent while the counter is ahead of the clock | A stored future order supersedes lower ones, so it blocks every later ceremony again. An exception for one step above a stored order lets the second row through. |
| The same, and validators neither store nor send their own order until then | A future order that has taken effect still blocks, and the third row stays. Each ceremony of a series waits up to 131 s. |
| The counter is the clock whenever that exceeds the highest known counter | It fixes only the second row, and gives up the distance of 65,536 terms that `IsRestartBetween` needs. |
| A stored record of each inbox proof | It should fix all rows. But `serveRevocation` also takes a higher counter for the order's execution, `IsAbandoned` accepts the source's own forgotten views, and a returning node still halts its shard. |

The cause is that a higher view is taken for a later branch. A complete fix probably needs orders that name their predecessor's hash, and a model in which every shard can forget one.

## Changed checks

| Change | Verdict |
| --- | --- |
| An order from a wrong clock takes effect | Weaker: the refusal also prevented the open finding. The new test itself checks more. |
| Amended orders get a new counter | As strict. An equal counter is refused, which has its own test. |
| The rewritten tests of `crosscheck` | As strict, except that a bypassed order now hides a fork until a block has executed it. |
| Two deleted tests | Their rules no longer exist. |
| The upgrade test subtracts at most 1 s of starvation | Stricter. |
