# A restart counter instead of clocks

**Problem.** A restart order's view was its time, and 16 comparisons took "older than the order" for "abandoned". Two gave wrong results under wrong clocks, and a certified order with a future time blocked every later ceremony
until then. A review expected a counter in each destination's channel to replace much of the 2,100 lines about orders.

## First step: views

Since version 4 every epoch after a ceremony begins with the order's view. The two wrong results came from rules that still asked the clock, and they now refuse a later epoch below that view whatever its time.
Commit d51b1a59 has a first model of a counter, without epochs: 3,303 states.

## What was built

The time did two jobs: it ordered the orders, and it told whether a state follows one. A counter does the first. For the second, every shard executes every order as a notice, and its registry keeps each shard's highest counter.

| Question | Before | Now |
| --- | --- | --- |
| Is another shard's cursor current? | Its block is newer than the order | That shard has executed the order |
| Has the shard bypassed its order? | A newer block, and a read of the epoch's last header | It has executed the order below the order's view |
| May a stalled shard continue without a proof of its inbox? | Its block is newer, and one of five further signs | It has executed the order, which needed the proof |
| Is a fork resolved, an epoch change abandoned, a lost node back? | Times | Views |
| Is a revocation known after a restart? | Derived from a credited header's time | Stored |

That fixed the future order and `EmptiedShardWaitsForAnOrdersShard`. **It made the code longer:** 372 lines were added and 224 removed, without tests. The clocks accounted for about a tenth of the 2,100. The rest is about stalled shards, bypasses, returning nodes and forks.

| Decision | Why |
| --- | --- |
| The counters are in the registry, not in `Channel` | Wallets hash that leaf, and none decodes the registry. Snapshots carry both. |
| The order's encoding is unchanged | A released order's time is a valid counter, so stored orders and their views need no conversion. |
| A new counter is at least the clock | A network of one shard has no witness of an order that a second rollback has erased. A plain count would repeat its views. |
| A step is 2^20 terms | It must exceed the views of lost blocks. In clock units it is 17 minutes, so a shard that holds three ceremonies within that time, has no other shard, and forgets the second can repeat a counter. |
| The notice holds the whole order | Its validity is then objective, and the pool of notices replaces a leader that omits it. With only a hash, members that lack the order would reject the block. |
| A bypassing shard adopts the view in its next epoch | Without the clock, another shard's directory refuses epoch changes below the view until a revocation. After a turnover it could have asked nobody. |

A wrong guess: an order whose keys the union has replaced can never execute, so it first counted as executed. A validator that replays from the genesis also has other keys, and revoked an order that had taken effect. Reading found
that, and now only a recovered validator draws the conclusion.

The new model searches three rollbacks and three orders with any counters: 1,380,741 states without a violation, and one without each of its seven rules. Unlike the first model it needs the check that counters rise.
The simulator passed 1,000 fresh seeds of rollbacks, and after the last change 600 more, whose orders come from clocks that are up to a year wrong.
An order must still not be used after a further rollback. Validators refuse that only if they or another shard remember its bypass.

## Rejected: the channel refuses the slices

Commit 78f2520b lets execution refuse every slice below the executed counter, unless the slice's own block has executed the order. It drops the revocations and the wait for a quorum's orders, which would save about 230 lines.

| Result | Cause, by reading |
| --- | --- |
| 11 of 200 simulator seeds credit a reverted transfer. The built design passes all 200. | A shard that is named as stalled confirms an order without executing it, and a block can credit a slice before it executes the order. So the record in the signer directories, its exchange and the refusal by vote must stay. |
| In `TestLostNodeThatReturnsBetweenTwoCeremoniesCreatesNoMoney`, a shard credits a stalled shard's abandoned blocks | Those are of a third channel, whose own counter has not changed. |
| With epochs of 2 s, credits stop for good after an unused order | A source can close its epoch before it executes the order. That closing header is below the counter and is needed, and it looks exactly like an abandoned one. Only the revocation tells them apart. |
| The procedure for a fork cannot credit the abandoned branch's slices again | They are below the counter too. |

Of 67 scenario tests, those four fail. The revocations could go only if no shard could resume without an order that another has seen. Validators would have to sign first and compare the cursors afterwards, and a conflict would then need
a second order that undoes the first. That was not built.
