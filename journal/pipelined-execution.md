# Early execution, larger checks and lookups off the loop

The goals: 1.8 times fc9d777's rate per validator core without AVX-512 and 2.5 times with it, 3.2 times one core on four, and 1,000,000 transfers/s on eight. **All are missed.** [Where the time goes](saturated-shard-of-version-5.md) has the result.

Early proposals were [deleted later](load-allowance.md#what-was-chosen).

## Why a real shard is twice as slow as the microbenchmarks

| Suspect | Finding |
| --- | --- |
| The machine | **The main cause.** On one Zen 3 machine, one build takes 4.7 to 4.8 µs per transfer as the only busy core (`BenchmarkCapacity`), 6.9 to 7.7 on eight cores, 7.9 as one of 13 validators and 8.4 to 9.0 as one of 25. TLS and sockets, which only the last two have, are 1 to 3%. Sibling hyperthreads and the shared cache would explain it, but the guest sees neither its topology nor counters. On Zen 5, the same AVX-512 addition takes 74 ns on a quiet machine and up to 165 on a busy one. |
| Small signature checks | They stopped at 2,048, and a verifier that starts at once shrinks them until they fill its share of the core. |
| Prefetches | On a busy processor, loads still missed after `PREFETCHT1`. |
| Gateways and the load | They take 54 to 56 µs per transfer, and have 7 of the 32 cores. That caps one machine at about 127,000/s, or 1.5 times fc9d777, whatever a validator costs. |
| A serial view | On separate machines, healthy members were 25 to 48% idle while blocks were at their limit. |

## Each change by itself

The Zen 5 machine was shared, and its speed varied by up to 2 times. So "concurrent" builds ran at the same time on one core under `perf`, and saw the same interference. Other rows ran one after the other. A figure is one run.

| Change | Measure on Zen 5 | Without | With |
| --- | --- | --- | --- |
| Sorted instead of linked buckets, prefetching four additions ahead | ns per signature in a check of 16,000, concurrent: AVX-512; AVX2 | 1,069; 2,411 | 907; 2,231 |
| | The same in a check of 2,048, which is not comparable with the row above | 959; 2,966 | 975; 2,914 |
| That, and checks that grow under a backlog | `BenchmarkCapacity`, µs per transfer, concurrent: AVX-512; AVX2 | 2.99; 5.56 | 2.88; 5.29 |
| `PREFETCHT0` | `BenchmarkExecute/local`, ns per transfer, concurrent, twice | 2,574; 2,877 | 2,032; 2,234 |
| That, and lookups before the serial loop | `cross_shard`, concurrent. The lookups are for several cores, and gain nothing on one. | 3,180 | 2,629 |
| Early proposals | `BenchmarkCapacity`, thousands per second on 1; 4; 8 cores | 362; 485; 729 | 324; 708; 786 |
| | Two shards of five validators with 0.28 to 0.36 cores each, regional delays and a third crossing | 98,656/s | 105,945/s |
| Blocks of up to 30,720 | `BenchmarkCapacity` on 4 cores, twice | 728; 609 | 990; 881 |
| | On 8 cores | 1,007; 800 | 1,077; 975 |

An early proposal changes no rule of consensus. A real second view in flight would need votes on a parent that is not notarized. Storing the early block at once was rejected, because a restart ceremony takes stored blocks as possibly final.

## Failures

- **The first version of the larger blocks halved the rate on separate machines:** 39,000 and 45,000/s under overload, against 66,000 for fc9d777, with 25 changes of the leader in 35 s. Empty views raised the limit, so a load step met blocks
  of 30,720 on slow members. By reading the code, a new leader's first block could then wait for two checks of 125 ms and for the rollback of an early block. The limit now exceeds 12,288 only while full blocks are quick, checks take 60 ms, and an
  unused early block is rolled back in advance. The throttled shards above had three timeouts before the first and the last of those changes, and none after. They never collapsed, and that fix was not enough: [separate machines](one-shard-on-separate-machines.md#the-third-series) collapsed again, until one-core validators stopped using early proposals.
- **Large blocks also emptied the gateways' windows.** Three gateways keep 74,000 transfers in flight, and a transfer stays there for about four blocks. 13 validators were 71 to 74% busy, and settled 90,000 to 99,000/s. With blocks of at most
  a quarter of the pool, they were 91% busy at 115,000/s.
- Checks of 16,000 with linked buckets were slower than those of 2,048 with AVX-512, because a list permits prefetching only one addition ahead. The sort costs about 60 ns more.
- No gain: varints without branches (66 against 82 ns), and advising whole large pages around the slabs. Collapsing the whole heap into large pages gained 5% of execution, and was not kept for its memory.

## What stands in the way

- **One core.** Signatures are 47% and execution 35%, half of that in SHA-256 without AVX-512. A signature needs 30 point additions even in the largest check, each of 1,390 vector operations per four lanes. The formats need about 40 SHA-256 blocks per transfer.
- **Eight cores.** The event loop was busy for 1.0 µs per transfer on Zen 5: 0.61 executing, 0.13 hashing, 0.07 appending and the rest in the pool and commits. Later changes removed stalls and rehashing there, and were not timed by themselves.
  Zen 3 reaches 750,000 to 830,000/s with 5.5 to 5.9 cores busy. Receipts as compact descriptors, and undo entries without the hashes, are the next steps.

Computed, and not built:

| Design | Gain | Why not |
| --- | --- | --- |
| The gateway sends the eight lanes' sums of the key terms under public coefficients. The validator checks them with secret ones, which shortens key scalars from 253 to 163 bits. | 20% of the sum, or 5% of a validator | A second sum on the gateway, and a new cryptographic argument |
| AVX2 products with signed limbs that stay in floating point | 14% of the sum | New bounds for every kernel |
| Coefficients of 64 bits | 20% of the sum | A weaker check |
| Feeds that name batches, and rotating uploads | Not computed | Not started |
