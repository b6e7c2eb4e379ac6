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

All on the shared machine at a load average of 100 to 200, with reserved cores. None is from the bench box.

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

## Open work

- The load of holds is a Go benchmark, not a scenario of `nalora-bench`.
- A payee gets no webhook before the first capture. The audit's export lists the slots' rows of amount zero.
- The page offers only holds of seven days and monthly mandates, with one leg. Its Receive tab makes URLs, not `nalora:` links.
- No schema check covers pain.002.001.03, or the camt.053 codes `RDDT`, `IDDT` and `PMDD`.
