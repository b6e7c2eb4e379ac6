# Liveness checks that follow transfers

## The problem

Both checkers bounded the gap between certificates. A review showed one leader with 10% of the stake keeping every honest block out for 119 s while
certificates kept coming, and neither noticed. The simulator also added 2 s per Byzantine leader, which the promise does not grant, gave a transfer 8 s,
and stood in for the gateway with a list that resent batches for ever. Real processes had no Byzantine validator at all.

## One implementation of each behavior

| Option | Why not, or result |
| --- | --- |
| Switches inside the engine | The strongest adversary, but its code would ship in `nalora`, and every redesign of the engine would rewrite it. |
| A proxy between processes | Peer links are authenticated, so it needs the node's keys and a second transport. The simulator could not use it. |
| **A wrapper around `peer.Network` and `peer.Component`** | It needs only the wire types. The engine was redesigned while the behaviors were written, and none had to change. |

The wrapper cannot alter the engine's state. It still gets its own blocks certified, because a leader's tally counts votes for any header: `empty_blocks`
rewrites the proposal on its way out, and the honest engine behind it collects the votes for a block that it never built. `censor` goes the other way, and hides
batches from its engine. It does not reproduce the review's 119 s, which also needed a leader that forgets notarizations: `demote_leaders` failed none of 24 seeds on the old engine.

`late_blocks` does not know the timeout. It raises its delay by half after a notarized view and lowers it by a quarter otherwise, so it stays near whatever the engine tolerates.

The hook in `internal/node` is a context value, as in `httptrace`. An option would have had to pass through the command line, the validator and the gateway.

## What the new check found on the old engine

24 seeds for each behavior, with 4 to 16 validators. The old check passed all its seeds on this engine.

| Behavior | Seeds that failed |
| --- | --- |
| `partial_blocks` | 10 |
| `missing_batches`, `future_blocks` | 5 each |
| `all` | 4 |
| `censor` | 3, while certificates kept coming |
| `equivocate` | 2 |

Under the default mix of faults only 1 of 240 seeds failed. Crashes and partitions suspend the promise so often that a quorum is rarely healthy for 3 s, and
at most two Byzantine leaders were ever adjacent. Hence the `byzantine` profile, in which almost nothing else goes wrong.

With real processes the check failed `faults-small` at once, and the ledger was not the cause: see [the SDK's retries](sdk-retries.md#an-outage-of-all-gateways).

## Where a history cannot show the promise

- **Which gateway a transfer went to** is known only inside the SDK. Exempting every transfer while any gateway is faulty would have emptied the check in
  `byzantine-shard`, so the load avoids Byzantine gateways. A crashed or lying gateway stays in use, since failover is what those faults test, and adds the SDK's 6 s.
- **Backlogs.** After `stall-full`, 187,000 transfers arrive at once, and `overload` offers three times the capacity on purpose. No protocol settles those in 3 s. A switch in the
  scenario would have turned the check off for whole runs. Instead a reference queue serves each shard at 25,000 per second, the peak of the whole network, and a wait counts from when that queue is
  empty. At 1,560 per second this moves the bound by less than a millisecond. In a run above that rate only the certificates' gaps and `ISOLATION` remain.
- **The download** of the second exception is estimated at 1 Gbit/s, which is 0.1 s for 187,500 accounts. The simulator allows nothing for it.

## Capacity under each behavior

The simulator passed every behavior for 24 seeds on the new engine, and real processes at 1,560 per second kept the 3 s. At 62% of the fault-free capacity on separate
machines, [16 of 30 behaviors](fleet.md#byzantine-nodes) broke the 1 s, most of them by far. Most of those make the faulty leaders' views fail or useless. The cause is not established. It is not CPU time: under `invalid_blocks`
the busiest validator used 0.46 cores, and the shard made 4.1 blocks per second; under `withhold_certificates`, 2.5. The likely cause is that each block of the one honest leader follows eight nullified
views, and that the block limit does not grow to match.
The simulator cannot show it, because work takes no virtual time there. One run with `"all"` would have hidden it too: after the first turns the faulty leaders are already demoted.

## The work ahead of each wait

The reference queue above counted a wait from when the queue was next *empty*. At any load above 25,000 per second it never is, so a transfer that was censored for 30 s passed
while the shard settled everything else in 130 ms.

| Allowance for a wait | Result |
| --- | --- |
| Until the reference queue is empty | Passes the censored transfer at 25,641 per second. |
| Until the reference queue has served this transfer | Catches it. But a shard that sustains 80,000 per second has no queue, while the reference gains 2.2 s of allowance per second. |
| 40 µs for each transfer that was really unsettled at its arrival | Catches both, but a shard that is too slow for 20,000 per second earns an allowance by its own backlog. |
| **The smaller of the last two** | Never above the old allowance. `TestLivenessBoundsEachWaitByTheWorkAheadOfIt` has a case against each of the others. |

`stall-small` passes the new check. `overload` does not: with 120,000 per second offered to four validators that settled 57,000 on a busy machine, 23,605 of 960,672 transfers were
late (one run). Of those scheduled in the first second, the busiest firms' waited up to 11.9 s and other senders' at most 1.8 s, so later transfers overtake those of a busy account. The check was kept as it is, and [the order was changed](backlog-order.md).
