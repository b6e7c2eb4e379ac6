# Sharing a gateway's HTTP server between sources

[Admission](admission.md) has since replaced the pacer and the fixed rate, and [idle feeds](idle-feeds.md) have their own entry.

## Problem

About 40 requests without bodies stopped all submissions, and 12 addresses with header streams kept feeds out. Both had two causes:

- A request was charged for the length that it declared.
- The rule "a client holds no more than what is free" gives equal shares only if requests end. If they are held, each address takes half
  of the rest, so 14 addresses leave less than one request.

Idle connections used up a low limit on open files. Reading the code showed more of the kind: the accept queue and the lanes were first in, first out, a
stream's messages cost its client nothing, one IPv6 site was 65,536 clients, and an HTTP/2 response with no flow-control window
stayed in memory after its handler had returned. The aim was that honest clients' p99 at most doubles under floods from 1,000 addresses.

## Options

The rejected ones were rejected on paper.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Held resources | A fixed cap per address: too small for a firm, or too large for 1,000 addresses | Revoke from the largest source |
| Stalled leases | Size alone: 1,000 small stalled sources displace one large upload. Age alone: one source displaces every slow phone. | Size times idle time, and a separate budget for incomplete requests |
| Request floods | Refusing above a rate: a refusal costs about as much as a status request, and HTTP/2 frames reach no handler | Delay the source's reads and requests in a fair queue, paced by CPU use |
| A firm among 1,000 flooding sources | An equal share, which is about ten requests a second | Each new receipt earns credit |
| New connections | Waiting in the kernel, which knows no sources | Accept at once, and queue the first bytes by source |

## Measurement

`go test ./internal/gateway -run '^$' -bench FloodIsolation -benchtime 1x`: a gateway with 4 cores, a connected firm with 500 transfers/s, and
100 phones/s that connect, read a balance and pay. Figures are p99 in ms from 5 to 11 s after the flood starts, and for the onset before that. 5,000
means that over 1% failed. The 32-core machine was shared: its load average was 31 to 44 around the first run and 61 to 139 around the others. The first run
preceded the last change below. The old code ran once, between the second and third.

| Flood | Old code: firm / phones | Firm, no flood | Firm | Phones | Phones, onset |
| --- | --- | --- | --- | --- | --- |
| Silent connections | 75 / 3,246 | 73; 572; 92 | 74; 245; 97 | 102; 517; 186 | 134; 253; 243 |
| Incomplete requests | 5,000 / 5,000 | 65; 268; 70 | 90; 259; 90 | 198; 3,082; 650 | 422; 3,047; 2,061 |
| New connections | 76 / 567 | 67; 186; 73 | 89; 82; 103 | 94; 1,303; 1,104 | 545; 2,485; 2,448 |
| Balance reads | 186 / 1,781 | 66; 71; 282 | 75; 279; 104 | 151; 5,000; 399 | 1,452; 3,365; 2,070 |
| Bad signatures | 1,551 / 1,392 | 69; 70; 76 | 70; 82; 85 | 70; 82; 82 | 1,666; 2,383; 2,426 |
| Header streams | 600 / 819 | 73; 73; 69 | 132; 81; 75 | 125; 81; 75 | 1,736; 2,300; 882 |
| Busy feeds | 858 / 853 | 65; 103; 69 | 111; 210; 161 | 109; 197; 133 | 2,372; 2,749; 2,560 |
| Long polls | 2,003 / 2,333 | 66; 74; 67 | 309; 274; 305 | 310; 159; 244 | 1,611; 2,203; 782 |
| All | 5,000 / 5,000 | 68; 69; 61 | 176; 128; 187 | 166; 1,039; 178 | 1,770; 2,577; 1,891 |

