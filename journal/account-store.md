# The account store at 12.5 million accounts

## Problem

At fc9d777, `scenarios/national-shard.toml` kept up for 15 s and then settled 23,000 of its 100,000 transfers a second. A stress test had found the causes:

- At most 2,097,152 accounts stayed in memory, whatever the machine had. Each took 370 bytes.
- A page needed one more read for each increment that had modified it, and a snapshot was written at 10 MiB/s whatever the load, so hundreds of increments piled up.
- An increment hashed every page again that a later block had touched, and a snapshot took the speculative blocks out of the tree and put them back.
- The genesis was built in memory, from a file of at most 512 MiB.

## Roofline

SHA-256 blocks and cache lines per transfer, computed for blocks of 8,000 that modify 1.4 accounts per transfer:

| | 187,500 accounts | 12.5 million |
| --- | --- | --- |
| Leaves, at 8.5 blocks (12.5 in version 4) | 12 | 12 |
| Nodes of the state tree | 12 | 30 |
| Receipts, their tree, key chains and serial streams | 12.5 | 12.5 |
| **Hashing, at 18 ns** | **0.66 µs** | **0.98 µs** |
| Lines from memory, at 28 ns if they overlap | About 12 | About 26: 0.73 µs |

The virtual machines take 400 ns for a dependent miss, so every loop over pages, roots or extents needs prefetching. The floor is 1.0 µs if memory and hashing overlap, and 1.7 if they don't.

## Designs

| Option | Verdict |
| --- | --- |
| A mapped file that the kernel pages | Rejected without a prototype. The kernel would write back gigabytes of dirty pages, an I/O error would be a signal, and the simulator's disk could not run it. |
| A swap file with pages in place, and checkpoints that only a restart reads | The simplest, and one read per miss. But a restart would take time in proportion to the state, about 10 s for 20 million accounts on one core (estimated). |
| A durable image with increments as its redo log | Bounded on both counts, but the fallback checkpoint, repair and the audit of a running node rest on files that never change. |
| One index of all accounts, ordered by address hash | It saves the read of the stored order, but needs 13 bytes for each absent account, or short prefixes that an attacker can collide. |
| **Snapshots and increments as before, with a bound on a page's extents** | Chosen. It also opens the checkpoints of versions 3 and 4 unchanged. |

An increment repeats a page's newest extents once it would exceed eight, or three in a state that does not fit, and then every further extent that is no larger. The table holds them inline, in 4 bytes per account.
Undo logs keep the previous root of each page, so a checkpoint hashes nothing that is resident.

| Bytes per resident account | |
| --- | --- |
| Record | 168 |
| The five lowest levels of the tree | 64 |
| Index, at a load of 0.65 to 0.8 | 11 |
| Upper levels of both subtrees, extents and page pointers | 11 |
| **Live heap in `TestResidentAccountTakesAtMost256Bytes`** | **254**, or 13 if absent |

A validator of the national shard has a resident set of 3,400 MiB, and up to 3,840 MiB during a snapshot: 285 to 320 bytes per account with everything else that it holds.

## Measurements

The development machine (Zen 5) was shared, and its speed varied by 1.6 times between runs. Each row says how it was compared.

| Change by itself, µs per transfer | Without | With | Method |
| --- | --- | --- | --- |
| Slabs with huge pages, 12.5 million accounts | 2.78; 2.90 | 2.57; 2.63 | Four concurrent processes |
| The tree in parts of 256 leaves, 12.5 million accounts | 2.49 | 2.31 | Alternate blocks of one process. Parts of 128, 512 and 1,024 took 2.37, 2.38 and 2.40. |
| Receipts hashed during execution, four cores | 1.65; 1.57 | 1.45; 1.24 | Alternate blocks. One of those cores took 2.07 and 2.00. |
| Approvals in batches, µs per order of 16 | 632; 614; 644 | 49; 59; 64 | `BenchmarkOrders`, alternately with fc9d777. It includes any gain in the signature code. |

