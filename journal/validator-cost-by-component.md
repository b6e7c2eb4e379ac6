# A saturated validator's time, by component

The goals: 2.5 times fc9d777's rate per core with AVX-512 and 1.8 times without, 3.2 times one core on four, and 1,000,000 transfers/s on eight. [Earlier changes](pipelined-execution.md) reached 1.22 to 1.26 times. **The goals are still missed.**

| Zen 5, on a busy machine | Before | After | Factor |
| --- | --- | --- | --- |
| Four one-core validators of `realistic-shard.toml`, overloaded for 5 s, against fc9d777: settled per second with AVX-512 | 160,131; 183,173 | 214,392; 225,880 | 1.34; 1.23 |
| The same with AVX2 | 96,134; 119,392 | 160,705; 171,818 | 1.67; 1.44 |
| `BenchmarkCapacity` with two shards against 1bb6b7f, both on one core at once: µs per transfer with AVX-512 | 4.33; 4.44; 3.97 | 3.79; 3.86; 3.37 | 1.14 to 1.18 |
| The same with AVX2 | 6.32; 6.59; 6.19 | 5.70; 5.87; 5.75 | 1.08 to 1.12 |

The first two rows have two alternating pairs, because a time limit ended the third, in which fc9d777 settled 171,664/s. Their runs did not wait for the backlog, so they check no promise.

## Where the time goes

`BenchmarkCapacity -capacity-shards 2` runs two shards of one member on one core, with a third crossing, so each member also leads and relays. `perf` divided its time. The Zen 5 machine was busy, and only runs at the same
time compare. The last column is the mean of nine members of the busiest shard on separate Zen 4 machines at 1bb6b7f, from their CPU profiles, where a component includes its page faults. Each column is one run.
A floor is a count of instructions, SHA-256 blocks or cache misses times its unit cost on Zen 5 with AVX-512.

| ns per transfer | Before, AVX2 | Before, AVX-512 | After, AVX-512 | Floor | Before, on separate machines |
| --- | --- | --- | --- | --- | --- |
| Signatures of batches | 2,350 | 955 | 860 | 400 | 1,090 |
| State tree: leaves | 475 | 340 | 220 | 130 | 370 |
| State tree: nodes | 415 | 270 | 205 | 110 | 340 |
| Receipts: chains and tree | 515 | 445 | 360 | 130 | 660 |
| Lookups and recent keys | 285 | 235 | 235 | 120 | 420 |
| Serial execution | 255 | 275 | 250 | 100 | 380 |
| Body hash and secret | 95 | 95 | 90 | 45 | 115 |
| Outboxes, credits and certificates | 325 | 295 | 250 | 60 | 670 |
| Decoding and IDs | 315 | 220 | 215 | 90 | 330 |
| Block log and mirror, of which the kernel has 220 | 390 | 315 | 310 | 90 | 505 |
| Checkpoints | 90 | 75 | 70 | | 180 |
| Collector and page faults | 300 | 405 | 300 | 0 | 695 |
| Sockets, TLS and feeds | Omitted | Omitted | Omitted | | 555 |
| Consensus, pool and scheduler | 270 | 210 | 170 | | 570 |
| **Total** | **6,080** | **4,130** | **3,530** | **1,275** | **6,890**, and 2,900 in the network's tunnel |

The AVX2 column had flatter traffic and a larger heap than the next two. **No component holds a large gap.** With AVX-512, the vector kernels take 1,150 of the remaining 3,530 ns, and no other function has over 110.

## Each change by itself

The rows of the table above separate most of them.

| Change | Effect |
| --- | --- |
| Hash jobs: a message is hashed in place, and its digest goes into the next message or the tree | Leaves 340 to 220, nodes 270 to 205 |
| Receipts in chains whose spare lanes other receipts fill. On the busiest shard one firm has a third of the receipts, which were hashed one call at a time. | 390 to 305 |
| Decoded batches in memory that the collector does not scan, and credits joined without copies | Collector 255 to 170 |
| Each lane's signature terms sorted by itself | 120 to 100, which is within the noise of the whole check |
| `ValidUntil` without the bytes that the previous transaction has | 5 to 8 of about 180 bytes, computed |
| Signature checks pause while a block executes, on one core | Four members with AVX2 and regional delays: proposal to final in 117, 115 and 146 ms against 183, 155 and 161. The rate did not change: 159,000, 139,000 and 129,000/s against 132,000, 146,000 and 127,000. |
| A gateway's window of up to 49,152 instead of 24,576 | Two gateways had admitted nearly all of a shard's traffic, and each stopped at 75,000/s: its window per 330 ms. Not measured again. |

