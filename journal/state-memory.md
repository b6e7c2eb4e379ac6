# Memory of a large state, and the cost of a checkpoint

## Problem

With 1,875,000 accounts a validator used more than 1 GiB. And on separate one-core machines at 45,000 transfers/s, p99 per second was
133 to 160 ms except during the first checkpoints, when it reached 1,072 ms.

## Where it went

| Cause | Size at 1,875,000 accounts |
| --- | --- |
| Live state | 321 B per account: 128 record, 64 tree, 18 index, and about 105 for the address order, whose B-tree had 36-byte entries in half-empty nodes |
| The collector's headroom | As much again, although almost none of the state holds a pointer |
| Copy-on-write pages | Each checkpoint made the event loop copy all 240 MB within a few blocks |
| The first new account | Copied the whole tree, which had no spare capacity |

The first guess for the latency was a vote's fsync waiting behind the checkpoint's. But there was no I/O wait. The profiles showed 0.11 to
0.26 s of encoding and hashing in one burst, and 0.05 to 0.11 s of page copies on the loop, on cores that were already 60% to 90% busy.

## Snapshots

| Option | Verdict |
| --- | --- |
| Pages of 8 records instead of 64 | The copies are spread out, but a slow checkpoint still doubles the accounts, and the page table no longer fits the cache. |
| Keep spare pages for the next copy | No page faults, but twice the memory for ever. |
| **Each block hands its undo entries to the open snapshots** | 144 bytes per modified account, spread evenly. The price is a lock that a reader holds while it copies 4,096 records, and an explicit release. |

Chunk roots are read from the tree after taking the speculative blocks out of it, instead of hashing every account again. The writer
pauses after each MiB.

## Results

`BenchmarkState` at 1,875,000 accounts, one run of three iterations each:

| | Before | After | From |
| --- | --- | --- | --- |
| Live bytes per account | 321 | 253, of which 16 are untouched spare capacity | 12-byte order entries |
| Encode a snapshot | 615 ms | 227 ms | Roots from the tree |
| Build from the genesis | 2.3 s | 1.8 s | The smaller sort |
| Encode and restore | 2.5 s | 1.9 s | Both |

The order holds 64 bits of each address hash. With 32 bits an entry would be 8 bytes, but a graphics card could find thousands of addresses
with one prefix, and every lookup near them would hash them all.

`GOGC` is now set after each collection so that headroom is 128 MiB, or the scannable heap if that is larger. A fixed `GOGC=25` would have
made small heaps collect four times as often.

`shard-capacity.toml` with 1,875,000 accounts, one validator and one gateway on three shared cores, 15,000 transfers/s for 70 s, three
alternating runs. The later build also has other changes of the same day.

| | Before | After |
| --- | --- | --- |
| Validator's peak memory, MiB | 1,312 / 1,185 / 1,283 | 625 / 628 / 637 |
| Gateway's peak memory, MiB | 1,268 / 1,272 / 1,269 | 679 / 674 / 676 |
| p99, ms | 66 / 60 / 67 | 60 / 62 / 59 |
| Slowest transfer, ms | 127 / 117 / 92 | 275 / 253 / 85 |

The two slow maxima were not traced.

On the separate machines, one run each, p99 at 45,000/s fell from 881 to 258 ms and the largest validator from 376 to 194 MiB. That run also had a
fix for members that lag, so the checkpoint's own share of the gain is not known. Two seconds around the checkpoint still reached 350 ms.

## What is left

A restart at this size takes about 2 s before replay, spread evenly over decoding, hashing, sorting and indexing.
