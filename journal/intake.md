# A validator's intake: hints, packed batches and fewer messages

## Problem

With one leader per term, a saturated one-core validator spent about 14 µs of its machine per transfer of `realistic-shard.toml`, and 120,000/s allows 8.3.
About 6 µs of that came before execution: signatures 3.05 (square roots 1.2, buckets 1.3, challenges and scalars 0.4), decoding, TLS,
collection, and the kernel's share of receiving.

## Method

The shard runs had 25 one-core validators, 3 gateways and 3 load generators on separate Zen 5 virtual machines, for 15 s above capacity, in
alternating order. Their final balances were not read. Each series has two rounds, not three. Other changes landed between the series, so
only the rows of one series compare. Microbenchmarks ran on one pinned core of a busy Zen 5 machine, three times alternately.

## What a byte and a message cost

Three machines sent plain TCP messages to 12 one-core machines, for 4 s per row. The figure is the median receiver's busy time.

| Messages per second | 3 | 150 | 150 | 150 | 150 | 300 | 75 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Size | 1 KB | 1 KB | 100 KB | 150 KB | 200 KB | 100 KB | 400 KB |
| Busy | 4% | 11% | 18% | 25% | 28% | 33% | 26% |

That fits 0.34 ms per message and 6.4 ns per byte. The traffic of these machines is tunnelled, so a physical network should be cheaper.
Here a hint of 32 bytes costs 0.2 µs and saves a square root of 0.7 µs.

## Results on a shard

| Series | Build | Settled per second | Validator process, µs per transfer |
| --- | --- | --- | --- |
| 1, offered 100,000/s | Before | 45,127; 48,027 | 11.9; 10.7 |
| | **Hints** (2937faa) | 53,259; 61,272 | 9.9; 8.6 |
| 2, offered 120,000/s | Hints, the parser, and faster execution and storage | 70,026; 70,742 | 6.6; 6.7 |
| | **Packed batches** (e9a892d) | 74,993; 76,661 | 6.5; 6.5 |
| | **Also** spaced batches, reused buffers, hints for downloaded blocks, fewer heap samples (d3410ea) | 84,199; 81,369 | 5.9; 6.0 |

The four changes of the last row were not run apart. In one validator's profiles, reading frames fell from 0.23 to 0.11 µs with them, and
heap sampling had been 1% of the process. The spacing probably did little there: a later run had 18 blocks a second, and a third of that interval is
below the minimum, which was 20 ms. At 25,000/s the last two builds had p50 / p99 of 120 / 190 and 115 / 184 ms, in one run each.

At 60186da, with the final balances read and every promise held, one run each:

| Offered | Least time between batches | p50 / p99, ms | Validator process, µs per transfer | Median machine idle |
| --- | --- | --- | --- | --- |
| 25,000/s | 20 ms | 92 / 177 | 11.2 | 53% |
| 25,000/s | 50 ms | 134 / 221 | 9.4 | 62% |
| 60,000/s | 50 ms | 242 / 459 | 7.4 | 30% |

## Each change alone

| µs per signature, 30% from firms | IFMA, 256 | IFMA, 2,048 | AVX2, 256 | AVX2, 2,048 |
| --- | --- | --- | --- | --- |
| Before | 2.05, 1.97, 1.98 | 1.68, 1.51, 1.58 | 8.1, 10.4, 8.9 | 6.2, 9.9, 6.7 |
| Now, without hints | 2.10, 1.96, 2.22 | 1.50, 1.79, 1.80 | 7.6, 7.4, 8.9 | 6.1, 5.5, 6.9 |
| **Now, with hints** | 1.36, 1.34, 1.59 | 1.01, 0.96, 1.13 | 5.2, 5.0, 6.1 | 3.4, 3.2, 4.1 |

A table of keys with linear probing, padding without `append` and an unrolled choice of buckets (44f3b75) gave 1.51, 1.77 and 1.44 µs against
1.60, 1.74 and 1.85 on a busier machine, which is within the noise.

| Decoding a batch and computing its IDs | Bytes per transfer | µs per transfer |
| --- | --- | --- |
| Field by field, with hints (201 bytes without them) | 265 | 0.35, 0.34, 0.33 |
| A parser without a call per field (ff3e1f6) | 265 | 0.22, 0.23, 0.22 |
| **Packed** | 203 | 0.34, 0.34, 0.34 |

So packing spends 0.11 µs to save 0.4 µs of receiving on these machines. On loopback or a cheap network it is about even for a validator,
and still saves a gateway a quarter of its 25 copies.

## Why a wrong hint is not an error

If hints were part of a batch's ID, a wrong one could make the batch invalid, and the library's path would have to check coordinates that it does not
expose. As advice they need no agreement at all: a faulty sender can raise the cost of a batch to what it was before, and do nothing else.

Costs used to count the payload's length. With packing, a faulty gateway could then send an honest gateway's batch first, in a longer encoding, and
validators would disagree about its cost and so about the validity of a proposal. Every limit therefore counts the unpacked size.

## Roofline

At 82,000/s, in µs per transfer. The process's rows are from one validator's profile, and the network's are computed from the fit above.

| Part | Before | Now | Limit of this design |
| --- | --- | --- | --- |
| Signatures | 3.05 | 1.35 | 0.33 for the multiplier slots of 4.8 bucket additions, and about twice that beside a busy sibling thread |
| Decoding and IDs | 0.46 | 0.46 | 0.11 for six SHA-256 blocks |
| TLS and reads | 0.21 | 0.11 | 0.06 for AES-GCM |
| Bytes in the kernel and the tunnel | 1.3 | 1.3 | 1.0 for the signature, the key, the hints and the recipient |
| Messages | 0.75 | 0.6 with batches every 20 ms, and 0.25 every 50 ms | A trade against latency |
| **Total** | **5.8** | **3.5 to 3.8** | |

The aim was one half, and the result is 60 to 65%. The bytes did not fall, because hints take what packing saves.

## Tried without gain

- **Transparent huge pages** for the whole heap, by advising a large untouched allocation at the start. Page faults fell from 101,000 to 8,400 in
  a run, but the system time did not, because the host still maps each 4 KiB at its first touch. At 42,000/s the process took 10.4 µs against 10.5.
  At saturation it settled 75,635 and 70,103/s against 70,653 and 87,101, while other programs used some of the machines.
- **The scavenger** was the first suspect for the page faults. In 35 s a validator had 101,000 faults and grew to 86,000 resident pages, and
  the faults slowed as its growth did. So nearly all are first touches, and no setting was changed.
- **`SO_RCVLOWAT`**, to wake once per message: 26% against 28% busy at 200 KB, and 26% against 26% at 400 KB. Below TLS it would also need to
  know how much of a message is buffered.

## Computed and not built

- **One hint for two points.** From S = x₁ + x₂ follows x₁ = (S² + x₁² − x₂²) / 2S, and the squares are known from y. That halves the hints'
  54 bytes, which saves 0.17 µs here, but costs about 0.09 µs with IFMA and more than it saves with AVX2.
- **A cache of keys, or an account's index instead of its key.** It would save up to 42 bytes, but each link would have state that a lost batch breaks,
  and the ledger does not store an account's first key. Real wallets also pay too seldom to stay in a cache.
- **Wider windows and larger sums.** Windows of 10 bits need no fewer additions at 4,096 signatures, and of 11 bits only above 5,500. A sum of 4,096 with
  today's windows saves 6% of the additions and outgrows the L2 cache. Equal keys in a sum were merged already.
- **Reusing unpacked transactions.** Blocks, proposals and signature checks keep pointers to them for different times. Clearing and collecting them
  costs about 0.2 µs.
