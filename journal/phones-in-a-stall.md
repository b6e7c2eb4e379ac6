# Phones in a long stall

## The problem

Every stall had been run with batching clients, which keep one probe per gateway in flight however many transfers wait. The first stall with phones ran on separate machines: 3 shards,
4,700 transfers/s, 6 gateways per shard, and one shard without a quorum for 90 s. From the stall on almost nothing settled on any shard, and nothing recovered in the 90 s after it.

## Two faults of the benchmark

- A load process allowed as many phones as connections. Waiting phones hedge, so their hedges took every connection, and each dial waited in one queue until its timeout. A process now runs a third as many phones.
- One or two processes ran all phones of a shard, with some of the next shard's. Wallets that only use phones are now spread over all processes.

## What the product did

A phone cannot tell a stalled shard from gateways that withhold its result. Without the stall reports below, it hedges after 1, 2, 4, 8 and 16 s, and then every 25 to 30 s. Each hedge is a TLS handshake, and each stayed open for 25 s, so a waiting phone held up to six
connections. It now closes those between its oldest and its newest once they are overdue, and holds two. Only a unit test measures that change by itself.

The handshakes remain. With all three changes, one shard ran at 1,560 transfers/s, 91% of them from phones, with 12 gateways on three four-core machines and the load on six.

| Period | Gateways' machines | Load machines | Results |
| --- | --- | --- | --- |
| The stall, from its fifth second on | 86 to 99% busy | 88 to 100% | None, as it must be |
| The first certificate | | | 618 ms after the quorum's return |
| The next 10 s | 92 to 94% | 100% | 580 per second |
| The 30 s after that | 88 to 93% | 100% | 2,200 per second |