| `BenchmarkExecute`, µs per transfer | fc9d777 | Now | Method |
| --- | --- | --- | --- |
| 187,500 accounts, one core | 1.47; 1.46; 1.35 | 1.50; 1.38; 1.41 | Alternately on a quiet machine |
| Four cores | 1.35; 1.35; 1.40 | 1.49; 1.23; 1.22 | The same |
| Eight cores | 1.36; 1.30; 1.48 | 1.55; 1.34; 1.31 | The same |
| Uniform traffic on 12.5 million resident accounts | 4.04 | 3.26 | One run, in turns on one core |

**Execution on a small state is no faster than before, and hardly scales.** On four cores the serial part takes 0.8 to 0.95 µs of 1.25 to 1.45, mostly in cache misses on records and index slots that other cores have written.
Shortening it needs compact descriptors instead of receipts, and records whose balance and hashes lie in different cache lines.

| Whole nodes, one run each | Result |
| --- | --- |
| `national-shard.toml` on a quiet 32-core machine with a tmpfs, for 72 s and two snapshots | 100,000/s, and a p99 of at most 587 ms in every second. An earlier run, with half the pace of checkpoints and a busier host, reached 1.7 s during its second snapshot. |
| All its validators killed at 75 s | They open in 1.9 s and certify after 2.3 s. **Transfers wait up to 8.4 s**, which violates `LIVENESS`: almost nothing settles for 4 s more, probably while the blocks read their accounts. |
| 20 million accounts at 6,000/s, one validator with one core and 1 GiB | From 32 s to a restart at 220 s, a p99 of at most 119 ms in every second, in 757 MiB. The restart certifies after 1.7 s, with a p99 of 2.9 s. |
| The first 50 s of that, during the first snapshot | A p99 of at most 1,060 ms in a second, after the fixes below |
| One saturated validator core, uniform traffic (`BenchmarkCapacity` with other accounts, two runs of 1.5 million transfers from the genesis) | 275,000 and 271,000/s on 187,500 accounts; 171,000 and 192,000/s on 12.5 million, or 63 and 71% |
| `nalora genesis` for 200 million accounts in 16 shards, from a pipe | 358 MiB, and 681 s of CPU time, of which over half parses addresses |

## What gained nothing

Figures are µs per transfer. The first three rows are alternate blocks of `BenchmarkExecute/national` on one core.

| Variant | Baseline | With it |
| --- | --- | --- |
| Prefetching 4 or 8 transactions at a time instead of 16 | 2.50 | 2.50; 2.56 |
| Tree nodes in batches of 16 or 32 instead of 64 | 2.50 | 2.56; 2.61 |
| Leaves in batches of 16 or 32 | 2.50 | 2.60; 2.56 |
| Index lookups before execution, on all cores (committed and reverted), 187,500 accounts on one core and on four | 1.90 and 1.34 | 1.92 and 1.45 |

Smaller bursts of prefetches were expected to overlap with hashing. The limit seems to be address translation instead, because keeping 256 leaves together through all levels did help.

## Failures

- **The first restart under the national load took 11.2 s.** A new snapshot's first increment holds everything since that snapshot began, and the previous checkpoint got no increment meanwhile, so the replay was long
  (inferred from the timeline). Both now get increments until the new one is not overtaken.
- **A paged genesis stalled for 4.4 s** after 16 s at 6,000/s in 1 GiB, when the records that waited for the first snapshot reached their limit. They now take most of the resident accounts' memory. Ending that with the snapshot
  stalled for 2.2 s, so it lasts until the increment after it.
- Building an increment's list of pages took 12 ms on the event loop at 30,000/s, nearly all in cache misses on roots and extents.
- A third of the time to read all accounts after a restart is the kernel's clearing of new pages.

## Open

[A later entry](catch-up.md) continues with these.

- After a restart under full load, the shard must read 390,000 pages at about 30 µs each. Reading them all before the first vote would take as long.
- At the national load a node writes about 800 bytes of checkpoints per transfer (computed), twice its block log. An increment could omit the 58 bytes of a record that never change.
- The recent keys take up to 214 MiB above 200,000 keyed transfers a second, which the memory limit does not reserve.

## A second record type

An authorization needs deletion, which the dense tree lacks. `recordstore`, `commitment` and `pagestore` know nothing of transactions, `Rules` selects the layout, and a migration streams over any state, so a later layout can
add a subtree. A transaction's further changes are a list of effects, to which a capture's legs can be added.
