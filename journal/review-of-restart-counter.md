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

## Changed checks

| Change | Verdict |
| --- | --- |
| An order from a wrong clock takes effect | Weaker: the refusal also prevented the open finding. The new test itself checks more. |
| Amended orders get a new counter | As strict. An equal counter is refused, which has its own test. |
| The rewritten tests of `crosscheck` | As strict, except that a bypassed order now hides a fork until a block has executed it. |
| Two deleted tests | Their rules no longer exist. |
| The upgrade test subtracts at most 1 s of starvation | Stricter. |
