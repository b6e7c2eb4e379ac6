# A batch commits to its rows

## Problem

At faa490a a batch's rows could change, and the tool guessed whether a change was an edit of a paid row: from one host's journal, from the account's newest
100,000 entries, from a margin of 1 s around the other rows' block times, and from a window of 24 hours for a reused file name. Scripts against a devnet showed
each guess to be wrong. A second host paid a corrected or repeated row again. Two absolute paths with one last element were one batch, so June reported May's
results. The search of the entries failed for ever once a retention had deleted one of them.

## Where the digest goes

| Option | Verdict |
| --- | --- |
| In each row's key | Not built. An edited file would be a new batch and pay everything again, and the keys of existing batches would change. |
| A new transaction kind | Not built. It changes the protocol for something that a payment key already gives: one content per name. |
| An import with the digest as its reference | Not built. It moves no money, but it binds the key to a nonce that means nothing. |
| A transfer of one minor unit to the payer itself, with the digest as its reference | Chosen. It costs one fee and two entries. Its receipt also has the fee at the start, which is the default fee limit on every host. |
| That transfer, and a second key that is derived from the name and the digest | Not built. Keys outlive receipts, so an empty disk could continue a batch after a retention has deleted the record. But it could not read the results of the paid rows either, and every batch would pay a second fee. |

Rows keep the keys of version 2, so a payout that version 2 left in flight cannot be paid twice.

## Appended rows are a conflict

Version 2 paid rows that were added to a file. A chain of records, each for a superset of the previous one, would keep that and needs no guess about edits.
It was rejected because next month's payroll with one new employee is also a superset: the run would pay one row and report the others as settled.

## Withdrawal

A withdrawal cancels the next key of each unpaid row, so the ledger decides the race with a row in flight. One cancellation for the whole batch would be cheaper, but
validators would not apply it to the rows. A withdrawal of single lines was rejected: a second one would write a second follow-up file that overlaps the first.
A batch that has sent nothing cannot be withdrawn, because under a mistyped name the follow-up would have every row.
With all or nothing, the follow-up's rows and name are the same on every host. The file is a workbook of text cells, because in CSV a reference such as `007` or `=1+1`
is either altered by a spreadsheet or altered by its escape.

## What still looks at anything but keys

- **Batches of versions 1 and 2** have no record. Before a name gets one, the run looks for payments under that name which the file lacks: in the local journals, by
  probing the keys of the rows without their references (version 1 ignored the heading `Payment Ref`), and in the stored entries. Paying such a file without its references
  automatically was rejected, since a file whose references were added later looks the same. The run is refused, and the error names the flag.
- **A finished batch without `--batch`** is refused, unless the local run was interrupted. The ledger is the same after a crash and a month later.
- **The search for duplicates** stays. The record protects a name, and the obvious reaction to a conflict is to pay the edited file under a new name.
  It now halves its range at each `HISTORY_INCOMPLETE`, so it reads what the gateways store.

## Confirming from an empty disk

`LookUpKey` is one request and one proof per key. A gateway answers any keyed transaction whose key is used with that key's receipt, in shared proofs, and the client then
fetches credits in batches too. [Earlier](payout-keys.md) that path was rejected because resending an imported key can pay it. A cancellation that expired in 1970 cannot execute, and gets the same
response. Imported keys are still resolved one by one.

100,000 rows, half of them cross-shard, on a devnet of 2 shards. The two programs ran alternately on 32 shared cores at a load average of 113 to 160.

| Program | Paying | Confirming from an empty disk |
| --- | --- | --- |
| faa490a | 9.2, 8.7, 4.5 s | 49.7, 24.8, 13.9 s |
| With shared lookups | 12.3, 9.7, 5.7 s | 8.2, 6.6, 4.9 s |
| The same at a load average of 20 to 24 | 3.7, 4.2, 4.3 s | 2.8, 2.7, 2.6 s |
| The same at a load average of 78 to 87, before the next change | 3.7, 4.3, 4.6 s | 3.3, 3.8, 3.2 s |

Each `ListUsedKeys` waits up to 250 ms for the next refresh of the index, and a run made up to four in a row. It now refreshes once. That gain was not measured separately.

## The property test

`TestBatchLifecycles` plays three months of one payroll on three hosts against a mock ledger: edited, reordered, appended and removed rows, withdrawals and follow-ups,
wiped and restored disks, runs that start inside other runs, transactions that execute at any later time, stalls of up to 417 days, and a retention.
The search for duplicates is off, so that it hides nothing. `TestBatchLifecyclesCatchSeededBugs` breaks three mechanisms between the runs and the ledger.

10,000 seeds pass in 61 s, with 229,364 conflicts, 3,700 lost races for a record and 9,552 follow-ups. Six changes to the source were also tried:

| Change | The test fails |
| --- | --- |
| The digest is never compared | At seed 0, with a second payment |
| The loser of a race for the record continues | At seed 1, with a second payment |
| A refusal moves a row to its next key | At seed 4, with a second payment |
| A withdrawn row is sent again | At seed 6, with a second payment |
| A withdrawn row counts as open | Because no follow-up occurs |
| A row's key lacks the batch's name | Because the follow-ups never end |
