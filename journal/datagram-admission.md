# Admitting datagrams: cost, overload and floods

**Problem.** A returning phone cost a gateway a third of what it had over HTTPS, and the goal was a fifth. Ten times its capacity left 40% of that capacity. A flood in a stall sent phones to HTTPS.

## Cost

The profile was flat, and the guess was system calls. But the shard made 298 blocks a second for 1,560 payments, because each feed message released the gateway's next batch. So five payments shared
each signature check, certificate and execution. Single runs of `returning-phones.toml` on a shared Zen 5 machine:

| Build | Blocks per second | Gateway's µs per payment | Validator's | p50 in ms |
| --- | --- | --- | --- | --- |
| Before | 298 | 251 | 193 | 93 |
| Requests start every 20 ms; `recvmmsg` outside Go's poller; one segmented send per reply; pooled buffers | 54 | 119 | 71 | 100 |

The four were not measured separately. In the first profile the sends were 22 µs, the reads and their wake-ups about 13, and allocation with the collector 36, which bounds the last three.

A 32-core Zen 3 machine, alternately, three runs. Its host withheld most of the CPU time of the old version's third run, which is left out.

| Phones | Gateways | µs per payment | p50 in ms |
| --- | --- | --- | --- |
| fc9d777 | 3 | 1,048, 1,028 | 312, 309 |
| 19528d2f, returning | 1 | 146, 157, 158 | 114, 115, 117 |
| 19528d2f, browsers | 3 | 1,203, 1,239, 1,220 | 307, 316, 323 |
| 19528d2f, first contacts with two handshakes, which saturate the gateways | 3 | 2,216, 2,711, 2,564 | 1,754, 2,152, 2,227 |

With one read on one connection, a first contact then fell from 1,520 to 1,114 µs on the Zen 5, and its p50 from 352 to 299 ms.

The first version polled every 20 ms at any rate, which delayed a lone payer for nothing. Grouping now starts at 200 requests a second. It does not lower the block rate of a shard whose firms pay too.
Verifying one certificate per run of blocks would, for the gateway, but each earlier block's receipts then need a longer proof, and the firms wait. That was not built.

## Overload

`phones-overload.toml` offers 4,000/s from the SDK to a tenth of a core, whose rated capacity is 400/s. Each row adds to the one before. Single runs on the shared machine, seconds 2 to 7.

| Change | Settled per second |
| --- | --- |
| Silence beyond capacity | 164 |
| A backlog by source, which refuses a request after 150 ms, and a client that then stays on datagrams | 61 |
| A request that cannot start in time is refused at once, and new connections take turns with the reader | 305 |
| The refusal brings no new ticket | 318, 316 |
| The idle probe's timeout counts CPU time | 396, 422, 399, 474 |

Other programs saturated the machine during the last row, which can distort the throttle, so it needs a quiet run before the known issue goes. In one of its runs the throttle ended, and the p99 was 87 ms
from 3 s later on, against 30 ms before.

The second row was **worse than silence**, also in three quiet runs (44 to 46). At this speed a turn takes 110 ms, so a refusal came after the phone's fallback. Accepting and closing its connection was
not metered, and delayed the next refusals further. An earlier draft, which settled 17 with the old client, also started fewer requests when the idle probe was slow. HTTP makes it slow, so datagrams yielded to their own fallback.

A refusal takes about 12 µs, most of it the kernel's, so one core can refuse no more than about 80,000 requests a second. That is why a core is rated at 4,000/s, although it settles 15,000.
`BenchmarkDatagramOverload` uses a whole core and light phones:

| Rated | Settled per second at ten times that | p99 of new payments 3 s later, beside the retries |
| --- | --- | --- |
| 8,000/s | 6,182 | Over 1% had no result |
| 4,000/s | 13,490; 10,173 in a later, busier run | 103; 437 ms. It is 27 ms at the rated load. |

The first limit on new connections lasted 0.5 s after any refusal. A reader with an empty backlog takes no turns, so a ticket holder's burst every half second would have stopped HTTPS. We found that by reading.

The other transports, in single runs with a whole core on that saturated machine: 300 firms that offered 250,000/s settled 46,000/s, and browsers that offered 5,000/s settled 721/s, though their load fell 1.8 s behind.
Their recovery was not timed. With a tenth of a core and a tenth of those loads, firms settled 1,600/s (340 before the probe counted CPU time), and browsers 34/s before that change. That is below a tenth of the
25,000/s and 500/s that a core serves within 1 s.

## Floods and stalls

`BenchmarkDatagramFloods`, with 1,560 honest payments and 175,000 to 200,000 other datagrams a second at one core:

| Flood | Honest p99 in ms |
| --- | --- |
| Without tickets; forged tickets; one replayed datagram | 10; 12; 22 |
| One ticket holder's forged transfers, with a fair backlog alone | 5,104 |
| With one request per source and turn while a socket has unread datagrams | 393 |
| With its excess dropped before decryption | 44, 40 |

The fair backlog failed because it conserved work: while the flooder's signatures were checked, the kernel dropped everybody's datagrams.

`BenchmarkStalledPhones` holds a third of 100,000 phones and of their 200,000 watches on one core, past an epoch's end. The last reply came 2.3 and 2.7 s after the quorum's return. Beside the ticket holder's flood
it was 17.7 s, and 3.0 s with the table's last row. The light phones verify no certificate. A transfer and two watches are charged 3.5 KiB, not 2, and with the collector's headroom the process grew by 13 KB per phone.

A returning phone needs no handshake with its witnesses, because the question of its last epoch change was a POST that brought their tickets.

## The review against RFC 8915

The text was the authors' draft 28, which became the RFC. Sections on the TLS profile, the protocol's details, cookies, retries, key compromise, amplification, stripping and unlinkability were compared.

| The RFC | Found | Now |
| --- | --- | --- |
| No TLS below 1.3 | TLS 1.2 got a grant | Neither side permits it |
| After a rejection, wait for an authentic reply, and keep the cookie until a handshake has replaced it | One forged rejection ended the exchange and erased the ticket | As in the RFC |
| Avoid reusing a cookie, and hold eight | One ticket, reused until a result | Listed as a departure |
| Remove a compromised key | No procedure | Documented |
| No such rule | The client did not know when its session ends | A grant states its lifetime |

The fuzzers of requests, replies, tickets and the key file ran for 90 s each, and found nothing.

At 4a1151d, `phones-overload.toml` settled 239, 222 and 220 of the rated 400 per second on an otherwise idle Zen 3 machine, whose host withheld some CPU time. So the goal of 360 is missed there.
