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

These were run once by hand, because the schemas are not part of the project. `xmllint` accepts:

- With ISO's camt.053.001.08: an empty statement, one of 100,000 payments, and those of a payer and a payee with 2,000 captures, refunds and holds.
- With ISO's pain.002.001.03 and .10, as the repository phoughton/pyiso20022 has them: 125 reports each, with every combination of five results for three transfers, and the reports
  of real payouts.

The schemas do not list the external codes, such as `PMDD` or `AM14`, so those are unchecked.

20 generated variants of one message and 26 forms that imitate exporters gave two faults. A byte order mark with a declaration of ISO-8859-1 **garbled the references**, and the valid `SplmtryData` was
refused. Both are fixed. Still refused, with their cause: an envelope or a signature around the message, no namespace, the German pain.001.003.03, XML 1.1, undeclared Windows-1252, a decimal comma, and
a NUL or Ctrl-Z at the end. No file came from a real bank's program.

## One implementation

A payout never depended on its journal, so package `bankfile` runs the command's engine without one, and the proxy and the apps call that package.

| Option for the npm package | Verdict |
| --- | --- |
| A smaller engine for messages | It would lack the duplicate search and the wait for other batches, or repeat them. |
| The page's module | It would grow from 1,274 to 3,782 kB. The duplicate search imports the spreadsheet reader. |
| A second module that `Wallet` loads on demand | Bundlers would copy both, and each rebuild would add 3.8 MB to the repository. |
| **A second entry point, built for the archive only** | Chosen |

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

The same devnet and cores, around 9191f81f and 38d914fc, at a load average of 20 to 60, one run each:

| Step | Command | Proxy | Node.js |
| --- | --- | --- | --- |
| 3 transfers | 1.1 and 1.3 s | 2.6 s, after 200,000 payments | 1.4 s |
| 100,000 transfers | 8.6 s | 8.3 s, and 6.5 s to repeat it | 147 s, at a load average of 220 |
| Their camt.053 | 2.0 s | 2.8 s for 200,000 | 14.6 s, at the same load |
| A request, its payment, a refund, a proof, a hold or a capture | 36 to 206 ms | 2 to 10 ms; a first capture 671 ms | 12 to 24 ms; a first refund 406 ms and capture 519 ms |

The worst gap was Node.js, which sent each transfer in its own request: 10,000 took 40.9 s, and 100,000 had not ended after 240 s. Building the SDK's batches into the module gave only 36.8 s. Each signature yields to
the event loop, so the one signing goroutine left about one transfer in a batch. With 256 of them it took 9.6 s, of which 3.3 s read a table of 100,000 IBANs.
