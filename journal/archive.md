# The archive and the disk budget

**Problem.** At the union's peak a validator wrote 29 to 55 GB a day and a gateway 80 to 94, and nothing was deleted by default. A retention freed the disk, but lost the history.
Unless stated otherwise, the figures below are single runs on a busy 32-core machine, with two directories as the copies.

## Choices

- **Segments are functions of the chain**, so any node can upload or repair one, and there is no election and no manifest in the store. Every node keeps the hashes of all headers,
  so objects need no certificates.
- **Each node verifies two copies itself before it deletes.** Trusting the uploader would be cheaper, but one faulty gateway could then make the committee delete the last copy.
- **Receipts are stored, sorted by account.** Recomputing them needs an old state and a replay, which no statement can wait for.
- **Gateways refuse transfers, and validators keep voting.** A validator that stopped at its budget would stall the shard, and with it the blocks that close a segment.
  Reports of 1/3 of the stake are needed, so that a Byzantine minority cannot stop payments.

## What failed

- The first index covered only transaction IDs, so a lookup by nonce or key read all entries of the account. 256 of the benchmark's 1,000 repeated transfers then got no result within 10 s after a run of 40 s.
  Indexing nonces and keys fixed that run. After 600 s the same happened again, and it ended once a request ran four of its lookups at a time. Summaries were added with the index, and were not measured alone.
- A run of 40 s of `disk-budget.toml` peaked at 345 of 512 MiB, which suggested that the full one would pass. It reached 526 MiB, refused transfers and had a p99 of 3.1 s.
  New accounts had tripled the checkpoint to 64 MiB, and a gateway held three of them, the blocks since the oldest, and the receipts since the newest.
  Three changes together brought the peak to 329 MiB: receipts go once they are verified, a checkpoint above 1/16 of the budget has no fallback, and the window fell from 1/16 to 1/32.

## Faults under load

| Run | Result |
| --- | --- |
| 10,000/s for 100 s. One copy absent for 20 s, four objects truncated and two deleted, five nodes killed, of which two lost their disks. | p99 90 ms, at most 244 MiB, every promise held, and the audit passed from the genesis |
| 40,000/s for 45 s, one copy absent for 22 s | Refusals began after about 12 s, at most 482 MiB. All 1,799,938 transfers settled, and the audit passed. The benchmark counts the refusals against `LIVENESS` and `ISOLATION`. |

A later run with the present format had 8,000/s for 90 s, one copy absent for 15 s, two objects truncated and two deleted, and three nodes killed, of which two lost their disks. Afterwards the two copies were equal,
a gateway with an empty disk served five statements, and the audit passed from the genesis. The machine had a load average of 240, the p99 was 7.1 s, and `LIVENESS` was violated for some seconds after the two disks were lost. The cause was not isolated.

## Slow stores

Tests on a simulated clock found four faults.

| Fault | Change |
| --- | --- |
| A directory ignored its timeout, so a blocked mount stopped the archiver without an alert, and blocked readers | Its calls run on other goroutines, at most 64. |
| With three copies, a blocked one cost every segment several timeouts, and never got the objects that it had missed | It is skipped for a minute, and completed later. |
| The copies were accessed one after the other | They are accessed concurrently. |
| Readers stayed with a slow copy. A first fix, which moved one preferred index, failed its test: nested reads moved it back, and a missing summary was sought in the blocked copy each time. | Each copy has a penalty, and a summary is sought in one copy only. |