**On separate machines these changes showed no gain in the rate:** 79,000/s against 85,500, one run each, with 45% of a member's core computing against 51%. The validators with 20, 15 and 6% of the stake lost 18 to 24% of
their time to their hosts in the first of those runs, and every quorum needs one of them. They were 2 to 8% idle. The mean of 25% is the faster machines, which no pipelining can use. A run of 14 s also pays for its first use of memory, 2.7 µs per KiB there.

**Several cores.** `BenchmarkCapacity` with cached batches, on the busy local Zen 5 machine, two runs each: 311,000 and 327,000/s on one core, 863,000 and 825,000 on four (2.8 and 2.5 times), and 965,000 and 883,000 on eight.
On the quiet Zen 3 machine, one run each before d56dba4 removed early proposals: 210,000, 643,000 (3.06 times), and 792,000 to 862,000.

## AVX2 sums in floating point

On Zen 3 with both threads of each core busy, signatures take about 3.8 of 9.4 µs, and SHA-256 1.2. The running sums now keep signed limbs as floating-point numbers. A chain of fused multiply-adds accumulates a column's high parts, so a pair of
limbs takes four instructions instead of five, and none converts to integers.

| ns per addition on Zen 3 | Vector loads | One thread | 32 threads |
| --- | --- | --- | --- |
| Integer columns, in two series | 532 | 49.8; 52.0 | 79.3; 72.1 |
| Limbs scaled by their positions, with factors as memory operands (bc376cce), in the first series | 898 | 41.7 | 76.8 |
| Unscaled limbs with memory operands, in the second series like the remaining rows | 1,018 | 54.3 | 82.8 |
| **Unscaled limbs, and a register for a value that is used again within two instructions** | Not counted | **41.8** | **58.2** |
| The same within four instructions; within 24 | 238; 227 | 42.8; 44.4 | 63.0; 63.0 |
| Within four, and reordered by latency over 4 instructions; over 8 | | 44.3; 46.2 | 68.6; 70.0 |

The guess was that mixed latencies block Zen 3's ports. The limit was its two loads per cycle. On Zen 5 the new kernel is no faster. An Intel core with two floating-point ports and no IFMA is probably slower with it, and was not measured.

## A gateway that trails

On the national shard, gateways stayed 0.5 to 1.5 s behind while their event loops used half of a core. In three of four profiles the loop executed deferred steps. A step's window follows the time from one step to the next, which includes every
wait for a core, so we infer that it had shrunk to one block. A step now has at least 1 MiB per core, and waiting feed messages merge into one run. The heap of such a gateway may also grow by a quarter between collections, instead of by 384 MiB.

**None of the three is measured:** a six-core gateway on one Zen 3 machine, 60% busy with 70,000 transfers a second and 8% phones, trailed by 15 ms before and by 14 ms after. A niceness of 10 for all threads but the loop's, and 6 or 14 Go processors instead
of 8, changed nothing there. Admission and account proofs remain on the loop, and take a third of its time. With all three, at 41c679e9, the national shard still collapsed with half of the phones: 59,000 of 117,000/s settled, and a gateway trailed by 11 s on a machine that was 90% busy.

## Failures and wrong guesses

- **Storing the sums of buckets by lane** instead of in vectors cost 5 to 10% more.
- **Huge pages for the whole heap** gained 4 to 5%, apart from their own page faults. Go's scavenger splits them again.
- **The speed of an AVX2 kernel depends on the build.** The same SHA-512 code took 235 ns in two binaries and 495 in a third, with its samples at the starts of cache lines. It and the scalar kernel together exceed the instruction cache.
- **`BenchmarkCapacity` failed twice with four cores** on an overloaded machine, because it never repeats a skipped transfer. In a third such run the skips were future key points from the fifth block on, so batches had been reordered or lost.
  The pool does move an endorsed batch ahead of one whose check has not ended, but we did not confirm that cause.

Computed, and not built:

| Design | Gain | Why not |
| --- | --- | --- |
| Keys by reference to a table of each gateway's recent senders | 44 of 175 bytes | Only if wallets pay every few seconds, as a benchmark's 187,500 do |
| Hints of 16 bytes: the denominator of x as a fraction | 27 bytes | The inversions and an integer root cost a validator as much as those bytes do in a tunnel |
| No hints for members with IFMA | 54 bytes | The same |
| Members that forward batches, to spare a gateway its upload | 24/25 of that upload | It doubles each member's traffic. The upload is 7 to 8% of a gateway's CPU time, and divides among gateways. |
| Direct writes to the mirror | 60 ns | Later small writes would read their pages first |
