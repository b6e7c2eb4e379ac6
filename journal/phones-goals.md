# The goals for phones and firms, as measured

Each figure is one run, and the SDK is the client unless the row says otherwise.

| Machine | |
| --- | --- |
| Quiet | 32 AMD EPYC cores of their own |
| Shared | 16 cores of a Zen 5 machine whose other programs ran at idle priority, at a load average of 100 to 300. It was most disturbed in the third runs of aee93bf1, whose results are in brackets. |

| Goal | Method | Measured | Verdict |
| --- | --- | --- | --- |
| A returning wallet costs gateways a fifth of version 4's CPU time | `returning-phones.toml`, quiet, 62ea2672 alternating with fc9d777, which needs three gateways | 145, 132, 132 µs against 1,055, 1,021, 1,076: 13% | Met |
| State a browser's and a first contact's | [19528d2f](datagram-admission.md#cost), not repeated since | 1,203 to 1,239 µs, quiet; 1,114 µs, shared | |
| Its p50 at a round trip of 80 ms is 200 ms | The first row's runs | 113, 111, 110 ms against 313, 310, 314 | Met |
| 100,000 phones verify within 5 s of a stall and an epoch change | [`stall-epoch.toml`](#100000-phones), quiet, c15db8ef | The last after 17.5, 10.4, 5.7 s, with 13%, 3% and 0% of the time stolen. Shared, 101d8d71: 18.6 s. | **Missed** |
| They take 2 KB each | The table's charge for a transfer and two watches | 2.9 KiB | **Missed** |
| At ten times the capacity, 90% of it settles | `phones-overload.toml` in seconds 2 to 7, quiet, 62ea2672, two networks at a time. A tenth of a core is rated at 400 datagrams, 2,500 transfers of 30 firms, or 50 browsers per second. | Datagrams 510, 458, 510 | Met |
| | | Firms 2,521, 3,263, 4,949 | Met |
| | | Browsers 39, 40, 45 | **Missed** in two of three |
| | The same with 100 browsers per second, which is ten times the operator's planning figure; shared, aee93bf1 | 42, 42, [96] of a planned 10 | Met |
| Normal 3 s after it ends | The same runs. The whole core returns, the load continues, and the figure is the p99 of the transfers that start 3 to 4 s later. | Datagrams 4,458, 166, 1,175 ms; firms 1,606, 700, 64; browsers 3,927, 4,757, 1,432; 100 browsers per second 15, 12, [17] | **Missed** |
| | `BenchmarkDatagramOverload`, a whole core and light phones; shared, aee93bf1 | 8,813, 8,373, [7,636] of a rated 4,000 settle. Afterwards over 1% of the new payments have no result within the run. | **Missed** |
| Beside a flood, the honest p99 is within 1 s | `BenchmarkDatagramFloods`, light phones; shared, aee93bf1 | In ms: no ticket 22, 41, [43]; forged 22, 18, [57]; replays 30, 315, [**1,185**]; queries 19, 16, [**2,412**]; a ticket holder [353, 340](https-overload.md#a-ticket-holders-flood), [411] | Met in two of three |
| An unvalidated address gets at most three times its bytes | `TestAddressGetsThreeTimesItsBytesUntilItEchoesItsOwnToken` | Passes | Met |
| 300 firms' clients settle 90% of one client's rate | `many-firms.toml` for 6 s at 25,000/s, which does not saturate the single client; shared, aee93bf1 | 24,774, 24,734, [24,736] against 24,911, 24,903, [24,882] | Met |
| With half retries, all settle with a p99 within 1 s | The same with one client, 20,000/s and `load.retry_share=0.5` | All settled; 22, 18, [**1,256**] ms | Met in two of three |
| Beside a gateway with a fifth of its CPU time, p99 is within 1 s | `slow-gateway.toml`, quiet, 62ea2672 | 787, 782, 782 ms | Met |
| A second host at 1.6 Mbit/s pays within 3 s | [eee1e630](client-state-machine.md#measurements), shared, not repeated since | 325 to 484 ms | Met |
| A waking wallet costs 2 ms | `wake-shard.toml`; shared, aee93bf1 | 1.19, 0.98, [1.81] ms | Met |
| | `wake-crowd.toml`, quiet, c15db8ef | 2.52, 2.16, 2.18 ms | **Missed** |
| 200,000 verify within 10 s on the fleet | [One run of 93379dbb](fleet-of-version-5.md#the-three-failures-at-once) | The median waited 14 s for a core of the load's machines | **Missed** |
| Payments' p99 rises by at most 10% meanwhile | `wake-shard.toml`, as above, with a few hundred payments in the wake-up | +25%, -2%, [+111%] | **Not shown** |
| | `wake-crowd.toml`, as above: same-shard transfers | -4%, +14%, +23% | **Missed** in two of three |

## 100,000 phones

Three runs of `stall-epoch.toml` at c15db8ef on the quiet machine, whose host withheld CPU time in two of them. About 100,940 phones waited, and times count from the quorum's return.

| Stolen time | The shard resumed, ms | p50, s | p99, s | Last, s | `LIVENESS` | Settled of 108,854 | Largest gateway, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 13% | 517 | 13.4 | 15.9 | 17.5 | **Violated** | **108,850** | 941 |
| 3% | 327 | 8.9 | 10.3 | 10.4 | **Violated** | All | 983 |
| 0% | 307 | 4.9 | 5.6 | 5.7 | Undecided | All | 963 |

The four phones without a result were still reading the fee when the run ended. One had started 0.6 s after the stall, and 21 s before that end. They were not traced.

**Stolen time is not the only cause.** One unpinned run of 101d8d71 on the shared machine, with 1% stolen, had a p50 of 12.9 s and its last result after 18.6 s, and violated `LIVENESS`.
Nine phones had no result: six were reading the fee, and three had been refused as `OVERLOADED`. So the gateways have no headroom at this size. Why the delay triples was not measured.

A quarter as many no longer show the fault. `stall-phones.toml` with three gateways and epochs of 30 s held every promise in three runs of 101d8d71 on the shared machine's 16 cores, with the last result after 1.8, 2.0 and 2.2 s.
That was the only case of `TestLongKnownIssuePhonesAfterStall`, which now runs `stall-epoch.toml` too.

## The unchanged scenarios

All ran on the quiet machine. Times count from the quorum's return, or from the wake-up.

| Scenario | Commit | Outcome | Time that the cores waited for their host, s |
| --- | --- | --- | --- |
| `stall-phones.toml` | c15db8ef | **Every promise held in all three runs.** The last of 24,932 waiting transfers had its result after 2.1, 1.5 and 1.7 s. | 297, 3, 15, with the next row |
| `wake-crowd.toml` | c15db8ef | **Every promise held in all three runs.** All 10,000 wallets verified, the last after 9.5, 4.6 and 4.9 s. | |
| `combined-committees.toml` | a025ee2c with the change of 101d8d71 | **`LIVENESS` was undecided in all three runs.** No promise was violated, and all 609,359 transfers settled. The shard resumed after 2.4, 1.5 and 1.3 s, and the last result came after 12.3, 10.0 and 10.5 s. The load fell 2.6, 2.8 and 5.3 s behind. | 37, 15, 38 |
| | One run of 62ea2672, and two of 82a0c5cf | The same verdict, with 2.2, 2.3 and 1.6 s, and 10.1, 11.2 and 13.5 s. The last result took 23 s at 79231921. | |

`TestDatagramsSurviveLossReorderingAndAChangingAddress` (an MTU of 1,280, 5% loss, and duplicates) and `TestWalletWithoutUDPFallsBackAndRemembersThat` passed three times before 101d8d71, and three times with it.
[The review against RFC 8915](review-against-rfc-8915.md) found one bug, which is fixed, and fuzzed the parsers.

## What stands in the way

| Miss | Obstacle |
| --- | --- |
| 100,000 phones in 5 s | Each phone gets two notices and a result, and [about 85% of a notice's cost is `sendmsg`](handshakes-under-overload.md#measurements). An earlier profile gave 0.2 ms per phone, or 6.5 s of three cores, and the best run's 5.4 s after the first block are 0.16 ms. The goal permits 0.14. Fewer packets would need fewer witnesses. |
| 2 KB | The transfer alone takes 1.9 KB with its entry in the pool, and each of the two witnesses' watches 0.5 KB. |
| Browsers at 90% | A tenth of a core saturates near 62 per second. [Hedges to the only gateway, searches and refusals](https-overload.md#connections) take a third of that. |
| Recovery in 3 s | No client gives up, so 6 s at ten times the capacity leave a backlog. Browsers leave 2,700, and a core serves about 1,100 per second beside 500 new ones, which takes 4.5 s. New payments share their address with it, so no fair queue separates them. By reading, a reader that lags drops first attempts and retries alike. |
| `combined-committees.toml` | The check leaves any wait above 3 s undecided beside a restarted gateway. The quorum needs about 2 s to return, and 180,000 transfers then wait for 25 validators, which share 32 cores with the other shard and all clients. [The arithmetic](bugs/liv-6-combined-faults.md) gives 10 s. |
| 2 ms and 10% in `wake-crowd.toml` | Not profiled. Its wallets share the cores with the validators, the gateways and the load, so the p99 does not separate the gateways' part. |
| The wake-up on the fleet | Each wallet takes 6.5 ms of its own machine, so 200,000 in 10 s need 130 cores for the wallets alone. The gateways spent 0.21 ms on each. |
