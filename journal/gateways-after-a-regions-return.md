# Gateways after a region's return

## Problem

In [`national-faults.toml` on separate machines](national-peak-of-version-5.md) (101d8d71), all 25 validators and 4 gateways of a shard with 12.5 million accounts were down for 30 s. The shard certified again after 2.9 s,
and every gateway caught up. Three of them then committed only 12 to 32 blocks in about 20 s, while the shard finalized 530 to 770. They trailed by 14 to 27 s on half idle machines, and 38,423 transfers had no result.

## Cause

That run has no profile, so the cause comes from one machine. Two things combine:

1. **A restarted gateway reads account pages on its event loop.** It [reads them all in the opening](restart-of-a-large-shard.md) only if its shard was busy, and the profiled gateways, at 15,000 and 24,000 transfers/s,
   had not. Each admission and balance read then loads a page: at least 50% of the loop's CPU time in one profile was in such loads. The loop was busy throughout while the process used one or two of its four cores.
2. **Clients' work had priority over following.** It reached the loop as callbacks. An iteration ran all waiting callbacks, which took up to 2 s, and then a single message if another callback waited. The feed shared
   that message with the health reports of every member. The verified blocks and the next step of the preload, which would have ended the page reads, also waited for an iteration each.

That commit's `TestBacklogOfRequestsDoesNotStarveTheFeed` models the second with 25 members, 100 clients and requests of 10 ms. As callbacks, they let 1 of 1,000 blocks through in 21 s.

## Options

| Option | Verdict |
| --- | --- |
| Messages get as much time as the preceding callbacks took | Built, and not measured on real nodes. With callbacks of 50 ms on a simulated clock, the feed's lag fell from 19.9 s to 50 ms. But iterations stay as long, so the preload and the blocks still wait. It also needs a switch, since a validator's votes wait for callbacks. |
| A gateway always reads all pages in the opening | Not built. It would add about a second to a restart that has 0.1 s to spare, and it does not help a state that exceeds the memory. |
| **A queue of its own for clients' requests** | Built as b10c3216, and [withdrawn](#why-the-queue-was-withdrawn). In each iteration it gets as much time as the callbacks took, and at least 1 ms. Waiting messages then get as much as the requests took. A validator never uses the queue. |

## Measurements

`scenarios/targets/region-return.toml`, on 16 cores of a shared machine: 4 validators, 2 gateways, 12.5 million accounts, 24,000 transfers/s and 6,000 reads/s, and 30 s down. The old build is af3ee5b4, and the table is in the order of
the runs. A tip's age is sampled once a second, from the first new block on.

| Build | Highest age of each gateway's tip, s | Samples over 1 s | Transfers not settled 38 s after the return | `LIVENESS` violations |
| --- | --- | --- | --- | --- |
| Old | 1.3; 6.5 | 32 | 813,488 | 197,236 |
| New | 0.7; 1.6 | 3 | 1 | 1 |
| New | 1.0; 1.3 | 4 | 196,034 | 14 |
| Old | 1.8; 4.1 | 36 | 924,921 | 180,023 |
| New | 1.3; 1.7 | 6 | 303,174 | 187,242 |
| Old | 1.1; 7.8 | 31 | 593,408 | 57,420 |

**Every run missed the drain limit of 30 s.** The gateways and five load processes share eight cores there, and the load processes could not run for 30 to 68 s each. So the unsettled transfers, some of which were never
sent, measure the load too. The lag of 14 to 27 s was not reached.

In the third pair **the new build had more violations**. Another job ran on the other cores, and one load process could not run for 68 s in all. That run's rate already fell from second 14 on, before the fault,
and its first transfer without a result was scheduled at 16 s. The load then sent too few, while at most 3,400 waited at the five-second samples, so the gateways kept up. Why the load fell behind was not isolated.

With 20,000 transfers/s, half the share of phones, 25 s down and `--pin=false`, the old build had no such lag, and **the new one drained more slowly**: 18.9 s against 14.3 s, with highest ages of 0.9 and 1.1 s. That is one
run each, in which a load process could not run for 16 and 13 s.

Saturated throughput is unchanged. `realistic-shard.toml` at 170,000/s for 6 s with `load.firm_clients=false`, alternating on 32 quiet cores, settled 104,783, 112,217 and 114,894/s before, and 116,324, 107,729 and 116,130/s after.
One old and two new runs left `LIVENESS` undecided.

## Ruled out, and wrong guesses

| Guess | Evidence |
| --- | --- |
| The lagging gateways refused with `not_caught_up` | A gateway sends "catching up with shard" only before its first view, which all had 3.2 s after the return. The 20,285 transfers with that cause had kept an old error. |
| The backlog alone, or the number of members | With 25 validators, 500,000 accounts and 300,000 waiting transfers, the old build's tips were at most 0.8 s old. With 12.5 million accounts that were all resident, after a start from the genesis, at most 0.6 s. |
| The feed's source, or full link queues | On one machine the feed's messages kept arriving, none was dropped, and their handlers took about 1 ms a second. |
| Missing batches | A gateway's feed carries whole blocks. |
| Failed sync requests | No gateway of the shard logged a failed source. A timeout is not logged, so this is weak evidence. |

## Why the queue was withdrawn

The same scenario then ran alternately on 32 quiet cores, with the seeds 201 to 203 and a drain of 40 s.

| Build | Longest wait after the return, s | Without a result | `LIVENESS` |
| --- | --- | --- | --- |
| Old (101d8d71) | Not drained; 27.9; 26.8 | 4; 0; 0 | Violated 4 times; undecided; undecided |
| New (b83e4da3) | 29.2; 53.5; 34.6 | 0; 0; 0 | Undecided; violated once; undecided |

The queue keeps a starved gateway at its shard's tip. But where the gateways have their cores, it drained more slowly in three of the four pairs. With such mixed results, and no run on separate machines, the release keeps the code that the fleet measured.

Pages are read on the loop with either build, and one iteration of the new one still took about 2 s. Reading them off the loop is the next thing to try, with the queue beside it.
