# Admission by the gateway's own saturation

## Problem

The [first design](http-fair-share.md) refused honest phones in four ways. A fixed rate per address refused 400 phones a second behind one carrier. The pacer aimed at 70% of the whole
host, so a busy neighbour throttled an idle gateway. An address that had sent invalid transactions stayed suspect for ever, in a token bucket that any other suspect could empty. A port in
`X-Forwarded-For` removed the limit.

## Options

The rejected ones were rejected on paper.

| Question | Rejected | Chosen |
| --- | --- | --- |
| When is the gateway saturated? | The process's CPU time: on one-core machines the process used 0.37 of a core that had no idle time. A count of runnable goroutines: it misses sockets that are not polled yet. | A byte through a pipe, which the Go scheduler delivers when a processor is idle. It needs no controller. |
| How does a carrier get more than one share? | Credit that bypasses the queue: every admitted phone would earn more, so honest overload would be unbounded. Strict priority: it starves readers. | An address counts as one more source for each recent result. |
| Forged batches | A penalty that decays: it needs a second counter, and the first batch of each new address still fills the pool. | Batches of clients without recent results are verified in a fair lane. |
| The old rate key | Ignoring it silently | It has no default, and applies if it is set. |

## What each change gained

`BenchmarkFloodIsolation` now also has 400 phones a second behind one address. Figures are steady p99 in ms of firm / phones / carrier, from one run each, with 52 to 72 ms without a flood.
*Shared* is a 32-core machine with a load average of 20 to 65, and *alone* an idle one of 8 cores, which also ran the flood.

| Change | Flood | Machine | Before | After |
| --- | --- | --- | --- | --- |
| The queue's virtual time follows the least charge | Balance reads | Shared | 348 / 3,251 / 3,257 | 192 / 127 / 94 |
| Results prepay their connection's reads | Busy feeds | Alone | 1,528 / 143 / 110 | 133 / 141 / 108 |
| The same, and heartbeats are charged | Long polls | Alone | 395 / 380 / 357 | 76 / 363 / 310 |
| An incomplete HTTP/1.1 request is charged 1 KiB instead of 16 | Incomplete requests | Alone | 203 / 413 / 352 | 53 / 53 / 54 |
| `TCP_DEFER_ACCEPT`, and rejections off the accept loop | Silent connections | Alone, then shared | 84 / 160 / 160 | 58 / 59 / 59 |
| Large work waits for several turns | Busy feeds, phones in the first 5 s | Alone, then shared | Over 1% failed | 322 |

The first row was a fault of the old queue too, and probably the failure that its journal left undiagnosed: one long turn in a second slot moved the virtual time past all waiting sources,
so that every new source waited behind them. The two gains in the middle come from ending churn: a flood that fits the gateway's limits costs nothing, and a larger one still makes it
accept and close at the flood's own rate.

## What failed

- **Long polls still stall everyone for about 300 ms.** That is the mark phase of the garbage collector with 16,000 goroutines. We guessed that the idle probe starved admission then, and bounded its wait.
  We guessed that a goroutine assisted the collector while it held the queue's mutex, and moved that allocation. Neither helped (499 and 482 ms). A goroutine per held stream is the cost.
- **Floods of real work now fill all cores**, where the pacer left 30% free. Under busy feeds the collector then marks for half of the time, and p99 is worse than with the pacer, which had about 90 ms.
- One cursor for all of a client's resources skipped most of its sources, because a phone advances it by a fixed stride.
- A lane charged the wall time of a turn. On a busy host over 1% of the carrier's reads then timed out in one run, probably behind sources that had been charged for a descheduled turn. With a cap of 10 ms per turn the carrier's p99 was 1,596 ms, and with 1 ms it was 65 ms, in one run each.

## Overload

Four one-core gateways on separate machines, TLS, phones behind four addresses, 12 s, one run each:

| Offered per second | Settled per second | p99 |
| --- | --- | --- |
| 900 | 894 | 521 ms |
| 1,400 | 1,359 | 767 ms |
| 3,300 | 1,257 | |
| 4,200 | 983 | |

At three times the load the gateways keep 72%, so the aim of 90% is missed. The likely cause is that a closed connection still costs its TCP handshake and ClientHello in the kernel, and that each phone tries several gateways.
Leaving the excess in the kernel's backlog would be cheaper, but that queue knows no sources. It was not tried.

## The peer port

Median time from a validator's start to its first counted vote, in ms, without and with a flood from 1,000 addresses, on the shared machine:

| Flood | Before | Deferred accept and a fair queue of ticket checks | Known peers' addresses first |
| --- | --- | --- | --- |
| Silent connections | 41, 174 | 80, 85 | 61, 69 |
| Incomplete handshakes | 42, 155 | 83, 440 | 76, 162 |
| 10,000 forged tickets a second | 35, 454 | 66, 495 | 38, 162 |

The queue alone made things worse: the flood came in waves, between which the queue forgot its sources, so a member waited behind each wave. What remains is accepting and parsing the flood on the one core.
