# Signature verification with AVX-512 IFMA, and with AVX2

## Problem

Every validator verifies every signature. The library takes 16 µs per signature in a batch, half of the 33 µs budget of a
transfer, and 45 µs once one signature in the batch is bad. An eight-lane prototype took 4.6 µs.

## Method

One core of an AMD EPYC (Zen 5, 3.15 GHz by a chain of multiplications), 146-byte messages, distinct keys unless stated. A busy
sibling thread slows any run by up to 2x, so the variants ran alternately three times, and each figure is the third fastest of 120
calls in the best run. Typical medians are 5% to 35% higher. In the same series the prototype's fastest rounds took 5.9, 4.8 and
5.2 µs at 64, 256 and 1,024 signatures.

| µs per signature at batch size | 1 | 17 | 32 | 64 | 256 | 2,048 |
| --- | --- | --- | --- | --- | --- | --- |
| Library, as first used (fastest of 20 calls) | 59 | 27 | 27 | 27 | 16 | 18 |
| **IFMA** | 38 | 4.4 | 2.9 | 2.6 | 1.9 | 1.5 |

## Each change alone

Each row removes one thing from the final code; compare it with the row above (2.57, 1.94 and 1.53).

| Variant | 64 | 256 | 2,048 | Gain of the change |
| --- | --- | --- | --- | --- |
| Straus for every size | 2.50 | 2.21 | 2.26 | Pippenger: 0.3 at 256, 0.7 at 2,048, none at 64; 0.4 slower at 32 |
| `crypto/sha512` | 2.84 | 2.25 | 1.86 | Eight-lane SHA-512: 0.3 |
| `edwards25519` scalars | 2.89 | 2.26 | 1.86 | Eight-lane Montgomery products: 0.3 |
| 45 additions per coefficient, about what a dense one costs | 2.78 | | | Sparse coefficients: 0.25 below 64 signatures |
| Scalars as `[4]uint64`, digits by arithmetic | 2.59 | 2.06 | 1.64 | A struct stays in registers: 0.1 to 0.2 |
| No merging of keys, 30% from Zipf-distributed firms | | 1.84 | 1.46 | Merging gives 1.77 and 1.32 |
| No merging of keys, one sender | | 1.85 | 1.46 | Merging gives 0.98 and 0.73, and costs 0.05 on distinct keys |
| No instruction scheduler | 2.54 | 1.95 | 1.51 | None, so it was removed |

The rest of the distance from the prototype, about 1.9 µs, comes from changes that share one kernel and were not measured apart: a
whole point addition per call, one carry per multiplication instead of two, accumulators kept as Y+X and Y-X, and table lookups by
transposing eight entries instead of 160 masked loads.

## Wrong guesses and failures

- A list scheduler with a latency model seemed necessary, because one multiplication has a dependency chain twice as long as its
  issue time. The processor's own reordering does as well. The scheduler is in the history, before the commit "Drop the
  generator's instruction scheduler".
- The first measurement showed Pippenger slower than Straus at every size. It was a noisy neighbor; hence the method above.
- A fallback hides a broken fast path: a Pippenger sum that always failed would still give right answers. The tests call each path directly.
- The `purego` tag also disables the library's own assembly (27 instead of 16 µs), so it is no way to measure the other path.
  `GODEBUG=cpu.avx512f=off` was, until it came to select AVX2.
