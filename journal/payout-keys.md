# Payouts under payment keys

## Problem

Version 1 found a row's nonce in a journal, so the journal decided what was paid. Three runs of the same command paid twice: on a second host with
`--batch` and `--allow-duplicates`, on a second host after 100,000 later entries had pushed the payment out of the duplicate search, and on two hosts at once.
And next month's identical payroll under the same file name exited with 0 and paid nothing.

## What a key is derived from

| Option | Outcome |
| --- | --- |
| The batch and the line number | Sorting the file pays rows under each other's keys. |
| The batch, recipient, reference and occurrence, without the amount, so that an edited amount is a conflict on the ledger | Failed on paper. Rows that share recipient and reference need an order. If a row of 10 is in flight under occurrence 0, and an edit adds a row of 5 before it, then 5 conflicts and 10 is paid again under occurrence 1. |
| The row alone, when there is no `--batch` | A copy under any name is safe, but `june.csv` can never repeat a row of `may.csv`. |
| The batch, the whole row, its occurrence among identical rows, and the attempt | Chosen. No edit or order moves a row to another row's key. |

The default name was the absolute path, which differs between hosts. Keys now use the file's name alone. That makes `may/payroll.csv` and `june/payroll.csv` share keys,
so journals stay per path, and the rule below decides when a shared name is suspect. The attempt advances only on a verified rejection or cancellation,
so two hosts that retry a rejected row choose the same next key.

## What is left of the journal

The first plan was to delete it. Two jobs remain, and neither decides a payment.

- **Rows in flight.** A row that was signed before a crash can execute for 10 more minutes, and the ledger shows nothing of it. Only the host that signed it can refuse an edited copy.
- **A cache of results.** Final results never change, so any old copy is true. A stale rejection is checked against the next key.

| Repeating a finished batch of 100,000 rows | Three runs |
| --- | --- |
| With its journal | 1.23, 1.21, 1.26 s |
| From an empty disk, 256 lookups at a time | 12.5, 13.7, 12.0 s |
| The same with 2,048 at a time | 11.3, 10.5, 10.8 s, in 1.7 times the memory |

Sending the used keys again would batch those lookups. It was not chosen: the checks and `--dry-run` need the results before anything is signed, and sending an
imported key whose nonce is unused pays it.

Without a journal, the ledger still shows which debits belong to a batch: a debit carries its content and its key, and the key can be derived again.
That finds an edited row within the newest 100,000 entries. An edited row that is older, or still in flight from a lost disk, is a new payment.

## A reused file name

"Every row was already settled" is success after a crash and failure next month, and the ledger is the same in both cases. The journal therefore records whether
a run reported success. Without that record and without `--batch`, the run fails and names both ways on. The worse case is next month's file with one new employee,
which would pay only that row. So a file name continues a partly paid batch for 24 hours only, unless the local run was interrupted and the file is unchanged.

## Version 1 journals

They are read in place, and each row that was sent is imported with its nonce. Two paths with one file name can hold the same row, and only one can have its key.
Preferring the settled one was wrong: an interrupted June would then find May's receipt and report a row as paid. The newest batch owns the key, even if its row is unsent.
Once the catalog has a version 2 record, version 1 cannot open it, so it cannot pay under nonces that are never imported.

## Measurements

Devnet of 2 shards, half the rows cross-shard, on 32 cores shared with other work (load average 30 to 100), so differences below 2 s mean little.

| Case | Time |
| --- | --- |
| 100,000 rows under nonces | 4.4, 4.6, 4.3, 4.1 s |
| 100,000 rows under keys | 6.4, 6.6, 4.7, 3.4 s |
| `wallet upgrade` of 147,104 rows that version 1 had sent, in one finished and one killed batch | 5.1 s |
| Continuing the killed batch from an empty disk | 19.0 s; each row was paid once, by the payees' balances |
