# Finding rare liveness faults from near misses

## Problem

At 7cbb405, 6 of 42,920 simulator seeds violated `LIVENESS`, and earlier commits had shown three more faults in fewer than 1 of 10,000 seeds each. Twelve shared cores run about 300 seeds a minute, so a plain sweep finds
one such seed in half an hour. A seed also stops failing after almost any change, since every message shifts the random draws. That a seed passes later therefore proves nothing.

## Method

A temporary build overlay printed each wait above 2.1 s without ending the run, so its traces were those of the real build. Variants of the plan made one suspected combination frequent. Each cause then got a test that fails without its fix.

| Variant | Seeds | Result |
| --- | --- | --- |
| A start while the delay rises to 100 ms | 600 with the plain check, then 400 per build | No violation, but many near misses |
| Both committees replaced during a partition | 400 with the plain check, then 150 per build | The same |
| Epochs of 1 s, and a fault every 0.2 to 1 s | 6,400 on five commits | The gateway's restart, the repeated recovery, and the 2.9 s below |
| Three more rounds of flipped bits | About 680, then 2,000 after a fix | The gateway's restart |
| Byzantine validators beside frequent faults | 3,000 | One wait of 2.1 s |

These variants count towards no sweep. Long seeds had been five of the six failures, but 784 more of them had none.

## Causes in the system

| Cause | Fix | Before | After |
| --- | --- | --- | --- |
| A restarted member knew no round trip, or an old one. Its first terms timed out until a timeout's ping and the confirmation had returned. | Each probe carries a ping. | 18 of 400 seeds with a wait of 2.1 s or more, the longest 2.6 s | 1 of 400, 2.1 s |
| With an overdue change, discovery asked a seed and a known member in turn. After a complete replacement every known member has left. | Each poll asks both. | 4 of 150 seeds with a credit of 1.8 s or more, the longest 2.5 s | None, and 1.7 s |
| After a restart at a notarized closing block, members recover again in the next epoch. A member that withheld its nullify vote cost 1 s in each. | That finding lasts until the prober has recovered. | 2.5 s with 4 members | The second block follows within 1 s in the test |
| A shard that lacked a notarized block stalled without saying why. | Members report `blocks_missing` after 1 s and a grace period. | | |

The first two rows were measured with both fixes in one build, each on its own variant. Asking both peers also when nothing is missing raised the idle messages from at most 616 to 704, and a test refused it.

Three of the earlier faults already had fixes: the penalty of a repaired member (3f97d67), the download in the bound (697aa6e), and the mirror's previous generation on a full disk (da794d1).
Seed 7200200 fails at 3f97d67 and passes at 697aa6e, which changes only the check, so it too waited for a download.

## A tenth leader

With eight faulty leaders of nine, one missed deadline of the honest one gave the eight a second term each. It also completed a failed rotation, which raised their timeouts by 250 ms.

| Option | Verdict |
| --- | --- |
| Return to the last established leader after each failed term | A faulty one gets a second term, which the budget lacks at 50 ms, and members must agree on who it was. Not built. |
| More time for an established leader | The first block's extension already spends what the budget leaves. Not built. |
| All members lead | Nine light members in a row can all be faulty. Not built. |
| One more leader, if the leaders then hold a third without any one of them | Chosen. Any nine in a row still include an honest one, and two of the ten are honest. |

With 25 simulated members and round trips of 25 ms, one late proposal left gaps of 3.5 s and over 4.9 s, depending on the honest leader's position. Both are now 2.0 s. The tenth leader's heartbeats raise the messages per block from 193 to 198.
It was not measured on separate machines. If both honest leaders miss their deadlines, the long wait remains. A committee with one dominant member gets no additional leader.

## Every copy destroyed

In seed 6002923 a block had two signers. One lost its disk, and a bit flipped in that record on the other, whose mirror was a link. In seed 20000613 a bit flipped in final block 1 on all three signers, and the fourth validator lost its disk
before a gateway had fetched the block. The simulator flips a bit on every node at once, and its logs are a few kilobytes, so this happens in about 1 of 40,000 seeds.

| Option | Verdict |
| --- | --- |
| Abandon the block | It is or may be final. |
| Correct one bit from the checksum, or splice copies that are damaged at different offsets | The first fits only this simulator's damage. The second would have saved 20000613, and needs a protocol for damaged copies. Not built. |
| Always copy the mirror | It would have kept the block in both, at the cost of the [second write](one-write-per-block.md). |
| Stop and report it | Chosen. The check accepts the stall only with independent evidence that nothing is left, and counts those runs. |

## Faults of the simulator

A node stops when it reads a damaged checkpoint. The wallet's read did not expect that (seed 8003557), and the clients assumed that a gateway never stops, so they lost their requests or panicked.

The check demanded a block within 3 s from an honest shard whose round trips had grown by 200 ms, where the promise gives a formula of over 8 s. One start took 2.9 s: 1.3 s for silent witnesses, two terms, two timeouts and a dead leader.
The bound there was raised to 4 s. No seed had failed it since the probes' pings, so [the review](replaced-tests.md#later-commits) restored the 3 s.

## Sweeps

| Commits | Plain seeds | Failed |
| --- | --- | --- |
| Thirteen from 8abca4c to 7cb66c2, on one machine | 13,200, and 880 long ones | 8003557, the simulator's own fault |
| 103b9f9, on 23 machines | 33,178 | 20000613, with every copy destroyed |
| e8a21bb | 5,000 | None |
| 3628e0f | 20,000 | One violated `LIVENESS`. [That bug](bugs/snapshot-skips-the-restart-marker.md) is fixed. |
| e0e732a | 9,724 | None |
| 9e8474d | 8,455 | Three, each by [a check that exceeded its promise](slow-members.md#the-members-own-input) |

The goal of 100,000 seeds has not been run on any of these commits.

One of the 23 machines had not exited 30 s after its interrupt. All its 1,100 candidate seeds end, but a long one took 87 s on a busy machine.

## Not fixed

- Faulty members that probe in turn reset the back-off. If honest proposals are 200 ms late and so need it, a gap of 2.2 s becomes 59 s. Each limit on resets that we considered keeps raised timeouts after a real return, and breaks the 3 s within the promise.
- By reading the code: a faulty member that claims to be active can delay each of the fence's two terms by just under 1 s, if the honest active members hold less than a third. With eight faulty leaders after that, the wait would exceed 3 s.
  No behavior of the simulator does this. A shorter timeout makes more probes find the shard stopped, which narrows what recovery tolerates, so it needs the model first.

## Durations and predicates

`go/types` counts 28 constants of type `time.Duration` in consensus (13), replica (6), relay (5) and sync (4), against 63 at 1753165 and 31 before this work. The shared retry package has 4 more.
Four were replaced by an existing interval of the same meaning. Five predicates that changed state or sent were split or renamed, which left the traces of seeds 1 to 20 unchanged.