- Considered and not built: 64-bit coefficients, as some BLS verifiers use (17% fewer additions, but a weaker bound than the
  library's); half-size scalars by lattice reduction (the random coefficient doubles their size again).

## Sparse coefficients

A dense 128-bit coefficient costs 32 additions and a table. The doublings of a 253-bit scalar are paid for anyway, so 24 signed
powers of two at random non-adjacent positions give 2^131 values for 24 additions and no table. A vector instruction needs the
same positions in all lanes, which would be unsound if lanes were summed: two signatures would differ in only 24 sign bits. Each
lane is therefore checked by itself, which also locates a bad signature to one eighth of the batch.

## One bad signature

At 256 signatures with one bad, the first such batch costs 4.9 µs each: the failed Pippenger sum, the lane sums, and one lane
verified singly. The next four batches skip the Pippenger sum and cost 2.8 µs. A batch of only bad signatures costs the lane sums
plus the 4.7 µs of single verification in groups of eight. On the library's path, chunks of 128 cut the cost of one bad signature
in 2,048 from 50 to 20 µs each, but slowed valid batches: on a Zen 3 core the library takes 18.4 µs at 128, 15.2 at 512 and 13.1 at
2,048, which made a saturated validator slower than before. It now tries 1,024 first, and chunks of 128 only after a failure. One bad
signature then makes a batch of 2,048 cost 1.6 times as much, and one of 256 three times.

## Distance from the roofline

The core issues two IFMA instructions per cycle. A multiplication of eight elements needs 56 multiplier slots (28 cycles) and takes
30; a squaring needs 18 cycles and takes 22. At 2,048 signatures the multiplier slots add up to 0.40 µs for the two square roots
and 0.42 µs for the additions, so 1.5 µs is 55% of the limit of this algorithm. The remainder is transposition, SHA-512, bucket
misses in the L1 cache, and the Go code that prepares each call. A single signature uses one lane of eight and is no faster than the library.

## AVX2

On Zen 3, which has no AVX-512, the library took 15 of 27 µs per transfer. Three designs were costed by counting vector
operations per four multiplications; one was built.

| Design | Operations | Why |
| --- | --- | --- |
| Ten limbs of 25.5 bits throughout | About 240 | Needs its own memory layout, and so a second copy of the Go code. |
| Double-precision FMA on five limbs | About 200 | The bounds depend on rounding, which the generator cannot track. |
| **Five limbs in memory, split in two for each multiplication** | About 250 | Same layout and same bounds as IFMA. |

With the same layout, every kernel has one Go declaration and two bodies, and the AVX2 body runs twice, on four lanes each time.
SHA-512 and the scalar products are translated too. The cost is 150 lines in the generator and none in the verifier.

Zen 3 on a shared host, µs per signature with distinct keys. AVX2 is the median of three runs; the library ran once, on a busier
host, and took 13 to 15 µs in large batches on a quiet one.

| Batch size | 1 | 8 | 17 | 32 | 64 | 256 | 2,048 | 256, one bad | 2,048, one bad |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Library | 37 | 29 | 26 | 28 | 24 | 22 | 21 | 79 | 36 |
| **AVX2** | | 27 | 24 | 17 | 13 | 11 | 7.3 | 18 (one run) | 17 (one run) |

A shard of 25 that was offered 48,000/s used 36.2 µs per transfer before and 21.7 after (one run each, together with the first
changes of `fixed-costs.md`).

- **Small batches gain nothing.** The 252 doublings cost 100 µs however few lanes are used, so up to seven signatures stay with the
  library, and a certificate of 17 costs about the same either way.
- **Karatsuba gained nothing measurable.** One level saves 9% of the arithmetic instructions and adds a third more spills: 7.98, 6.91
  and 7.35 µs at 2,048, against 7.79, 6.94 and 7.47 (commit 6283cea). It stays because it needs no hint to the register allocator.
- **A cache of decoded keys was not built.** Square roots are 16% of a validator's time at 44,000/s, and 41% of them are keys. That
  is 7% at a perfect hit rate, for 16 MB per process, and a cache miss in memory would cancel the gain under IFMA.
- **Precomputed committee keys were not built.** They would about halve a certificate (computed), but need a third summation
  method. Two certificates per block are 4.5% of a loaded Zen 3 validator.

The kernels run at about 2.2 instructions per cycle (computed from the profile) on virtual cores that probably share a physical one.

## SHA-256 without AVX-512

The same profile showed 12.5% in `crypto/sha256`, a third of it outside the compression function. `protocol/digest` now interleaves
two messages with the SHA extensions, and takes the padding block of a tree node from a table. Zen 3, one run, ns per digest:

| | Tree node | 36 bytes | 136 bytes | 186 bytes |
| --- | --- | --- | --- | --- |
| `crypto/sha256` | 153 | 106 | 197 | 241 |
| **Two streams** | 41 | 31 | 73 | 93 |
