# LIV-8: faulty members delayed a recovery by 2 s, and got second terms

**Found by** reading ([near misses](../near-misses.md)).

## The recovery: fixed

A member that claimed to be active had 1 s for its nullify vote in each of the fence's two terms, and could use both. The terms now share that second, and the later one has at least a term timeout.
In `TestResponderThatDelaysItsVotesDelaysARecoveryOnlyOnce` the first block took 1.8 s before. The model has no clock, so it already covers a probe that finds the shard stopped sooner.

## Second terms: open

If the proposals of both honest leaders are 1 s late, eight silent leaders of 25 equal stakes get a second term each, and the gap is 5.7 s: `TestKnownIssueFaultyLeadersGetSecondTerms`.

**Attempt.** The leader that completes a third got the reserve and a grace period even before its proposal had arrived. The gap fell to 2.8 s. But members cannot tell that case from one in which an earlier honest leader was
late once and this one is faulty. `TestOneMissedDeadlineDoesNotGiveFaultyLeadersASecondTerm` then measured 3.05 s. One late proposal is likelier than two, so the attempt was undone. Waiting at the tenth leader instead
gives 275 + 9 × 200 + 1,040 ms = 3.1 s (computed).

With [fewer leaders](liv-7-slow-member-beside-faulty-ones.md), a committee with the fleet's stakes has four faulty terms in a rotation instead of eight.

## Throttling and credits: open

No rule changed. A leader that keeps the slowest honest member 55% busy stays, if almost a third never complains. With 25 equal stakes at 50 ms, the relay's delay can still come on top of the budget. Neither has been reproduced.
