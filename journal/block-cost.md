# The cost of a block

## Problem

A saturated one-core validator spent 38% of its process in execution, 3.7 µs per transfer of `realistic-shard.toml`. Once signatures
and messages had become cheaper, the share was over half. [The earlier benchmark](execution.md) reported 1.6 µs, because it executed each
block right after decoding it and had no references, new accounts or mixed keys. A node decodes a batch, verifies its signatures, and executes it tens of
milliseconds later, when nothing of it is cached. The goal was half the cost, with every hash and format unchanged.

## Method

`go test ./internal/core/ledger -run '^$' -bench Execute -benchtime 200x -cpu 1` now has realistic traffic, and overwrites 64 MB before each large block.
It reports the median block. The speed of these virtual machines (Zen 5) changes by up to 2x within a minute, and consecutive runs could not even rank the
builds. The builds that are compared therefore ran as concurrent processes on one core, and were stopped and continued in turns of 0.3 s.

## Roofline

These are the SHA-256 blocks per transfer in a block of 8,000 on 187,500 accounts, with a third across shards. Such a block modifies 11,000 accounts.

| Hashes | Blocks |
| --- | --- |
| 1.38 account leaves of 12 blocks: the blind (1), the account (2), its address (1), the blinded link (2), two leaves (4) and their parent (2) | 16.5 |
| 6 nodes of the state tree | 12 |
| Two receipts, and two nodes of their tree | 10 |
| Outbox and inbox entries, and their trees | 2.7 |
| Key chain | 0.5 |
| Serial streams: the body hash, the secret and the segments of recent keys | 2 |

A block takes 18 to 20 ns in AVX-512 lanes, about 35 ns in two interleaved streams and about 65 ns in one, so hashing needs **0.9 µs**, and 1.6 µs without
AVX-512. A transfer also reads about 12 objects that are not cached: the transaction, its reference, index slots, each record twice, key slots and tree nodes.

## Steps

Each row adds to those above it, and the figures of one row ran in turns on one core. Unless the row has several figures, it is one comparison.

| Change | Before | After | Allocated per transfer |
| --- | --- | --- | --- |
| Encoders for receipts, entries and accounts without a call per field | 3,584 ns | 3,093 ns | 717 B to 481 B |
| Receipts, key chains and outbox entries hashed during execution; IDs collected once; undo pages; no receipt tree on validators; a tree update that prefetches and touches each line once | 3,093 | 2,469 | 142 B |
| A three-stage pipeline of prefetch instructions, a two-multiplication table hash, and recent keys that are stored once | 2,469 | 2,211 | 110 B |
| Two streams without a copy, also for the last messages of a batch | 2,130 | 2,176 | |
| The same, in blocks of 100 | 5,301 | 5,014 | |
| New accounts linked in batches | 2,176 | 2,114 | |
| The prefetched lookup reused, no branch on siblings, and no reading of a value right after its unaligned stores | 2,281 | 2,077 | |

The changes within one row were not timed separately.

## Result

Each cell has one figure for each of four machines, in µs per transfer.

| Benchmark | Before | After | Median gain |
| --- | --- | --- | --- |
| Validator, a third across shards | 3.45, 2.57, 3.03, 4.06 | 1.88, 1.66, 2.06, 2.42 | 38% |
| Gateway, which keeps its receipts | 4.01, 3.06, 4.58, 3.88 | 2.35, 2.14, 2.87, 2.55 | 36% |
| Validator with `GODEBUG=cpu.avx512f=off` | 6.37, 5.51, 7.97, 5.78 | 3.77, 3.87, 4.80, 3.55 | 39% |
| One sender, 90% across shards | 3.10, 2.55, 2.86, 3.08 | 2.25, 1.77, 2.53, 2.05 | 29% |
| Blocks of 100 | 4.08, 4.13, 4.36, 5.37 | 3.29, 3.12, 3.46, 4.50 | 20% |

