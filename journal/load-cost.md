# The cost of the load

On separate machines the load took 77 to 100 µs of CPU time per transfer, some processes were idle while others fell behind, and an overloaded one never recovered. Each figure here is **one run**.

## CPU time

A batched transfer costs about 12 µs, and a request with its packets 130 µs or more. Most of the 1,200 firms send one or two transfers per request, so the cost is mainly that of many small clients, which the gateways pay too.
Each row adds to those above it. The machine was a shared Zen 5, the committees had four and seven members, and each run lasted 5 s.

| Change | Batched, 60,000/s, in µs | Phones, 4,000/s, in µs |
| --- | --- | --- |
| None but submitting once per millisecond; 64 and 846 before it, in other scenarios | 60 | 974 |
| One cache of valid signatures for a process's clients | 57 | 777 |
| 256 MiB of ballast for the collector | 58 | 742 |
| Three threads instead of 32 | 43 | 690 |

The noise is about as large as the middle steps. The cache took the signatures from 15% to 2% of the profile. Touching the heap before the start, and a ballast of up to 2 GiB on a host without nodes, were not measured by themselves.
**On the whole fleet the gain is small:** 70 µs at 450,000/s, with 21% in the scheduler of processes that each used one core of four, and 1.4 ms per transfer at the peak from phones.
What remains is flat: TLS, sockets, HTTP/2 and allocation in the real SDK. A lighter imitation of a client would be cheaper, and would no longer test it.

## Balance

Weighing rows alone left a process empty beside the largest firm, and saturated those of the small firms. The weights now count requests, connections, reads and waiting phones, in each period of a hot region.
Our first weights came from one machine, and on separate ones left half of the processes nearly idle beside the phones'. Counting waiting phones only for the number of processes put a stalled shard's 140,000 into eight of 25.

## Collapses

- **Phones without tickets.** A process fetched the tickets only after its firms had connected, 32 at a time. If the start came first, every phone used TLS. We first suspected the limit on open files.
- **A starved process.** Its phones wait for a shared CPU, time out, and hedge, search for lists and ask witnesses, which real phones with their own CPUs would not. We reproduced it with 450 transfers/s from phones, and 8% of a core for 14 s across an epoch change.

| Build | Settled of 17,905 |
| --- | --- |
| Before | 5,193. A dump showed 2,850 goroutines waiting for the mutex of the connection budget. |
| Without that mutex | 3,700 |
| Also starting phones only while the run queue is short | All, and it had caught up about 12 s after the fault |

A phone that finds every gateway down costs about 0.6 ms per second and 300 KB. The region outage of `targets/national-faults.toml` leaves *430,000* waiting, which need *260* cores.

## The merge

Synthetic records of 21 million transfers and 448 nodes took 79 s and 4.6 GiB on a busy machine, already with percentiles by selection. Parallel decoding and checks, building the queues only for a late row, and omitting `history.csv` made that 34 s and 4.3 GiB.

## Rehearsals

These used the `host` and `merge` commands on one busy machine. Larger ones, with 16 shards or 25 members beside 2,000 phones a second, starved the load and showed nothing about the product.

| Target | Size | Result |
| --- | --- | --- |
| `lost-leaders` | One full shard at 29,000/s | The longest gap was 631 ms. |
| `national-restarts` | Seven members, 290/s | Met. The slowest transfer took 2.2 s. |
| `national-skew` | Four members, 500/s, three hops | None of 3,660 forwards was rejected. The p99 of 1,079 ms missed its limit, mostly through phones without UDP. |
| `national-faults` | 25 members, 1,100/s, 3% phones | Met: 2.8 s at p99.99, resumed in 2.3 s, drained in 7.1 s. `LIVENESS` was undecided after the return. |

An earlier run of the last showed that no Byzantine validator had led, so the scenario now also pauses the leader.

## A flaky test

`TestReplacementByStaking` passes with every fsync delayed by up to 200 ms. At 250 ms the run ended before the retired validators could stop, so a run on one machine now waits for them. Transfers then also wait over 3 s, which fails any scenario test, and should.
