# Keeping phones off TLS when gateways are slow

**Problem.** A national shard with its mix of phones settled 20,000 of 100,000 transfers/s, with its gateways in TLS handshakes and its validators 75% idle. In `combined-committees.toml` the last result came 41 s after
the stall. Counters of the client's requests by kind and second showed that most handshakes came from phones that had tickets.

## Causes

| A phone with tickets opened a connection | Now |
| --- | --- |
| To the one gateway of four without a ticket, at its third hedge or 1.5 s after an overload reply | 6 s later for each further operator that replies. Two colluding operators that hold a phone's only tickets delay it that long. |
| For the chain to the next epoch, if its exchange had seen no stall report, as after any retry | Every request names its epoch, and a chain of one step has a datagram. |
| For a watch that a restarting gateway had refused | The watch is repeated by datagram. |
| To a witness of another shard, and to three gateways in each search | [Attestations](attestations.md) |
| To those witnesses about an open epoch, which they cannot confirm, and for the history of a witness that is still in the trusted epoch | Neither is asked. |
| After 500 ms without the reply to a query | 4 s at a gateway that has just replied |
| For each balance read, at 400 µs over HTTP/2 | A datagram. Tokens are verified in groups. |

Silence means either an overload or blocked UDP, and those need opposite reactions. A gateway with slow results now confirms each request at once, which also replaces the repetition that half of the phones sent.
The fallback could then move from 500 to 300 ms. A ticket over plain TCP as a middle step was rejected on paper: on the separate machines its nine packets cost more than its cryptography saves.

Twelve first contacts were refused with a fee limit of 0. With one of three gateways down, no witnesses could confirm the overdue epoch, so they knew no fee until the next one had begun. They may now pay the lower of
both epochs' certified fees. Such a phone still cannot pay during the stall, and repeats its read about once a second.

## Measurements

One run each. "Shared" is 16 cores of a busy Zen 5 machine, and "quiet" 32 cores of their own. The changes were not measured separately, except as shown.

| Case | Before | After |
| --- | --- | --- |
| `phones-surge.toml`, shared: settled per second while the gateways have 15% of a core | 0 to 1,500 | 3,500 to 10,800 |
| The same: without a result at the end, of 300,524. The load was saturated in both. | 77,163 | 345 |
| `combined-committees.toml` with a stall of 40 s and 7,000/s, shared: the last phone after the stall | 51 s, violated | 35 s with the attestations, watches and open epochs alone. 16 s with all, undecided; that run had one epoch change less. |
| `combined-committees.toml`, quiet | 23 s, violated, 17 refused | **23 s, undecided**, none refused. Three of six load processes were starved. |
| `stall-phones.toml`, 32 cores of a disturbed host, three runs: the last result | | **4.9 s, violating `LIVENESS`**, in the most disturbed run; 1.9 and 2.5 s, held |
| `stall-epoch.toml`, quiet: p50 and the last of 100,938 | 9.0 s; 858 without a result | 5.4 s; **6.7 s** |
| The same, shared | 7.3 s; 9.7 s | 50,000 phones: 1.7 s; 2.3 s. With 100,000 and new phones for 6 s more it **collapsed** before the stall ended. |

About 85% of a notice's cost is `sendmsg`, which on loopback includes the delivery. In an overdue epoch a new phone needs seven exchanges, beside 7,500 polls a second of the waiting ones. Once the kernel drops those,
the phones' first queries still fall back to HTTPS.

## Ten times the capacity, on a tenth of a core

Shared, one run each, from the second after the onset.

| Transport, and its capacity | Refusals per 64 started requests while datagrams are unread | Settled per second |
| --- | --- | --- |
| Datagrams, 400/s | Unlimited | 252 to 520, and 142 to 407 in a busier run |
| | 128 | 429 to 908 |
| | **32** | 802 to 1,264, and 674 to 888 in a second run |
| Browsers, 50/s | | **1 to 28** |
| 30 firms, 2,500/s | | **0 to 3,400, and 700 on average** |

Three runs with datagrams on the benchmark machine, whose host was disturbed, averaged 446, 602 and **322** per second, so one missed the 90%.
Under a flood by a ticket holder the p99 of payments is 351 to 375 ms. It was 44 ms in an earlier series of runs, and the cause was not examined.

