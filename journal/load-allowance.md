# Overload that looks like a faulty leader

**Problem.** On [separate machines](one-shard-on-separate-machines.md#the-third-series) an overloaded shard removed honest leaders up to nine times in a run, and 80 times with early proposals. No run on one machine showed it.
Later runs that kept their leader had gaps of 468 and 501 ms under load, and a notarized block had to be final within G + T, or 445 ms. The committee of these runs needs only 1.2 s of the 3 s for faulty leaders.

## Reproducing it

`simulation/cpu.go` gives each validator one core, which its loop, its sockets and its signature checks share, and charges Zen 3's costs for packets, bytes, signatures and receipts. Speeds are drawn from 0.5 to 1, and up to 15% of the time is stolen in bursts.
13 validators get 100,000 transfers/s, and a quarter of 60,000 as credits. The costs are estimates, and the rates are about half of the real ones. Each row is the same six seeds of 8 s, and adds to the previous one.

| Change | Changes of the leader | Thousands per second |
| --- | --- | --- |
| None; seeds 3 and 6 use early proposals | 0, 0, 4, 0, 1, 2 | 33, 32, 23, 42, 29, 41 |
| The load allowance, and longer views | 0, 0, 0, 0, 0, 1 | 36, 33, 28, 42, 30, 28 |
| No early proposals, a longer sample for complaints, blocks that shrink in proportion | None | 35, 36, 34, 41, 32, 32 |
| Not kept: an overrun from 50 ms per 2,048 instead of 100 | None | 30, 33, 34, 40, 30, 33 |

With eight validators and up to 30% stolen, three seeds changed the leader 2, 2 and 1 times in 6 s without the allowance, and never with it. They settled 25,000 to 28,000/s against 26,000 to 36,000.

## What was chosen

**A loaded shard's timeouts use the budget that an idle one leaves.** That replaced three rules: the spare time, the extension of a term's first block, and the round trip that was assumed for a member that is short of CPU.
A member cannot tell a slow quorum from a slow leader, so a timer that stops while it is busy would help only the busy member. A complaint before each timeout has the same worst case as a longer timeout, and more messages.

**Early proposals are deleted** (they are in 1bb6b7fb). Their two seeds had the most idle time, because work needs a fourth view to be final and the block limit therefore halved sooner. That explanation was not tested by itself.
On separate four-core machines the shard settled 151,000/s with them and 163,000 without, in one run each.

## Failures

- **Overload raises the measured round trip,** because pongs wait for executions. At 120 ms the budget was used up, so the first allowance vanished when it was needed.
- **The complaint about a slow leader judged one term timeout,** which held one block or none. Three of four runs with a crashed leader removed a further one that way.
- **A new epoch lists the waiting batches anew,** so censoring leaders got the allowance twice. Ordinary seeds have too little load to earn any. With the whole allowance forced, 2 of 40 seeds of `censor` waited over 3 s.
  Such work now gets none, the allowance is at most 1 s, and one seed in seven earns all of it.

## What it costs

- Under load, a leader that sends heartbeats and nothing else stays for about 1 s instead of 0.45 s, and a crashed one for its 0.5 s of silence. A block that it has left notarized is final only in the next term.
- After a crash under overload, two of six runs still lost the next term, whose first two blocks must serve all overdue work.
- 25 equal stakes at 50 ms have no budget to spare, and gain nothing.
