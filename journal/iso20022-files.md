# ISO 20022 files

## Problem

A firm's accounting program writes pain.001 and reads pain.002 and camt.053. A converter is not enough: an address has 46 characters where an account has 34, and an ID of 35
characters with a text of 140 must fit a reference of 64 bytes.

## Decisions

| Question | Options | Chosen |
| --- | --- | --- |
| Keys | A key from the message and end-to-end IDs alone. That is a second scheme beside the batch's, and a message with changed amounts would be paid in part. | The message's ID names the batch, and the end-to-end ID is in the reference, from which the row's key derives. The commitment, withdrawal and duplicate search apply unchanged. |
| The reference | Only the text: the payer's statement loses the ID that its program reconciles by, and each month's `Salary` is a duplicate. `[ID] text`: the duplicate search treats a reference that starts with no letter as one that a spreadsheet may have rewritten, so it would refuse every equal amount. | `EREF+ID\|TEXT`. A prefix of five letters is unlikely in another payer's reference, and the statement splits only what it can join again exactly. |
| A text that does not fit | Cut it, or drop it with a warning. A payment without its invoice numbers cannot be taken back. | Refused. A flag sends the ID alone, and the report keeps the text. |
| A later execution date | Pay at once, or wait. | Refused, with a flag. The command keeps no schedule. |
| A reused message ID with equal transfers | Report it as paid. A program with a constant ID would then skip next month's payroll with exit code 0. | Refused if it was created 20 hours after the batch started. |
| `not_executed` in the report | RJCT, as in the results file. The sender would submit it again while the next run pays it. | PDNG. |
| The fee of a failed payment in a statement | With the payment's ID and text. An importer would match it, and close the invoice. | Only the fee, with the reference in the additional text. |
| Balances before entries | Read the entries twice, or hold them in memory. | A temporary file. |
| Parsing | `xml.Unmarshal` keeps the last of two amounts, has no line numbers, and drops unknown elements silently. | The standard tokenizer, with a tree of the paths that are read. |

## Checks

`xmllint` accepts the statements with ISO's camt.053.001.08 schema, among them an empty one, and the reports of version 10 with its schema. For version 03 only a bank's profile
was available, which admits no status but RJCT.

## Measurements

A devnet of two shards, each with one validator and one gateway, shared two cores and a memory disk with the command, on a machine with other load. Three messages of
100,000 transfers, half of them cross-shard, with a table of 100,000 IBANs, were paid in turn from one account.

| Step | First | Second | Third |
| --- | --- | --- | --- |
| `pay`, with its pain.002 | 7.0 s | 9.2 s | 12.8 s |
| Their camt.053 | 1.5 s | 1.8 s | 1.8 s |
| The same entries as CSV | 0.8 s | 0.8 s | 0.8 s |

A profile of the third `pay` had 2.3 s in reading the message, 2.3 s in signing, 2.2 s in reading the earlier entries, and 2.3 s in comparing dates within their references, which
only a spreadsheet can have reformatted. Without that comparison, two more series took 8.3, 9.5 and 9.9 s, and 6.8, 9.5 and 11.0 s.
