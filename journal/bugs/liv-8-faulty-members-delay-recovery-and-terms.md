# LIV-8: faulty members delayed a recovery by 2 s, and got second terms

**Found by** reading ([near misses](../near-misses.md)).

## The recovery: fixed

A member that claimed to be active had 1 s for its nullify vote in each of the fence's two terms, and could use both. The terms now share that second, and the later one has at least a term timeout.
In `TestResponderThatDelaysItsVotesDelaysARecoveryOnlyOnce` the first block took 1.8 s before. The model has no clock, so it already covers a probe that finds the shard stopped sooner.

## Second terms: fixed

If the proposals of both honest leaders were 1 s late, eight silent leaders of 25 equal stakes got a second term each, and the gap was 5.7 s.

**Failed attempt.** The leader that completes a third got the reserve and a grace period even before its proposal had arrived. The gap fell to 2.8 s. But members cannot tell that case from one in which an earlier honest leader was
late once and this one is faulty. `TestOneMissedDeadlineDoesNotGiveFaultyLeadersASecondTerm` then measured 3.05 s. One late proposal is likelier than two, so the attempt was undone. Waiting at the tenth leader instead
gives 275 + 9 × 200 + 1,040 ms = 3.1 s (computed).

**Fix.** Such a committee has 12 leaders instead of ten, so the rotation lasts as long as the bound. No timer or rule of voting changed. At 25 ms the gap is 2.2 s after two late proposals, and 2.7 s after three:
`TestSeveralMissedDeadlinesDoNotGiveFaultyLeadersSecondTerms`. Four late proposals still lead to second terms. A 13th leader would not meet the bound either (3.1 s, measured).

**Cost.** Two more members send heartbeats, 240 messages a second in all, and hold standby subscriptions. `TestDeadLeadersCostNoMessagesOnceTheyAreSkipped` counted the heartbeats in its limit of 192 messages per block.
It now subtracts them, and has the limit 144, which is the former one less the former 48 heartbeats.

## Throttling: open

A leader that proposes at 60% of the possible rate beside a backlog stays: `TestKnownIssueLeaderThrottlesTheShard`. Members complain below a busy share of 55%, and they can measure only verification and execution.
A saturated member is therefore well below 100%, and a higher threshold would remove honest leaders. It delays transfers only while the load exceeds the throttled rate.

## Credits: open

Both shards have 25 equal stakes and round trips of 50 ms. Eight consecutive leaders of the destination hide credits, and eight members of the source relay nothing. Of 25 placements of the latter, ten delayed
a credit by 3.0 to 3.1 s after its debit with ten leaders, and four with 12: `TestKnownIssueFaultyMembersOfTwoShardsDelayACredit`. The others took at least 2.4 s.

The standby subscription's 500 ms add to eight faulty terms. If overdue credits made a block due at once, a faulty source member could take the grace period from an honest leader, so that was not done.
