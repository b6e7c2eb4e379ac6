# Gateway overload: keep the backlog where it can be fair

## Problem

Validators take batches first in, first out, and know nothing of senders. Whatever a gateway has sent is beyond any fairness. If
it sends too little, the shard idles. Separately, refusing must cost much less than admitting, or overload feeds itself.

## The window

Test: 5,000 transfers/s from wallets, plus one burst of 200,000 from six firms (100,000 from one), on four pinned validators
and three gateways. The figure is the wallets' p99 while the burst drains. Pairs were run alternately on a shared machine.

| Window | Wallets' p99 in ms | Burst done in s |
| --- | --- | --- |
| Fixed at the validators' limit (24,576) | 1,000, 849, 956 | 2.3, 2.2, 2.4 |
| Consumption over twice the newest block's age | 605, 860, 943 | 2.1, 2.2, 2.3 |
| The same, in a later series with a quieter machine and indexing off the loop | 604, 490, 526 | 1.8, 1.7, 1.8 |
| **Consumption over twice a base latency that rises only 20 ms per second** (same series) | 408, 409, 563 | 1.6, 1.6, 1.8 |

The second design was barely better than a fixed window. A wider window makes larger blocks, which take longer to finalize, which
widened the window: the metrics showed it at its maximum within 6 s. The slow base latency breaks that loop for bursts. Under
overload that lasts tens of seconds it can still reach the maximum, which is 0.6 s of work at this capacity. A fixed horizon was
rejected on paper: with 100 ms between validators a batch takes longer than 400 ms, and the window could never grow. A leader
whose clock is ahead makes the base latency too low; the cost is that same limit, about 3,000 transfers/s per gateway.

To build the fixed variant, set `minWindow = maxWindow` in `pool/window.go`.

## After a stall

The first version sent every unconsumed batch again to all members: each 4 s in a stall, and each second while blocks were being
finalized. So it doubled its traffic exactly when batches queued. And the base latency rose with elapsed time, so a stall of 120 s
removed its inertia just before the largest backlog. We found both by reading, after the fleet's `LIVENESS` violation. Its main cause
turned out to be the relay, and these changes were measured only together with that fix.

| Option | Verdict |
| --- | --- |
| Resend with exponential backoff | A restarted member waits longest when it is needed for the quorum. |
| Resend when a link reconnects | Misses batches that a full queue or an expiry dropped. |
| **An inventory of IDs, and the member asks for what it lacks** | Chosen. 32 bytes per batch. It shares the batches' topic, so it cannot overtake them. |

## What one client could make the loop or the heap do

Found by review and by `BenchmarkEndpoints`, not by the floods below, which repeat only ordinary requests.

- Waiters for one credit or one transaction were slices that every close or every 16th insertion scanned, so requests that named one
  element thousands of times took quadratic time on the loop. They are now a linked list and an amortized slice.
- An account that uses every second nonce has 100,000 ranges. Each read copied them on the loop, even with a token under a wrong key.
  The key is now checked first and the copy is made once per commit: `GetAccount` went from 6.9 to 3.0 ms and `GetNonceReceipt` from 3.3 to 0.8 ms
  (one run before, three after). The rest is encoding, off the loop.
- An unread statement page aliased up to 1,024 chunks of the archive, several MiB, and was charged 16 KiB. Pages are now copied and charged.
- The fifth forged variant of a nonce got `SENDER_LIMIT` only if that nonce was unused, which told a stranger how many payments an
  account had made. That refusal now waits for the signature check.

## Order of admission

| Order | Why not |
| --- | --- |
| Verify, then check for space | At three times capacity, two thirds of the signature checks are wasted. |
| Queue fairly, verify when sending | Forged transactions would wait in their victim's queue, and use its share. |
| **Reserve space, verify, queue** | Chosen. A forgery holds a reservation only while it is checked, and a client with many is checked first, from a fixed budget. |

Checking the state first has a trap: `UNKNOWN_SENDER` or `CANNOT_PAY_FEE` would tell anyone about an account. Such refusals wait
for the signature check and a key check. For the same reason an expired transfer gets no account proof from `Submit`: the proof
holds the balance, and whoever kept the signed bytes could read it for ever. The client fetches it with a token.

## Three times capacity

`scenarios/overload.toml` for 8 s, seven pinned validators, three pairs of runs:

| Offered per second | Settled per second | Largest gateway, MiB |
| --- | --- | --- |
| 130,000 | 125,673, 120,706, 115,157 | 362, 449, 556 |
| 390,000 | 124,202, 131,793, 121,258 | 679, 654, 703 |

The SDK obeys refusals and holds the excess, and the load generator fell up to 14 s behind. So this shows the two together. The
next test shows clients that obey nothing.

## Floods

One gateway on 4 cores settles 10,000 transfers/s while 64 goroutines repeat one request for 5 s. Requests to `Submit` hold 2,048
transactions. One run, with the requests of `internal/gateway/flood_test.go`; every transfer settled, in 404 MiB.

| Flood | Its requests per second | Transfers' p50 / p99 in ms |
| --- | --- | --- |
| None | | 40 / 63 |
| Retries of executed transfers | 165 | 43 / 100 |
| Bad signatures | 1,805 | 41 / 71 |
| Bad signatures, each request on a new connection | 832 | 106 / 204 |
| Status polls | 13,196 | 39 / 67 |
| Balance reads | 8,824 | 36 / 60 |
| Feeds that are never read | 986 | 39 / 66 |

On loopback every connection is a new client, so the fourth row stands for an attacker with many addresses. It is the weakest
case: those forgeries share the signature queue with honest requests, in turns of 256.

## Tiers

A follower could have relayed its batches to the validators through its upstream. Then every gateway would add messages for every
validator. Instead the upstream admits the transactions into its own batches. That costs a second signature check and up to 20 ms,
and the follower gets no refusals: it repeats what is unanswered after a second, on the next upstream.
