# Ten times the capacity over HTTPS

**Problem.** With a tenth of a core, `phones-overload.toml` settled 19 to 42 of a capacity of 50 browsers per second, and 0 to 4,300 of 2,500 transfers per second from 30 firms.
[The table of all goals](phones-goals.md) has the final figures. Those below are single runs on 16 cores of a busy Zen 5 machine, from the second after the onset.

## Connections

Each waiting browser opened about six connections, and accepting and closing them took 62% of the gateway's time.

| Option | Verdict |
| --- | --- |
| A longer backoff in the SDK | A page cannot tell a refused handshake from a stopped gateway, whose restart it must notice within 3 s. Released clients would not have it. Not built. |
| Leaving connections in the kernel's queue | All sources share that queue, and its oldest connections have lost their clients. Not built. |
| Dropping all of an overloaded source's SYN packets | A refusal sends a phone to another gateway at once, and a drop after 0.5 to 1.5 s. Not built. |
| **One refusal per accepted connection, and a socket filter for the rest** | Chosen. 28 per second became 38. |

The filter passes a random share of each limited source's SYN packets, which is adjusted every 200 ms. Only completed TCP handshakes count, so a forged address limits no one.

- **The first version collapsed during the recovery.** The filter had ended the refusals, so the source no longer counted as overloaded after 1 s. Its share then reached 1, and 6,398 connections waited 1 s and timed out in one second.
  That state now lasts 2 s.
- **Fewer refusals gained nothing:** 35 per second at half a refusal per connection.
- **What remains.** The throttled gateway settles about 62 per second when 70 are offered. Under the overload each connection carried 1.9 requests for its transfer, because the only gateway also gets the hedges, and every fifth also asked for the gateway list.
- **The filter does not help against many sources** that each have few connections. Each of those still waits 1 s in the fair queue, and is closed. That case was not measured.
- On loopback the sender pays for a dropped packet. On separate machines the gateway pays for one packet instead of about six, which was not measured either.

## Batches

Each result prepays 0.5 ms of its connection's reads, up to 250 ms, so a firm could send 40,000 transfers without a turn in the admission queue. The gateway decoded and verified those before it completed any.

| Option | Verdict |
| --- | --- |
| A slow start of the client's window | It would delay every payout and each recovery from a change of leader by several round trips. Not built. |
| A smaller pool | It must hold the arrivals of a stall. Not built. |
| A turn for each batch | Its wait would add to the latency at the usual load. Not built. |
| **A turn for each batch while the pool's oldest transaction is over 250 ms old** | Chosen. 1,750 per second became 4,900. |

A turn needs an idle processor, so a backlog that the shard causes delays nothing. The stream is read meanwhile, and a request that has waited 1 s is refused before its transactions are decoded.

Three one-core gateways that were offered 300,000/s settled 130,788 and 140,339 per second with the turns, and 121,535 and 128,508 without, alternately. At 20,000/s with as many retries, the p99 was 17 to 19 ms either way.

## A ticket holder's flood

The honest p99 seemed to have risen from 44 to 360 ms between two builds. It had not: each build has both values. The kernel drops a few percent of all datagrams while the reader pauses, a phone repeats a lost one after 300 to 375 ms,
and the p99 is that delay once the honest phones lose over 1%.

| Build | p99 in ms of two alternating runs | Share of all datagrams that the kernel dropped |
| --- | --- | --- |
| 1cd8c16e, which had measured 44 ms | 327; 32 | 1.2%; 1.4% |
| 467d5cf8 | 30; 30 | 1.5%; 0.7% |
| 79231921 | 354; 29 | 3.4%; 1.0% |
| 4843f3db | 40; 334 | 1.0%; 2.7% |

The total includes the flood and the replies, so it only approximates the honest phones' loss.

## The archive lane after a stall

Its timeout doubles up to 64 s, because a slow archive stays slow. The rounds of a stall counted too. The first new result after 4 s without one now resets them. A reset at every new result would hedge a slow archive every 4 s.
Simulator seed 71006900 fails at 18f2bebe, and passes there with this change. A client without new transfers still waits for up to as long again as the stall has lasted.

## Restored tests

The queue that `TestBacklogIsPacedAndDelaysNoNewPhone` and `TestBacklogKeepsTwoThirdsOfTheCoreBesideAnyNumberOfHandshakes` tested no longer exists. They had a mock of the scheduler. Their replacements run the waiting table with the real one,
on one core, with the same 12,000 results of 0.1 ms.

| Test | Bound | Measured | Without its mechanism |
| --- | --- | --- | --- |
| `TestBacklogOfTheTableDelaysNoNewPhone` | The median wait of a runnable goroutine is at most 8 ms, and that of an admission 20 ms. **The old bound of an admission was 8 ms**, which the runtime's poll every 10 ms does not permit. | 6.4 ms; 12.8 ms | 18.4 ms for the first |
| `TestBacklogOfTheTableKeepsTwoThirdsOfTheCoreBesideHandshakes` | 2,000 new connections get at most half of the backlog's time. The old bound was 60%, with 12,500. | 10% | 133% |