25 one-core validators on separate machines were offered 130,000/s of `realistic-shard.toml` for 15 s, in alternating runs of one commit with and without
these changes. The final balances were not read, so the runs show capacity and check no promise.

| | Before | After |
| --- | --- | --- |
| Settled per second | 68,281; 60,459; 71,484 | 86,074; 81,385; 83,300 |
| A validator's process, µs per transfer | 7.4, 8.1, 7.4 | 5.7, 6.0, 6.1 |
| Execution in the profiles of two validators in the last round, µs | 3.7, 3.0 | 2.7, 2.1 |
| Peak memory of the median validator, MiB | 392, 367, 387 | 380, 356, 375 |
| Peak memory of the largest validator, MiB | 554, 496, 582 | 569, 539, 567 |

The cost fell by 29% in a node, not by half. Of the remaining 2.1 µs, the hash kernels take 0.7 and waiting in prefetch instructions 0.3. The other 1.1 are
spread over about 40 functions, of which none has more than 0.07. Only another format can remove much more: blinded leaves and the state tree are two thirds of the hashing.

Peak memory hardly changed. The ledger keeps about 80 MB, and up to 36 MB more while a checkpoint is written slowly, because each modified account is saved for the snapshot.
The largest validators need up to 200 MiB more than the median, which we did not attribute.

## More cores

| Four cores, µs per transfer | Three machines |
| --- | --- |
| One of the cores, two runs each, not in turns with the other rows | 1.80 to 2.50 |
| The state tree by ranges of subtrees, and the independent hashes as tasks | 1.57, 1.57, 1.45 |
| Also the receipts, divided by account after execution | 1.40, 1.46, 1.31 |

Dividing the receipts reads them again from memory, so one core keeps hashing them during execution. It gains nothing for one sender, whose receipts are one chain.
Executing the transactions by partition was not built. A transfer can spend a credit from earlier in its block, new accounts are numbered in order, and receipts,
outboxes and recent keys are ordered across accounts, so partitions would have to speculate and merge.

## Sparse nonces

2,000 senders that use every 1,024th nonce have 256 groups each. Each transfer copied all group pointers, built the list of group hashes twice, and hashed its 129 blocks serially.

| Execution per transfer | Time | Allocated |
| --- | --- | --- |
| Before, seven machines | 20 to 39 µs | 16.4 kB |
| After, the same machines | 6.7 to 12.1 µs | 1.7 kB |
| Consecutive nonces, after | 1.7 to 3.1 µs | 41 B |

Copy-on-write pages of 16 groups, with the lists of 16 accounts hashed in lanes, took it from 34.9 to 12.2 µs. Prefetching both ends of the window, and voiding a whole group
without a copy, then took it from 13.2 to 11.1 µs. The format sets a floor of 2.4 µs for the list, whose first bytes change, so no hash state can be kept.

At 20,000/s on one machine, with both kinds of traffic running side by side, a validator's process took 53 to 60 µs per transfer against 11 with consecutive nonces. It now takes 1.6 to 1.8 times
as much as with consecutive nonces (24.0 against 13.3, 16.8 against 10.5, and 15.5 against 9.1 µs).

## What gained nothing

| Option | Without | With |
| --- | --- | --- |
| Caching each account's address hash and second leaf, 3 of its 12 blocks, in 64 more bytes per record | 2,114; 2,634; 2,837 ns | 2,064; 2,740; 2,915 ns |
| Transparent huge pages for the whole heap | 1,687 | 1,662 |
| Records padded to three aligned cache lines | 1,687 | 1,781 |
| Prefetch batches of 4 or of 48 instead of 16. They are now 8. | 1,687 | 1,669 and 1,761 |

## Wrong guesses

- Time in `memmove` was taken for first touches of fresh memory. Within execution it was under the codec, which read references and IDs that had left the cache.
- The earlier journal called a second receipt encoder not worth a second definition of the format. It was the second largest gain, and a property test keeps the two equal.
- A prefetch instruction was expected to cost nothing. It takes 10 to 14% of execution, mostly for the records, and huge pages in the guest do not reduce that.
