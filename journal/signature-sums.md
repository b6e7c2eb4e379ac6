# Cheaper signature sums: FMA products and running sums

## Problem

Signatures are the largest cost of a saturated validator. `BenchmarkCapacity` on one Zen 5 core spent 0.78 of 2.7 µs per transfer on them,
in checks of 2,048 with hints, where 70% of the keys are distinct. Without AVX-512 the same check took nearly four times as long, so that was the worst gap.

## Method

Checks of 146-byte messages with correct hints, of which 75 firms sign 30%. Each phase is the fastest of the calls in 0.2 to 0.4 s. Zen 3 was an idle
machine: the median of six alternating rounds of three processes, which differed by at most 5%. Zen 5 was a busy one, where a sibling thread
slowed runs by up to 2 times: the fastest of one to four alternating runs, which still vary by 5%. Neither has hardware counters.

## Where the time goes

Zen 5 at 3.3 GHz, ns per signature in a check of 2,048. A limit counts the instructions of the kernels, at the measured four vector instructions
or two multiplications per cycle. It is the limit of this algorithm, not of every one.

| Phase | IFMA before | After | Limit | AVX2 before | After | Limit |
| --- | --- | --- | --- | --- | --- | --- |
| Merging keys | 29 | 30 | | 40 | 36 | |
| SHA-512, coefficients and scalars | 127 | 132 | 50 | 399 | 350 | 197 |
| Checking hints | 14 | 16 | | 51 | 45 | |
| Sum: 4.8 additions of eight points, and the buckets' totals | 495 | 469 | 310 | 2,002 | 1,359 | 1,100 |
| Combining the lanes | 7 | 7 | | 38 | 26 | |
| **Total** | **673** | **660** | **360** | **2,555** | **1,861** | **1,300** |

A gateway's square roots take 205 ns each with IFMA, against a limit of 185, and went from 925 to 790 ns with AVX2.

## Each change alone

Each row adds to the one above. ns per signature, by the size of the check.

| | Zen 3: 256 | 2,048 | 4,096 | 8,192 | Zen 5, IFMA: 256 | 2,048 | 4,096 | 8,192 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 5,857 | 3,594 | 3,395 | | 1,021 | 673 | 646 | |
| FMA products | 4,630 | 2,853 | 2,692 | | 1,016 | 672 | 647 | |
| Running sums with a counting sort, and windows of 11 bits | 3,884 | 2,661 | 2,508 | 2,327 | 1,093 | 737 | 747 | 914 |
| Linked buckets and prefetching; scalars in radix 2^26 | 4,001 | 2,552 | 2,465 | 2,232 | 982 | 651 | 668 | 672 |
| **Decoding into the buckets' table** | **4,041** | **2,700** | **2,458** | **2,270** | **994** | **660** | **678** | **664** |

- **FMA products.** `signature-verification.md` rejected them, because the generator could not track rounding. It can: with a fixed exponent, the high half has
  a known unit, and the low half is below that unit in every rounding mode. An addition went from 2,321 to 1,859 instructions, and the code is no longer.
- **Running sums** need no scatter, and one addition per bucket instead of two. Wider windows therefore pay sooner, and small checks gain most.
- **Radix 2^26** halves the AVX2 scalar kernel (4,166 to 2,037 instructions), and saves 45 ns per signature on Zen 5.
- **Decoding into the table** saves 2 MB per verifier and no time. The 6% that it loses at 2,048 also appeared in another build of the row above, so it is probably memory layout.
  A verifier now reserves 5.9 MB instead of 2.3.

A whole validator (`BenchmarkCapacity`, 400,000 transfers, three alternating pairs of runs on the busy Zen 5) varied by more than the gain. In µs per transfer:

| | Before | After | After, with checks of 7,168 |
| --- | --- | --- | --- |
| IFMA | 3.62, 3.86, 3.50, 2.96, 3.40, 3.46 | 3.85, 3.68, 2.95, 3.11, 2.47, 2.98 | 3.21, 2.97, 3.40, 3.34, 2.88, 3.29 |
| AVX2 | 6.96, 7.49, 5.89, 5.55, 4.86, 5.53 | 5.30, 6.30, 5.86, 6.03, 5.12, 5.47 | 5.52, 4.47, 4.71, 5.01, 5.22, 5.51 |

## Failures and wrong guesses

- **IFMA gained nothing beyond the noise.** An addition takes 66 ns, and 60 is the multipliers' limit. With buckets in memory it took 94, and running sums were expected to reach 80.
  The kernel does take 74, but linking, copying the sums at the ends of buckets, and mispredicted branches take the rest back. Scalar code between two kernel calls is not hidden
  behind them: the vector queue drains in about 50 cycles. Moving it among the vector instructions gained 20 to 35 ns per signature.
- **The counting sort** ("Add sorted points to a running sum instead of to buckets in memory") is as fast as linked buckets on Zen 3, but 10% slower than the old code with IFMA: 1.8 ns per digit against 1.0.
- **Checks of 8,192** need a quarter fewer additions, but their points take 1.8 MB. With IFMA the cache misses cancel the gain.
- **No gain:** prefetching the old buckets (2,866 against 2,853 on Zen 3), huge pages (2,252 against 2,232 at 8,192), and omitting `VZEROUPPER`.

## What stands in the way

A signature has 128 bits of coefficient and, for 70% of them, 253 bits of key scalar. That is 38 point additions at 8 bits per window, each of 7 multiplications. These were costed and not built:

| Design | Computed gain in the sum | Why not |
| --- | --- | --- |
| Affine additions with a shared inversion | At most 20% | An inversion costs 55 additions, so it needs thousands of independent ones, and a sender can choose points for which the formulas fail. |
| Coefficients with 13 digits in random windows instead of 16 in fixed ones | 8% | Linking 32 digits instead of 16 takes half of it back with IFMA. |
| Chaining the high halves of FMA products | Under 10%, AVX2 only | Two products of carried limbs just exceed the exponent's range. |
| Short key scalars by lattice reduction | None | With 128 bits of entropy, the two scalars still have 381 bits together. |

Zen 3 takes 1.6 times as long as Zen 5 for the same AVX2 sum. On Zen 5, FMA operands in memory and 5 or 10 instructions between dependent ones gained nothing
(1,911, 1,851 and 1,866 against 1,833 at 2,048), and 20 cost 67% more, with a fifth more instructions. Whether the order matters on Zen 3 is untested.
