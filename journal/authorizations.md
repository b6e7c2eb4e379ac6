# Authorizations: holds, mandates and hash locks

The reference is [the ledger](../docs/internals/ledger.md) and [the guide](../docs/integrate/authorizations.md). This note has the
reasons, the measurements and the open work.

## Design

- An authorization is a record without a key in the account table, with an `Attachment`. Checkpoints, snapshots, rollback and proofs
  therefore need no new code, and the payer's account keeps the encoding that released wallets verify.
- The table never deletes a record, so slots are reused. Each generation of a slot owns a range of 65,536 nonces, and closing voids the
  rest of the range. A payer's reserve record lists at most 4,096 slots.
- `slotindex` is a radix tree in the same table. It finds the first free slot and the next expiry without a scan at restart.
- Each leg of a capture is an ordinary transfer with its own ID and fee. This departs from DESIGN.md section 5, and is why the audit,
  refunds, payment proofs and released wallets work unchanged. An invalid capture is skipped, never rejected.

| Rejected | Reason |
| --- | --- |
| A separate subtree or segments | A new checkpoint format and a second memory bound |
| One address per authorization, never reused | Unbounded growth |
| A field in the payer's account | Released wallets cannot verify it |
| A heap derived from the table | A scan at each restart |

## Measurements

All on the shared machine at a load average of 100 to 200, with reserved cores. None is from a quiet machine.

| Benchmark | Plain transfers | Holds and captures |
| --- | --- | --- |
| `BenchmarkCapacity`, `BenchmarkHoldCapacity`: one core, tmpfs, 1M transactions, alternating | 316k, 240k, 288k/s | 90k, 90k, 77k/s |
| The same, CPU per transaction | 3.05, 2.94, 3.46 µs | 10.9, 11.1, 12.9 µs |
| The same on the shared disk | 240k to 295k/s | 85k, 41k, 25k/s |

A hold and its capture count as two transactions. The ratio is about 27%: **the target of one third is missed**. Prefetching the records
and fewer allocations took the cost from 16.2 to 11 µs. What remains: garbage collection of the records' extensions (20%), hashing four or
more records per transaction, `slotindex`, and decoding the payload twice.

`BenchmarkExecute` with and without the hooks differs by less than its noise (1.5 to 2.5 µs against 1.9 to 2.0 µs).

`BenchmarkOpenAuthorizations` sends 5,000 payments/s to a devnet of two shards on tmpfs, three times for 10 s before and after it opens a
million holds on one shard. The holds do not expire during the measurement.

| Open holds | p50, ms | p99, ms |
| --- | --- | --- |
| None | 9.6, 10.2, 9.7 | 246, 248, 247 |
| 1,000,000 | 9.7, 10.0, 11.4 | 246, 248, 250 |

An earlier run on a busier machine timed out while it opened the holds, because the SDK's `FileStore` wrote one file per hold. It no longer
does. In that run, the shard changed its term about 26 times on timeouts. The cause is unknown.

At 711f12f2, on 16 cores of the same busy machine, the benchmark gave a p50 of 30.7, 17.8 and 22.7 ms without open holds, and 22.0, 11.3 and 11.9 ms with
a million. The p99 was 282, 260 and 264 ms, and 271, 250 and 251 ms. The noise exceeds any cost.

## A frozen payer

`guaranteed` was the held amount although the payer was already frozen, so a payee could deliver and never collect. The payee cannot read the payer's account.

| Option | Verdict |
| --- | --- |
| A freeze spares the existing holds | Whoever expects a freeze would hold the whole balance for a key of their own. |
| A flag in the reserve, proved beside the slot | It discloses the payer's other holds. Even the hash of a reserve can be searched. |
| A record for each frozen payer | Whether an account exists is public. |
| A gateway's trial of the capture | It has no proof. |
| **A flag in each of the payer's slots** | Chosen. Only the holder of the ID sees it, and the proof is unchanged. |

A freeze rewrites up to 4,096 slots, after the block's transactions, so that pages can be evicted between them. A block takes no further resolution once it has
1,024 such slots. The ledger's model and the interleaving test cover the flag. The simulator freezes no payer of an authorization.

## The cost in the block limit

A capture counted as one transfer. Now an authorization or a release costs 3, and a capture 3 plus its legs, from the 6.8 transfers that a hold with its capture took at 1bb6b7fb.
The cost is in the batch's ID, so a member knows it before it fetches or executes anything. The leader's tests for a full block compared transactions with a cost,
which kept blocks of holds at 3,072 transactions. They now compare costs. The cost of a further leg is assumed, not measured.

## A second attempt at a third

CPU time per transaction of `BenchmarkHoldCapacity`, one run each on a reserved core of the busy machine. Differences below 1 µs are noise.

| Cumulative change | µs |
| --- | --- |
| None | 11.5 |
| `slotindex` caches its nodes within a round. A profile had promised 1 µs. | 11.8 |
| A payload is validated into a reused buffer, and a capture is decoded once | 10.2 |
| Prefetching covers 32 transactions instead of 8, and their payloads (a03fe3f8) | 9.8, and later 10.2 |

Plain transfers took 2.9 to 3.2 µs, so that looked like 31%. **It was wrong to trust the benchmark:** its pre-signed load gave the heap so much headroom that it was collected only
three times. It now has a node's headroom. These ran side by side on separate cores, at a load average of 53 to 80:

| Transactions/s | Plain transfers | Holds and captures | Ratio |
| --- | --- | --- | --- |
| 1bb6b7fb, with the large headroom | 307k, 289k, 285k | 94k, 89k, 88k | 31% |
| 711f12f2, with a node's headroom | 383k, 350k, 344k | 78k, 74k, 73k | **21%: the target is missed** |

The rows do not compare the two commits. At 21%, the collector runs about once a second, and takes a fifth of the time to mark the extension and the attachment of about 230,000 slots and reserves.
Without it the ratio would be about 28%. A hold with its capture has six receipts against a transfer's two, and writes seven records and two nodes of the index. Meeting the target needs
attachments without pointers in the record store, and fewer records or receipts. The costs of 3 and 4 are a quarter below the 9.6 transfers that this pair now takes.

## Open work

- The load of holds is a Go benchmark, not a scenario of `nalora-bench`.
- A payee gets no webhook before the first capture. The audit's export lists the slots' rows of amount zero.
- The page gives only holds of seven days and monthly mandates.
- A list of authorizations takes one round trip for each 16. For 4,096 that is 0.3 s on loopback, and exceeds an app's timeout at a round trip of 250 ms.
