# The order of a backlog

## The problem

`overload.toml` failed `LIVENESS`: the busiest firms waited up to 11.9 s for transfers of the first second, and other senders 1.8 s ([the check](liveness-checks.md#the-work-ahead-of-each-wait)).
The suspicion was that the check is unfair to a fair queue. It is not: two mechanisms gave a firm far less than any fair share of the time.

- The gateway took eight transactions from each sender in turn. With 40,000 wallets waiting, one turn takes seconds, and a firm that sends a tenth of the traffic gets eight per turn.
- The SDK let 8,192 transfers of a sender into one queue, and each later one joined its end. So a firm got 8,192 per pass through the whole backlog. The same limit held one firm to
  8,192 divided by the latency.

## Options

| Order | Verdict |
| --- | --- |
| Round robin by sender | Flows of one transfer each can take every turn, so a busy sender's wait has no bound. |
| Arrival | Passes the check, but a wallet waits for a whole payout. Not built. |
| A virtual clock that spaces each sender's transfers by a fixed time | The constant must match the capacity: above it this is arrival order, and six firms together are above it. Not built. |
| **Three of four by age, the fourth by round robin** | No constant depends on the hardware. Both bounds are tested as properties, and the SDK and the pool share the code. |

`overload.toml` for 8 s with four validators on one busy machine, one run each:

| | Settled per second | p99, slowest | `LIVENESS` |
| --- | --- | --- | --- |
| Before | 77,422 | 17.3 s, 19.0 s | 8,335 violations |
| After | 72,661 | 12.8 s, 13.1 s | Held |

The check is unchanged. The SDK now draws from its queue only when a gateway has room, so a refused transfer is repeated before the backlog, and `SENDER_LIMIT` shrinks
a gateway's window as `OVERLOADED` does. That replaces the limit per sender.

## One large firm

`large-firm.toml` with two shards of 25 one-core validators on separate machines, 60,000 per second for 15 s, one run each:

| | Same-shard p50 and p99 |
| --- | --- |
| 8,192 in flight per sender | 1,815 and 3,467 ms, growing |
| Without that limit | 199 and 1,212 ms; 106 and 361 ms on a later build |

The credits did not keep up in those runs: 38,000 to 45,000 transfers per second settled, with the destination's gateways almost idle. The first guess was the limit of 8,192 credits per block, but blocks
held about 5,500. The destination's carriers committed 213 to 456 ms late, and one of them uploads the whole channel to 24 members, about 100 MB/s, which is the likely limit. With three shards of 16
validators, so two channels, the firm sent 59,336 and 59,350 per second with a cross-shard p99 of 301 and 300 ms, and received 59,382 with 317 ms.

The cost is that a burst can now fill the gateways' windows, 24,576 transactions each, and other senders wait behind what the validators already hold. An `Account` signs
only 32,768 payments ahead, so a payout adds at most that many. A limit per sender within the gateway's window would bind every client, but also a firm that uses one gateway. It was not built.

## Sustained overload

With 25 one-core validators on separate machines, 140,000 per second offered for 60 s settled 75,179 on average, and about 39,000 in the worst 2 s. Without payment keys it was as uneven,
so the load's stale points, whose lookups took a sixth of a gateway's time in a similar run, are not the cause. The gateways' machines were 41 to 54% idle. The cause is not established.

With six gateways the pools held more than 6 s of work, the SDK moved unanswered transfers to other gateways, and the rate fell from 113,000 to about 60,000 per second. A result that takes more
than 1.5 s now shrinks the SDK's window. That run then settled 89,518 per second instead of 81,229, and ended without an attempt timeout (one run each, and the later build has other changes too).
With three gateways and 120,000 per second offered for 60 s, it settled 86,339 on average and 59,000 in the worst 2 s. That is 68%, and the target is 85%.
On one machine, `overload.toml` at 450,000 per second for 8 s settled 203,794 per second and held every check.
