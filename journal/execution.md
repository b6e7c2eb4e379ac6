# Execution speed

## Problem

The budget for 80,000 transfers/s on one core is 12 us per transfer, of which execution may take 3 to 4. The first
version, with `crypto/sha256` and a Go map, took 6.1 us. It already had the dense tree, one leaf update per account and
block, and records without pointers, because those are formats and layouts that are expensive to change later.

## Roofline

A transfer needs about 50 SHA-256 blocks: 4 for its ID, 1 for its key, 6 for two receipts, 4 for the receipt tree, 3 for
outbox and inbox entries, and about 30 for 1.4 account leaves and their paths. At 14 ns per block in AVX-512 lanes that is 0.7 us.
It also touches about 10 cache lines that are not in the level 2 cache: 1 us if they are loaded one after another.

## Steps

`go test ./internal/ledger -run xxx -bench Execute`: 187,500 accounts, blocks of 4,000 skewed transfers with 1,333
incoming credits, decoding included, no signature checks. Zen 5, one core, on a machine whose other cores were busy.
Nine alternating runs of each step; each row includes the rows above it.

| Step | Best | Median | Worst | Gain of the median |
| --- | --- | --- | --- | --- |
| First version | 5,288 ns | 6,118 ns | 7,527 ns | |
| 16-lane AVX-512 SHA-256 for leaves and tree levels | 3,439 | 4,058 | 5,774 | 2,060 |
| Receipts hashed in passes, one per account and pass | 3,180 | 3,838 | 5,744 | 220 |
| IDs and sender keys hashed in batches while decoding | 3,187 | 3,743 | 5,127 | 95 |
| Slice entries hashed in batches | 3,090 | 3,407 | 4,547 | 336 |
| Linear probing instead of the Go map | 2,665 | 3,095 | 4,822 | 312 |
| Load 32 transactions' accounts ahead; records of 128 bytes | 1,920 | 2,247 | 3,462 | 848 |
| Pages as slices; probing in the prefetch | 2,065 | 2,204 | 3,414 | 43, within the noise |
| A bitmap instead of sorting dirty indexes | 1,861 | 2,063 | 3,387 | 141 |

| Other cases (three runs) | First version | Now |
| --- | --- | --- |
| Blocks of 100 | 7.8 to 9.5 us | 3.5 to 4.1 us |
| 1,875,000 accounts | 7.5 to 7.6 us | 2.2 to 4.0 us |
| Without AVX-512 (`GODEBUG=cpu.avx512f=off`) | | 4.6 to 5.8 us |

One tree node takes 25 to 31 ns in lanes against 150 to 160 ns with `crypto/sha256` and SHA-NI. Below 4 messages the
library is faster, so the tail of a hot account's receipt chain uses it.

## Wrong guesses

- Hashing was expected to remain the largest cost. After the first step it was under a fifth; the rest was cache misses,
  and a Go map cannot be prefetched.
- Go checks an array pointer for nil by loading its first byte. With pages as `*[64]record`, every access therefore
  loaded one more cache line. The disassembly showed it, but removing it gained little: those lines were mostly cached.
- Moving `PreviousHash` to the end of a receipt would leave one serial block per receipt of a hot account instead of
  three. The serial receipts take about 60 ns per transfer in all, so the format stayed.

## What was left after those steps

In the last profile the two assembly kernels take 22%, encoding through `codec` about 18%, and cache misses in the tree
and the records about 15%. A hand-written receipt encoder might save 0.2 us, at the price of a second definition of
the format; signature verification costs more than twice as much as all of execution, so it was not done.

A second pass found a flat profile. The machine was busy, so each variant's time is the sum of each block's fastest of 8 repetitions,
in five alternating runs, with decoding:

| Change, by itself | Best | Median | Verdict |
| --- | --- | --- | --- |
| None | 1,622 ns | 1,771 ns | |
| Load a batch of tree nodes ahead of copying them | 1,645 | 1,749 | Dropped: the copy loop already overlaps its misses. |
| A fixed-length copy for hashes and keys in `codec` | 1,643 | 1,701 | Dropped: within the noise. |
| A flag in the record instead of a lookup in the extension array | 1,572 | 1,623 | Kept: it was also the fastest in an earlier series, but the gain is near the noise. |

[The cost of a block](block-cost.md) continues from here, with realistic traffic and empty caches, and does write that encoder.

## Slice certificates

With 16 shards every validator receives up to 300 slices a second. Verifying one certificate of 17 signatures by itself took 114 us
with IFMA and 530 us without, so 0.03 and 0.16 of a core: much less than was assumed with IFMA, where messages are the larger cost.
All certificates of a block are now one batch. `BenchmarkSlices`, 15 slices of 4 entries, three runs, per slice:

| | IFMA | AVX2 only |
| --- | --- | --- |
| Verified in one batch | 56 to 69 us | 172 to 193 us |
| From the node's own disk, without signatures | 19 to 20 us | 16 to 20 us |

The second column also includes the AVX2 verifier, which came in between. For the 1.8 kB per slice on disk, the body could have left out
the signatures. A validator that fetches a block could then not verify it, so slices are spaced further apart instead.

## Transactions that make a block slow

An account's unused nonces were one list, copied and hashed whole in each block that touched the account, credits included. An
account that leaves every second nonce of its window unused has 131,072 ranges. `BenchmarkFragmentedNonces`, three runs:

| Per transfer | One list | Groups of 1,024 nonces |
| --- | --- | --- |
| One transfer per sender and block | 2,410 to 3,318 us | 34 to 38 us |
| 64 per sender, each in another group | 86 to 104 us | 13 to 17 us |

With the list, 400 such accounts would have made every block take a second.

- *Cap the ranges and void the oldest.* A firm with 8,192 transfers in flight can have 4,096 ranges, so a safe cap is
  too high to bound anything, and a lower one voids valid transfers.
- *A budget of ranges per block.* Fragmented accounts could use it up and starve honest firms, and credits cannot be skipped.
- *A binary tree over the ranges.* About 13 hashes per transfer, but a canonical shape is harder to specify and to maintain.
- **Two levels.** The account's hash covers a cached hash of group hashes. An account without gaps hashes as before.

Reading the code for the same kind of fault found three more, now limited per block. Anyone could submit resolutions with one bad
approval, at 50 us each, which is 0.6 s for a full block. Stored-up ranges could all be voided in one block. A faulty leader could
propose 2,048 slices or 512 notices with invalid certificates.
