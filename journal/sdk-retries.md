# SDK: batching, failover and stalls

## Problem

One process must drive 100,000 transfers/s and verify every result. Gateways die, pause, shed load and lie, and tens of thousands of transfers may
wait on a stalled shard. Connect serves about 25,000 requests/s per core, so a request or a goroutine per transfer was ruled out on paper.

## Design

One queue per shard and request kind, a batch every 5 ms to each gateway in turn, and one goroutine per open stream. Retries resend the same bytes, so they
are always safe; the only question is when they are useful. Only a verified result counts as a sign of life, because a liar can send heartbeats.

Measured once on a shared machine, on a devnet of two one-validator shards with no delays: 1,000,000 presigned transfers from one sender, a third of them
cross-shard, settled at 108,000/s with 7.4 µs of client CPU each. That run is closed-loop. Decoding and verifying receipts is a fifth of the profile, and HTTP/2, the scheduler and
the allocator most of the rest, so nothing was tuned. Its statement of 1,000,000 entries verified at 499,000 to 536,000 entries/s in 19 MB (three runs): each
page needs one Merkle proof, and each other entry one hash.

With 1,000 transfers/s and one of a shard's three gateways failing for 6 s across 3 s epochs (one run each), the same-shard p99 was 118 ms for a kill
and 366 ms for a pause; the slowest transfers took 188 and 610 ms.

With 6,000 transfers/s on two shards and region delays (three runs), killing one of three gateways moved the same-shard p99 from 112 to 142 ms
to 111 to 138 ms. Pausing one gave 599 to 603 ms, and at most 807 ms across shards.

Credit requests were once sent every 40 ms whatever the load. Now a lane sends every 5 ms until it has used a burst of eight, and then 25 times a
second. We expected light load to gain about 20 ms, and it gained nothing: at 90 transfers/s without delays the cross-shard median was 129 to 134 ms
before and 132 to 136 ms after, in three alternating pairs. The relay's own interval hides the wait.

## What failed

All were found with the in-memory network of the tests, whose times are virtual.

- **Round robin resonated with the retry delay.** With two gateways that always refuse, a transfer kept missing the honest one: 5.2 s at worst. Each transfer now remembers who refused it.
- **Then every overloaded transfer visited every gateway in every round:** 14 requests in 10 s instead of 7. Now only the first round is immediate, which gives 8.
  The test's bound of 7 described the first implementation. It was replaced by the rule itself: no gateway is asked again within its delay, and
  after one visit to each there is one request per delay.
- **A silent shard looked like three silent gateways.** After a stall all three could be in a backoff of up to 4 s, so the client resumed late (1.05 s in the
  failing run). By the same logic a leader change of 600 ms would have resent everything in flight. When several gateways are silent together, the client now waits
  2 s and gives no backoff. A gap of 1.2 s causes no resubmission, and 20,000 waiting transfers cost under 2 requests/s.
- **A feed ended after an hour**, because each gateway in turn reported that its token had expired, and that counted as a refusal by all.

## Nonces

Striping nonces by machine needs no shared state, but a fast machine would slide the window over a slow one's nonces and void them. Leasing blocks in
the background leaves gaps, which enlarge the account's leaf. So the allocator is one shared counter behind a one-method interface, and callers reserve blocks that they will use.

## Known limits

- Credits are awaited per destination, not per channel, which keeps 16 queues instead of 240. If one source is cut off from a destination, and a client
  with accounts on several shards has a backlog from it and nothing else in flight there, a transfer from another source waits its turn among the probes. It is credited on time but reported late.
- A read that starts at a paused gateway waits 1.5 s before it asks another. A shorter delay would multiply the load when 200,000 wallets wake.
- A gateway looks alive while it answers retries, so a transfer can wait there for 6 s. With two of three gateways cut from the leaders, 5 of about 2,000
  transfers took 10.6 s. Such a gateway now [reports that itself](undelivered-batches.md).

## An outage of all gateways

The benchmark's per-transfer liveness check failed `faults-small`: a shard whose validators and gateways had been down for 5 s credited its backlog
within 1.5 s of their start, and clients verified it after 5.1 s. Every gateway was in a backoff of 4 s. A backoff only serves to favor other gateways, so
while all of a lane's gateways are failing, each is now tried every 500 ms. On the mock network the wait after an outage fell from 3.2 s to under 1 s.