Recovery is missed too. With the whole core back and the load at its rated capacity, the p99 of datagrams was still 4.6 s after 3 s, because the dropped phones had opened connections.
For browsers 62% of the time is `accept` and `close`, since each opens six connections. Leaving them to the kernel would also delay other sources, whose connections share its queue.
Firms have sent 75,000 transfers before their first timeout. The gateway decodes and verifies those before it completes any, and without results it verifies each twice. A window per stream should end that, and was not built.

## One waiting table

HTTPS had its own wait loop, pool of watches and admission queue for results. Both transports now share `internal/gateway/waiting`. HTTPS keeps its stall reports, one pool that bounds its connections, and the delay before
witnesses, for which a browser without a watch has no replacement. A waiting transfer takes 1,886 bytes and a watch 545, so a phone with two watches takes **2.9 KiB**, not 2.

`BenchmarkDatagramScaling` offers a quarter of the national shard's 34,000 payments and 10,000 reads per second, from light phones and with four validators. One core is 67% busy with that, at a p99 of 65 ms.
Eight use 1.06 cores, at 43 ms. One gateway with eight cores took the whole load with 2.9 cores, at a p99 of 44 ms for payments and 20 ms for reads. An earlier run of that had a p99 of 2.1 s, and twice the load failed.

## A flood of HTTP/2 streams

A client with 4,000 blocked streams on each of 400 connections ran a gateway of 1 GiB out of memory, also at 1bb6b7f. We suspected memory per connection, but the heap was steady until the handlers jumped from 7,000 to
an estimated 60,000. The charge of a reset stream ends before its handler returns, and thousands of those waited for one mutex. Reading now pauses while more handlers run than all charges can cover. Two runs then peaked at 721 and 736 MiB.

## Later hedges at a gateway that has confirmed

On separate machines, hedges more than doubled the datagrams and handshakes of a national shard. A phone now waits 1.5 s instead of 0.7 s once its gateway has confirmed a datagram or completed the handshake.
That is what a withholding gateway now costs it, of the 2 s that `SDK-LIVENESS` allows. Two in a row cost 3 s. A slower shard still gets hedges, after 1.5, 3, 6 and 12 s.

| Shared and very busy, two pairs of runs | 0.7 s | 1.5 s |
| --- | --- | --- |
| `slow-gateway.toml`, p99, with a starved load process | 1,595 ms | **5,417 ms** |
| The same with four load processes, none starved | 643 ms | 656 ms |
| `phones-surge.toml`, settled per second, with starved load processes | 5,456 and 12,883 | 11,540 and 12,206 |

These runs do not show a gain. The change rests on the counters of the separate machines.

The same trace had a convoy on the mutex of the waiting table's pool. Its B-tree of usages is now updated only when the pool is full. `BenchmarkLeaseOfNewSource` went from 5.2 to 1.6 µs, and on eight threads from 6.2 to 3.2 µs.
It is still one mutex.

## Changed tests

| Test | Change |
| --- | --- |
| `TestBrowserKeepsOnlyItsOldestAndNewestOverdueAttempt` | It still expects two attempts, now at different gateways. |
| `TestKnownIssueSilentGatewayHoldsALateHedge` | An ordinary test, with 5 s instead of 8. A failed gateway is retried by an attempt that owns no transfer, so a stopped one causes no request to the others. |
| `TestUnansweredDatagramIsHedgedOverHTTPS` | 300 ms instead of 500 |
| `TestBacklogIsPacedAndDelaysNoNewPhone`, `TestBacklogKeepsTwoThirdsOfTheCoreBesideAnyNumberOfHandshakes` | Deleted with their queue. The table's workers yield after 64 results, which has no such test. |
| `TestHeldRequestGetsTheChainAndItsTurnIfItsEpochHasClosed` | The delay follows from the requests that are still held, within one. |
| `TestWatchEndsAfterTheNextBlockAndTheBacklog` | A lagging gateway replaces the case of the deleted pool. |
| `TestSilenceOfOneGatewayBesideAnothersReplyCausesNoHandshake` | The hedge follows after 1.5 s instead of 0.7 s. |