102,000 of 195,000 transfers had no verified result when the run ended, 40 s after the stall. The load machines were saturated, so the run does not show how fast the gateways alone would drain. Eight balance reads were
recorded with headers of up to 13.2 s. We assumed that the SDK checked the age as its last step, and that the starved load process had recorded them late. [It did not](combined-run-gaps.md#on-a-machine-of-its-own).

## Searches for the gateway list

A run with only a tenth of the wallets' transfers from phones saturated its load machines too. A profile showed more time in searches for the gateway list than in payments. Each `pending` refusal, and any attempt that was
still connecting at a tick, started a search that needed three operators, among the gateways of all shards. The search doubled its requests every 0.5 s, so a slow link or a starved client asked every gateway of the network.

While a gateway holds the request, one operator now ends the search, and a search waits three round trips before it doubles. These are the counts for 587 phones in a stall of 60 s, with 8 gateways and no overload.

| Build | Payment requests | List requests | Connections |
| --- | --- | --- | --- |
| Before | 3,510 | 1,551 | 5,022 |
| After | 3,501 | 192 | 3,731 |
| `pending` starts no search | 3,507 | 8 | 3,557 |

The last was dropped, because servers that respond `pending` for ever would keep a phone from the new list. The gain under overload was not measured by itself.

## Stall reports

| Option | Verdict |
| --- | --- |
| The gateway keeps the transfer and closes the connection, and the phone polls | This entry had named it as the next to try, and it was rejected on paper. At a quarter of the capacity, a stall of 90 s leaves 22 s worth of handshakes, and every phone needs one after the stall. It is now only what a full gateway does. |
| One gateway says that its shard is stalled, and the phone stops hedging | One Byzantine gateway could then delay a payment. |
| The gateway proves the stall with members' signed reports | It needs a new signed message, and would save one handshake of two. A proof cannot say that the stall continues. |
| **Gateways of two operators report the stall, and hold the phone's requests until the result** | Chosen. The first hedge is unchanged, so one Byzantine operator gains nothing, and the result needs no handshake. Two colluding operators can now delay a payment that asks them first by 30 to 90 s instead of 2 s. |

[The gateway's page](../docs/internals/gateway.md#phones-in-a-stall) has the current rules, which the next two sections changed. `scenarios/stall-phones.toml` has two one-core gateways, 455 phones a second and a stall of 50 s, which leaves 25,000 transfers waiting.
Before the stall a gateway used 30 to 37% of its core, so the load is somewhat above the intended quarter. `nalora-bench run` cannot run it: its load shares the limit of 20,000 open files with the process that restarts the validators.
`scripts/run-with-load-processes` starts six load processes instead.

All runs had 8 cores of a shared 32-core Xeon machine, which other work also used. The times are seconds from the quorum's return to the verified result of a waiting transfer. A run ends 55 s after that return.

| Run, in order | Load average at start and end | p50 | p90 | p99 | Last | Without a result | `LIVENESS` violations | Gateways' µs per transfer |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 34, 25 | 13.0 | 31.6 | 40.7 | 44.9 | 0 | 21,328 | 4,691 |
| After | 52 at the end | 2.6 | 3.7 | 4.0 | 4.0 | 0 | 1,210 | 2,394 |
| Before | 73, 91 | 25.1 | 44.3 | 54.4 | | 218 | 25,100 | 4,025 |
| After | 91, 23 | 2.8 | 4.3 | 20.0 | 26.8 | 0 | 5,583 | 2,472 |
| Before | 23, 20 | 29.2 | 54.6 | | | 2,516 | 32,410 | 8,912 |
| After | 20, 11 | 2.0 | 3.6 | 3.8 | 3.9 | 0 | 632 | 2,223 |
| Before | 11, 7 | 4.8 | 18.7 | 24.5 | 27.9 | 0 | 15,777 | 3,307 |
| After | 7, 22 | 2.5 | 4.0 | 13.0 | 24.4 | 0 | 4,379 | 2,556 |
| After, with about 30% of the CPU time stolen by the host | 69, 43 | 11.5 | 52.4 | | | 2,686 | 28,843 | 3,597 |

Two faults of the first version each had one run, so their gains are not separated from the noise.

| Build | p50 | p90 | Cause of the rest |
| --- | --- | --- | --- |
| The first, in two runs | 3.7, 4.9 | 14.0, 28.0 | With a timer for each of 12,000 requests, the runtime spent 15% of the gateway's CPU time scanning timers. |
| Requests share timers | 2.5 | 13.3 | From 35 s into the stall, gateways released phones' only requests while they still held spare ones. We had not expected that an address's early requests belong to hundreds of small sources, which the pool protects. |
| A spare request of any source yields | 2.6 | 3.7 | |

With two shards of three gateways, a third of the transfers across shards and 120 transfers/s, both builds ran at the same time and kept every promise. The gateways used 5,441 µs per transfer instead of 8,474.
At 700 transfers/s both failed, with 16,687 transfers without a result against 18,122 before, and with the late balance reads described above. The machine had a load of 46 to 77, and the new build's load was up to 16 s behind its schedule.
Starved runs of both builds were also flagged for `EXACTLY-ONCE`. That check counts a debit without a verified credit and an unread final balance, which is the probable cause; their records were not kept.
On an otherwise idle machine, one run of 5a05126 at 700 transfers/s settled all 48,622 transfers. It held every promise but `LIVENESS`, which 403 waits violated.

The same starved machine had to serve for the healthy case: `phones-small.toml` with two shards and 10 to 12 s. The figures are the phones' same-shard p99 in ms.

| Case | Before | After |
| --- | --- | --- |
| 600/s, alternating | 639, 816, 873 | 1,283, 1,055, 803 |
| 250/s, each pair at the same time on the same cores | 1,031, 1,071, 1,117 | 1,328, 1,106, 966 |
| 200/s with round trips of 1 s, alternating | 8,152, 7,826, 4,349 | 4,473, 4,494, 4,746 |

In the simultaneous pairs the medians differed by at most 8%, and the gateways' CPU time by at most 4%. A smaller change of p99 than about 30% would not show in these runs.

## Three operators, and detached requests

That design left three faults. Two colluding operators delayed a payment by 30 to 90 s. A phone without a held request waited for up to 1.5 times the sum of its age and 15 s, which reached [134 s](combined-run-gaps.md#on-a-machine-of-its-own).
And 12,000 handlers woke at once after a stall, so that new handshakes timed out.

| Option against false reports | Verdict |
| --- | --- |
| Members sign that they see no block | It would stop any number of operators, with one connection per phone. It needs a new signed message and the phone's clock, and one gateway could withhold a result until the evidence expires. Not built. |
| A third full request | Rejected on paper: 118 phones/s per gateway would need 350 handshakes/s, and a small machine saturates near 250. |
| **A third connection that names its purpose by ALPN, which a stalled gateway closes before the key exchange** | Chosen. In the SDK's test, two colluding operators cost 2 s. Three can still cost 30 to 90 s. |

### The machine

All runs had 12 cores of a shared 32-core AMD EPYC virtual machine, and are not comparable with those above. Its host stole about half of the time of cores that were often idle, so the runs from the fifth row on kept those cores
busy with loops of the lowest priority. Its memory also slowed down in a cycle of about 1.25 s: a random access to 16 MiB took from 42 to 1,500 ns, and results arrived in the same cycle.
We found that only after several runs. From then on the table has the mean of that access time during the drain. The noise exceeds most single changes, so their gains are not separated.

### `stall-phones.toml`

The times are seconds from the quorum's return, as above. Each row includes the earlier changes. Runs marked ‡ ended earlier than the scenario does.

| Build | Access, ns | p50 | p90 | p99 | Last | New phones' longest wait | `LIVENESS` violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before; 4,196 without a result | | 18.1 | | | | | 34,454 |
| Before | | 4.6 | 26.6 | 35.4 | 42.0 | 41.1 | 20,745 |
| Before | | 5.5 | 25.9 | 36.5 | 45.1 | 43.9 | 20,344 |
| ALPN roles, and responses in turns of the admission queue; twice | | 5.0; 3.9 | 8.5; 8.6 | 20.7; 20.6 | 38.1; 37.1 | 33.4; 33.8 | 21,141; 14,700 |
| The same, with busy cores | | 3.1 | 4.9 | 5.4 | 14.2 | 24.0 | 10,124 |
| Proofs before the turn, and the backlog's sources not earned; 3 without a result ‡ | | 5.4 | 7.3 | 10.4 | 15.1 | | 21,932 |
| Detached requests | | 5.7 | 8.2 | 17.1 | 34.7 | 33.5 | 22,321 |
| A postponed garbage collection ‡ | | 3.2 | 4.6 | 4.9 | 13.9 | 1.8 | 7,962 |
| 14,336 held requests instead of 12,288; 104 new phones without a result ‡ | | 3.2 | 4.5 | 4.7 | 4.7 | | 11,420 |
| Proofs in the turn again, and the load's odd ports ‡ | | 3.2 | 5.6 | 5.9 | 5.9 | 1.7 | 8,018 |
| The same, 4157a12 | 200 | 4.2 | 7.2 | 7.6 | 10.6 | 23.7 | 14,677 |
| Closing later, and concurrent refusals count once | 280 | 4.4 | 9.9 | 11.4 | 25.2 | 14.5 | 14,748 |
| No search after a report, and spread reconnections, 85f8f7b | 270 | 3.8 | 7.0 | 14.7 | 30.8 | 13.6 | 11,273 |
| Closing at once again, 51ae5d8 | 360 | 4.5 | 7.6 | 8.6 | 26.4 | 14.2 | 14,451 |
| The same with `load.rate=220` | 410 | 3.5 | 5.2 | 6.0 | 6.0 | 1.6 | 5,736 |
| Spares respond last, with `load.rate=220` ‡ | 350 | 2.5 | 4.2 | 5.0 | 5.1 | 4.2 | 1,885 |
| The same at the full rate; the load was 19 s behind, and 19,037 had no result | 10,500 | | | | | | 51,385 |

- **Detaching** reduced a full gateway's goroutines from 25,400 to 13,900, and their stacks from 267 to 138 MB. We had expected a few KiB per request, but `crypto/tls` keeps its buffers, and the peak resident memory hardly fell.
  In a profile a detached response takes about 95 µs, of which 20 µs read the same header from the disk again. A cache of one header proof would save those.
- **A collection** took up to 0.85 s of CPU time, and the backlog's allocations usually started one.
- **Proving before the turn** avoided the disk, but grew every goroutine's stack at once and delayed the event loop by seconds.
- **Closing later** (81dbff9) gained nothing. A close had looked dearer than a write only because it sent the corked packet.
- **The load's local ports.** Beyond 14,116 connections to one gateway, Linux searched all even ports for each dial. That took 29% of the load's CPU time in the drain.

### Gateways that restart in the stall

This variant has three gateways, 220 transfers/s and a stall of 90 s. Two gateways are killed 13 and 7 s before its end, for 9 and 10 s, as in `combined-committees.toml`. 19,800 transfers wait.

| Build | p50 | p90 | p99 | Last | Without a result after 55 s | `LIVENESS` violations |
| --- | --- | --- | --- | --- | --- | --- |
| Before, on the same cores as the next row at the same time | 22.2 | 53.4 | | | 1,912 | 17,948 |
| Up to "concurrent refusals count once" | 32.2 | | | | 2,501 | 21,168 |
| 85f8f7b, alone | 2.8 | 7.5 | 11.1 | 14.4 | 0 | 9 |
| Before, alone | 18.1 | 36.2 | 45.7 | 49.2 | 0 | 15,917 |

The first pair starved each other. Reading the code for a cause, we found that phones whose gateway fails all reconnect at once, and after a refusal each searches for the gateway list on three more connections. 85f8f7b removes both.

## Stall proofs

`combined-committees.toml` at 4b58f25 ran with `load.phone_share=1` on separate one-core machines, with 15 gateways per shard at about 100 phones/s each. The gateways were 35 to 65% busy before the stall of 90 s.
Those of the stalled shard were 100% busy from about its 25th second, and one accepted 85,000 connections. 33 of the 36 load machines left no record. The one that we examined had run out of memory, at about 250 KB per waiting phone.
Such a gateway manages about 250 handshakes/s. In a stall it gets 140 new phones/s, including those that wait for a credit, and each phone needed two handshakes and a third connection.

This entry had rejected signed statements twice, and had added one rule for each failing run instead. Now the gateway proves the stall. The roles, spares, checks, operator counts and rechecks are deleted; 51ae5d8 has them.

| Question | Options and verdict |
| --- | --- |
| Threshold | Only two thirds would show that no block can be finalized whatever Byzantine members do, but the stall leaves 61 to 65% online. Half would fail if 11% of the stake then refused to sign. **A third** shows that the honest, connected members are no quorum. Whoever can falsify that can also stall the shard. |
| Interval, for a lifetime of 20 s | At 15 s, a proof can expire about 3 s after the stall, before the gateway has responded. At 10 s a full gateway writes 1,400 reports/s. **12 s** was chosen on paper. |
| Cost of repeated proofs | One batch verifies 12 statements, of 879 bytes, in 166 µs. So hash chains were not built. Verifying a sample would lose the bound of one lifetime. |
| An overdue epoch | Asking witnesses for each proof would cost more handshakes than hedging. Never asking would let a third of a retired committee delay a phone for ever. They are asked **every 5 minutes**. |

"Before" is 804c573. The machine was the shared one above, without the loops that keep its cores busy. Runs marked † could use all 32 cores, and the others shared 12 with other work, so the noise is large.
The times are seconds from the quorum's return. The gateways' open files are the peak of their sum, and CPU times are sums over the run. The runs with two shards have three gateways each, and a third of their transfers cross.

| `stall-phones.toml` | Build | Load average | p50 | p90 | Last | Without a result | `LIVENESS` violations | Gateways' open files | CPU s of gateways, load |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Unchanged | Before; its load was 37 s late | 21, 91 | | | | 18,414 | 51,119 | 6,610 | 76, 579 |
| | Before † | 9, 21 | 6.6 | 17.9 | 44.3 | 0 | 22,509 | 27,591 | 179, 717 |
| | After | 29, 43 | 7.5 | 15.2 | 37.4 | 0 | 26,639 | 23,699 | 153, 462 |
| | Before | 69, 43 | 21.4 | | | 8,437 | 38,920 | 13,834 | 133, 785 |
| | After | 43, 44 | 10.9 | 18.1 | 50.0 | 0 | 26,791 | 22,354 | 147, 489 |
| Two shards, 700/s | Before † | 6, 29 | 4.8 | 11.9 | 30.5 | 0 | 15,610 | 34,958 | 295, 691 |
| | After | 43, 26 | 4.4 | 6.3 | 24.0 | 0 | 14,805 | 22,664 | 207, 354 |
| The same with epochs of 40 s | After; its load was 44 s late | 44, 114 | | | | 34,390 | 76,121 | 17,950 | 232, 961 |
| The same at 350/s | After | 62, 87 | | | | 8,385 | 23,162 | 11,908 | 237, 618 |
| | Before | 87, 95 | | | | 9,290 | 24,149 | 19,174 | 238, 665 |

With two shards at 700/s, the load's peak memory fell from 3.8 to 2.6 GiB. With one shard it stayed at 2.7 GiB; there the gateways had room for few spares.

The last three runs were also flagged for `EXACTLY-ONCE`, and the first of them for `ISOLATION`. The ten examples in its report were debits without a verified credit. Their stall lasts past the end of its epoch, so each
result needs witnesses. In the SDK's mock that costs a phone two more connections and three more requests, all at the moment when the shard resumes.

### Tests

| Deleted or replaced | Replacement |
| --- | --- |
| `TestPhoneAsksThreeOperatorsOnceInAReportedStall`, `TestLongReportedStallCostsAPhoneFewRequestsAndNoDelay`, `TestTwoGatewaysConfirmAStallIfOneOperatorRunsAll` | `TestProvenStallCostsOneConnectionPerShardAndNoDelay` |
| `TestStallReportExpiresOnASilentConnection` | `TestGatewayThatWithholdsAfterAStallCostsOneProofLifetime` |
| `TestOnlyAGatewayAtTheHeightOfAThirdOfTheStakeReportsAStall` | `TestGatewayReportsOnlyAStallProofOfItsOwnHeight`, and the stall tests of `internal/core/health` |
| `TestFullGatewayReleasesSpareRequestsAndThenNewOnes` | `TestFullGatewayReleasesNewRequests` |
| `TestPhoneWithAHeldRequestRarelyRetriesFailingGateways`, `TestPhoneKeepsTwoReportingGatewaysBesideASilentOne`, `TestReleasedPhonePollsRarelyAndPaysOnce` | The same with lower limits. The first two are renamed. |
| `TestClosedHandshakeOfASpareOrCheckIsARelease`, `TestStalledGatewayClosesACheckAndWhenFullASpare`, `TestHeldSpareRespondsAfterLaterRequests`, `TestSpareRequestOfASmallSourceYieldsToALargeSource` | None: their subject is deleted. |

Each of 23 mutations that disable one new rule failed a test.

## Stall proofs on separate machines

[Two runs of 4edd273](earlier-fleet-figures.md#phones-in-a-stall) show that the stall itself now fits: a gateway accepted 121 to 128 connections per second from the stall's tenth second on, which is one per phone.
The recovery does not. For four to eight seconds the two shards settled 3,000 to 8,000 per second, and then the connections took over. These are consecutive samples of 4 s on one first-tier gateway, from 1 s before the quorum's return:

| Sample | New connections until the next sample | Refused so far | Tunnel's share of the machine |
| --- | --- | --- | --- |
| 1 | 1,119 | 94 | 34% |
| 2 | 5,552 | 874 | 46% |
| 3 | | 5,354 | 64% |

The likely cause is that the backlog needs at least 20 s, while proofs expire 5 to 16 s after the stall, and each of those phones then hedges and retries. We did not trace the phones.
A longer wait for a request that is still held would also lengthen the delay that a Byzantine gateway can cause, and was not tried. A drain within the bound also needs cheaper responses or more gateways.

## What remains

[LIV-1](bugs/liv-1-phones-after-a-stall.md) later traced the phones, and replaces the first four items.

- After a stall that lasts past the end of its epoch, all waiting phones ask witnesses at once, and overload the gateways.
- If a gateway needs more than about 6 s for its backlog, proofs expire meanwhile, and those phones hedge.
- The scenario violated `LIVENESS` in every run. Whether it holds on a machine with steady memory is unknown.
- New phones' handshakes precede the backlog, and took about half of the gateway's CPU time in the drain.
- Released phones poll every 7 to 14 s, so once all gateways are full, the handshakes grow linearly with the stall.
- While over two thirds of the stake is down, no gateway can tell a stall from being cut off, and phones hedge as before.
- Stall proofs have not run with all faults of `combined-committees.toml`.

## Runs of version 5

The first two rows are of eee1e630 or its successor on 16 cores of a shared AMD EPYC machine, and the others of 79231921 on 32 cores of their own. Times count from the quorum's return.

| Scenario | Waiting transfers | Outcome |
| --- | --- | --- |
| `stall-phones.toml`: 50 s, two one-core gateways | 25,000 | Every promise held in three runs, and the last result came within 1.7 s. Of three runs of 667204a4 on a disturbed host, one violated `LIVENESS` with 4.9 s. |
| The same with three gateways and epochs of 30 s | 25,000 | In two runs 99% verified within 2.5 s, and the last after 3.2 s. Four and five waits left `LIVENESS` undecided. |
| `stall-epoch.toml`: returning wallets at three one-core gateways | 101,000 | In one run all verified, half after 5.4 s and the last after 6.7 s. |
| `combined-committees.toml`: 90 s past an epoch's end, with two gateways restarted | 180,000, a tenth from phones | In one run, the first certificate came after 2.1 s and the last result after 23 s. The load was saturated, so `LIVENESS` was undecided. |