These figures are of the first design, with two pacers. [The second](#one-pacer-on-a-quiet-machine) follows below. The connected firm no longer fails under any flood, but its p99 more than doubles under held long-polls, and in single runs under others.
Phones miss it more often. These causes are known:

- At the onset 1,000 flooding addresses are as new as a phone, so it waits for 1,000 handshakes. That takes 2.5 s at the lowest rate, to which the
  pacer falls when the machine is busy, as this one was.
- With 16,000 held streams, a trace showed a mark phase of 340 ms in the gateway's garbage collector, as long as the stalls. With the collector off, the
  firm's p99 was 162 ms against 290 ms, in one pair of runs. A goroutine per stream is the cost.

The phones' failures in the second run of balance reads were not diagnosed. The mechanisms were not measured one by one.

## What went wrong

- The fair queue first advanced its virtual time by an equal share per turn. Flooding sources then stayed level with newcomers, and a light source waited a
  whole round: 1 s instead of 1 ms in the unit test. It now also follows the charge of the source that was served.
- At the connection limit, silent clients that redialled replaced each other as fast as the gateway could accept: 2.8 cores, and a p99 of 117 ms for the firm and 189 ms
  for phones. An idle unit that grows with the limit turns most replacements into rejections: 2.0 cores, 76 and 112 ms. One run each.
- Feeds of a busy account were charged like heartbeats, so the pacer's lowest rate still filled 3.8 cores. Charging a page as 12 proofs and halving that
  rate took the firm from 191 to 111 ms.
- We blamed the stalls under long-polls on surplus credit: each small charge took a whole turn, and the rest added up. That was real and is fixed, but the
  stalls stayed (309 ms before, 359 ms after).
- Moving the limiter in front of the CORS handler let it refuse preflight requests, which hides the refusal from a browser. A test caught it.

## One pacer, on a quiet machine

The benchmark was unfair in two ways. The honest clients shared a Go scheduler with up to 20,000 flooding goroutines, and every phase reused the phones' addresses.
The floods now run in their own process, which uses 1 to 5 of its 16 cores, and each phone has a new address.

Handshakes and requests had a controller each, and both aimed at 70%. The first flooding sources to connect used all the headroom for requests, so the others, and the
phones behind them, connected at the lowest rate. Now one queue holds both, in estimated CPU time, and a handshake's turn also pays for two requests.
That left busy feeds: a stream's first pages took no turn, filled 3.4 cores and pushed the pacer to its lowest rate. Every page is now charged before it is read.

Phones' p99 in the first 5 s, in ms, on an otherwise idle machine of 32 cores. Each row adds one change.

| Change | Runs | Balance reads | Busy feeds |
| --- | --- | --- | --- |
| Two pacers | 1 | 1,163 | 2,656 |
| One pacer | 1 | 74 | 1,175 |
| Pages are charged | 3, the first on a starved host | 145; 119; 93 | 169; 98; 160 |

`docs/performance.md` has all floods. In its two quiet runs the firm's p99 at most doubles under every flood. **The aim is still missed in these cases:**

- **Phones under incomplete requests, by 4 to 6 times.** In an instrumented run on a busy machine, slow phones lost up to 390 ms on their first request, and mostly under 150 ms of it
  after the accept. Revoked clients redial as fast as the pacer admits them, so the likely cause is a backlog in the kernel's accept queue. Slowing the pacer by that backlog was not tried.
- **The onset of 17,000 silent connections.** 1,050 ms fits one retransmitted SYN after that queue, of 4,096, overflows. The drops were not counted.
- **Other onsets, by up to 2.4 times.** 1,000 new addresses cannot be told from phones. Serving the newest first would hide that here, but starve the oldest wallets of a wake-up.
- **Long polls on four pinned cores:** 201 ms for the firm, in one run. A trace showed a mark phase of about 230 ms every 1.8 s. Yielding to the scheduler between turns did not help
  (192 ms pinned, and 101 against 81 ms unpinned), and was dropped.
- **A restart under floods of the peer ports** takes 3 to 16 times as long, at most 0.8 s. Forged tickets fill a validator's core, probably since each is verified before any allowance applies.

The phones' earlier failures under balance reads did not recur, and stay undiagnosed.

### Against the released commit

Three alternating runs without TLS, of shortened scenarios. The host was starved during the first pair. The builds differ in much more than the fair sharing.

| | 1753165 | Now |
| --- | --- | --- |
| `wake-small`: wallets' p99, ms | 671; 420; 246 | 1,089; 325; 149 |
| `lie-small`: p50, ms | 7,656; 836; 716 | 1,164; 916; 714 |
| `lie-small`: p99, ms | 9,643; 2,369; 2,252 | 3,502; 3,442; 3,332 |
| `overload`, one gateway, 120,000/s for 5 s: settled per second | 71,568; 94,796; 101,711 | 67,971; 71,727; 77,038 |
| The same: a validator's µs per transfer | 12.2; 9.9; 9.3 | 13.2; 12.6; 12.0 |
| The same: the gateway's | 29.8; 25.7; 24.4 | 33.4; 31.3; 31.0 |

The peak is a quarter lower, but the validators are its limit, and admission is 1.2% of the gateway's profile. The cause was not found. The extra second with a lying gateway
fits the witness rule, which gives a silent witness 1.5 s instead of 0.5 s. We first blamed the chains of other shards' witnesses; skipping them saved no bytes.

## Idle feeds

Every feed read its account on the event loop up to ten times a second, and the budget held about 3,450. Now a commit wakes only the feeds of its accounts.
In one run of `BenchmarkIdleFeeds` at a load average of 75, 10,000 feeds stayed open and added 1.1 cores, and an entry followed its transfer's result within 17 ms.
The old code refused further feeds before the benchmark could finish.

The aim of 0.05 cores is missed. What remains is the proof that each feed gets every second, about 110 µs with its write. Meeting the aim needs one proof in over
20 s. The API promises a message per second, version 1 clients leave after 4 s, and the proof is how a payee notices a withheld entry. A request field for a
longer interval would let a client choose, and was not built.