A slow store, a full one and a power loss at a chosen upload are covered by tests without load. [Later runs](#slow-and-full-stores-under-load) had the first two under load.

## Bytes

`BenchmarkSegment` builds one segment at 1,560/s with a third across 15 shards. It first gave 58.6 GB a day, and a network had given 59. Both were too low: in a young chain most accounts have no previous receipt, and that hash of zeros compresses.

| Bytes per transfer | Before | At 94d6de1 | Changes |
| --- | --- | --- | --- |
| Blocks, 3 signatures per slice | 228 | 214 | The sender's address, parent hashes and the hashes in votes are computed. Signatures and small fields have separate frames. Groups of 1,024 transfers lose some repetition. |
| Blocks, 17 signatures per slice | 300 | 286 | The same |
| Receipts | 248 | 130 | The receipts of an account with at most four in the segment point to their transfer. Times are stored once per block, and an index record has 4 bytes instead of 5. |
| GB a day, with 3 and with 17 signatures | 64 and 74 | 46 and 56 | |

The changes of one row were not measured separately. Pointing from all receipts was not chosen, because a firm's statement would then read every block.

**The target of 30 GB is missed, and this block format cannot meet it.** It allows 222 bytes per transfer. By their encodings, a transaction has about 120 that do not compress, the credits add 26, and 120 slices a second add about 115 with 17 signatures.
The hash of a body covers the slices, so they cannot be dropped. One slice per source every 360 ms instead of 120 would save an estimated 10 GB, and add 120 ms to the mean cross-shard transfer. It was not tried.

## Cycles

At f023e07, on a quiet machine and alternating, one-core validators settled 112,437, 123,623 and 130,734 a second without an archive, and 108,407, 114,253 and 106,162 with one and a budget of 4 GiB. The medians differ by 12%.

| Nanoseconds per transfer, three alternating runs at a load average above 100 | Before | After | Change |
| --- | --- | --- | --- |
| Verifying blocks, which every node does | 1,058; 504; 772 | 400; 253; 493 | Transactions are hashed without being decoded, in reused buffers: 43 instead of 930 bytes are allocated for each. |
| Verifying receipts, which gateways do | 6,893; 7,603; 6,981 | 1,650; 2,029; 1,438 | One pass, without sorting and encoding them again |
| Building blocks | 3,560; 1,822; 2,558 | 1,059; 1,224; 1,615 | |
| Building receipts | 6,545; 4,828; 7,257 | 3,232; 2,674; 3,849 | |

Only one gateway now builds. In one pair of runs at 25,000/s on that machine, before the last two optimizations, the archive's share of the CPU profile went from 47 to 49% on all three gateways to 48% on one and 28 to 29% on the others,
and from 8.6 to 7.0% on a validator. The p99 was 2.0 s before and 2.7 s after, and the second run violated `LIVENESS` by 50 ms. The capacity has not been measured again on a quiet machine, so the target of 5% is not shown to be met.

## The disk budget with the present format

At f023e07, `disk-budget.toml` passed with a p99 of 285 ms and at most 231 and 329 MiB. A statement of 1,668,613 entries took 8.7 s, and the audit 60 s.
One run of 5d80371, on a far busier machine, kept the budget and failed on latency; docs/performance.md has it. Its backlog was about 2,000 transfers while the load average was near 55, and grew when that rose to 137.
Its statement took 2.3 times as long per entry, and its audit 1.9 times. How much of that is the machine and how much the links from receipts to blocks was not separated. The run must be repeated on a quiet machine.

### On the real disk

One run of 7bff5bb, less one optimization of the start, with every file on the machine's virtual disk, held all six promises and the budget. Validators stored at most 239 to 249 MiB, and gateways 430, 457 and 489 MiB. The p50 was 69 ms and **the p99 11.8 s**.
The machine was again not quiet. For 400 s the load average stayed between 11 and 34, and the worst p99 of any 2 s was 505 ms. Other jobs then raised it to 92, and that p99 grew to 1.4, 1.8, 4.2 and 12.9 s in the four periods of 50 s that followed.
The backlog reached 431,000 transfers, which `LIVENESS` allows for. The longest gap between certificates was 612 ms, and validators used at most 0.62 cores on average.
The gateways' peaks are above the 427 MiB at which they refuse transfers, although none logged that condition. So a starved archiver may have added to the backlog; that was not separated from the lack of CPU time.

On an otherwise idle AMD EPYC machine, one run of 5a05126 held every promise with a p50 of 52 ms, a p99 of 115 ms and a maximum of 779 ms. Validators stored at most 227 to 230 MiB, and gateways 286 to 298 MiB.

## Writes between two measurements

**Problem.** A gateway exceeded a budget of 20 MiB by up to 0.9 MiB, during a backfill and during a rebuild of its payment keys. The directory is measured every 250 ms at best, and a gateway stops with half of the reserve left, which is 1.7 MiB there.
That suffices for new blocks, but not for a task that writes as fast as the disk allows. Validators did not check at all. The index also buffered up to 6 MiB, whatever the budget, and a repair flushes it at once.

**Change.** Such tasks ask the budget first and record what they write, which counts until a measurement a second later. The index buffers at most 1/64 of the budget.

| Task | Waits when it would reach | Reason |
| --- | --- | --- |
| Backfill of blocks, and rebuild of the payment keys | The reserve | No deletion of this node depends on the keys, and the archive replaces the blocks. |
| Recomputation of receipts | Half of the reserve | The archive may need them before anything is released. |
| Backfill of header hashes, and rebuild of an index | Never | Deletion needs them, so waiting could last forever. |

Recorded writes do not count towards `disk_budget_reached`. They are counted twice for a second, and would refuse transfers without need.
Each of the first three tasks has a test that fails without its check. The recorded runs that showed the excess were not repeated.

## Snapshots and indexes within the budget

**Problem.** A download and a rebuild kept what they replace until they had finished, and neither asked the budget. Reading the code showed that the merges of an index did the same.
Waiting alone is wrong for the first two, because deletion can depend on them.

| Task | Without room | Rejected |
| --- | --- | --- |
| Rebuild of an index | It deletes the old runs' files first. The manifest still names them, so a lookup is incomplete instead of absent, and a start after a crash rebuilds. | Removing them from the manifest, after which a crash would have left an index that denies stored receipts |
| Merge of an index | It waits. Runs are deleted whole, so nothing depends on it. | |
| A gateway's snapshot | It drops the fallback checkpoint and pauses. After 10 s it deletes the download, whose room a recomputation of receipts may need. It continues if the archiver has nothing left to release. | Deleting the current checkpoint first: a paged state reads it, and it is the base of the skipped receipts. |
| A validator's snapshot | It drops the fallback checkpoint and continues. | Waiting while the shard certifies. Detecting that the quorum needs the node would take most of the 3 s. |

Simulated tests cover each row. In the real run below, a gateway that had been at its reserve freed its space before its download needed any, so no real node has paused.

## Slow and full stores under load

One copy was a FUSE file system that delayed each open by 2 s, or failed each creation with `ENOSPC`. docs/performance.md has both runs. They found no fault. Transfers resumed about 3 s after the full store had room again.
The kills were not timed to an upload, and no real machine lost power; `TestPowerLossDuringAnyUploadLosesNothing` covers those.

After the second run, erasing the only gateway that had the last open segment's receipts made statements fail with `HISTORY_INCOMPLETE`. In a repetition with both gateways erased, they recomputed those receipts after the documented two minutes.

## A fair share of lookups

**Problem.** A lookup held one of 8 slots for up to 30 s, and was charged 1 ms. A limit per address would only need a second address, and revoking lookups would refuse honest bursts that a queue serves.
So a lookup now yields its slot after 50 ms, and is charged for that. On a simulated clock, beside 256 endless lookups of one address, another's take at most twice their time plus 100 ms. Before, they were refused.
One round of reads from a blocked store still holds a slot until its timeout.

## Storing each transfer once

**Problem.** The figures above left out the summaries, a computed 8 bytes per transfer. The largest repetition was in the receipts of busy accounts, which copied the ID, counterparty and amount of their transfers.

**Change.** The blocks' transfers are sorted by their busier party, so a firm's receipts link to consecutive transfers. A validator hashes them in that order and returns the IDs to their bodies.
A reader no longer verifies a transfer against its body, but through the proof of its receipt, and verifies the whole segment only if that fails. Integers are packed by column, because zstd spent more on the boundaries of fields than they held.

| Bytes per transfer, with 3 and 17 signatures per slice | 2a1e118 | After | Changes, which were measured only together |
| --- | --- | --- | --- |
| Blocks | 214 and 286 | 198 and 270 | Columns, and a dictionary of keys and addresses per pack |
| Receipts | 130 | 79 | Links for busy accounts (a computed 33), no previous hash after an account's first receipt (a computed 6), and columns |
| Summaries | 8 | 6 | Sorted fingerprints, coded by distance |
| GB a day | 47 and 57 | 38 and 48 | |

A real run of 480,224 transfers with references of 16 bytes and one firm wrote 139 MiB before and 94 after. Its statement of 286,422 entries took 4.2, 4.7 and 5.5 s before, and 4.5 to 4.6 s after.
The statement of 1,097,367 entries first took 14.2 to 15.5 s. Recycling the decoder and caching 128 packs instead of 48 gave 11.6 to 14.2 s.

The machine was too busy for alternating runs, whose medians varied twofold. So each of three pairs ran both versions at once on one core.

| CPU time, after divided by before | Three pairs |
| --- | --- |
| Verifying blocks at the union's peak, with 17 signatures | 0.85, 0.92 and 0.93 |
| **Verifying blocks at saturation** | 1.06, 1.06 and 1.08, which is about 50 ns per transfer. Three earlier pairs gave 1.01 to 1.05. |
| Building blocks, on one gateway | 1.37, 1.41 and 1.94 |
| Building receipts, on one gateway | 1.05, 1.09 and 1.17 |
| Verifying receipts, on gateways | 1.00, 1.43 and 1.45 |

In one pair of real runs at 8,000/s, the archive took 3.8% of the validators' profiles before and 3.5% after.

**What failed.** The first decoder read one interleaved stream of bits into `TransactionContent` and encoded that again, which took 1.7 to 1.9 times the old time. Separate columns and a direct encoder removed most of that.
The profile attributes much of the rest to branches on each transfer's shape. The peak was 6 to 24% slower until the certificates' signatures were decoded without allocations.

**The target of 30 GB is still missed.** With 17 signatures, the signatures, slices, headers, payment keys, credit IDs and integers alone take 221 of the 222 bytes, before any account or index. These options were computed and not built:

| Option | Bytes | Obstacle |
| --- | --- | --- |
| A body hash that covers a slice's entries, and only a hash of its certificate and proofs | Up to 118 | It changes the protocol, and an audit would need the source's archive. |
| The account's index instead of its key or address | About 30 | Every verification would read the state, which can be paged. |
| Previous hashes derived from earlier segments | Up to 39 | One proof needs about ten receipts, each of which would need a search. |
| Groups of 16 receipts in the trees | 4 | A proof reads twice as much. |

The first two together would meet it.

## Old payments in a slow archive

`go test -tags external ./internal/cli -run SlowArchive -archive-segments 2000` gives a gateway with an empty disk two stores that take 100 ms for each request. In one run on three shared cores, the first payment from an empty
state directory and a statement of 27,657 entries took 96 s together. 1,000 repeated payments got their first results within 238 s, while the same proxy's new payments took at most 118 ms.
