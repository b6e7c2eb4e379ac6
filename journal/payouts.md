# Paying a file at most once

This entry is about version 1, which paid under nonces. [Payout keys](payout-keys.md) replaced the nonces and kept the checks.

## Problem

`nalora pay` must survive a kill at any instant and a second run, without paying a row twice. The ledger offers one tool: a nonce
executes at most once. So the question is how a row finds its nonce again, and what "the same row" means.

## Options

| Option | Outcome |
| --- | --- |
| Derive the nonce from the row's hash | Impossible: nonces must lie within 262,144 of the highest used one. |
| On restart, search the statement for each row's reference | References are optional and not unique, and a transfer in a gateway's pool is not in the statement yet. |
| Reserve all nonces at the start | One sync, but a file over 262,144 rows, or a second process on the account, voids them. |
| Journal (nonce, expiry) per 2,048 rows before signing | Chosen. Ed25519 is deterministic, so a restart sends identical bytes and gets the first result. |

A row is assigned again only after a verified `not_executed`. Two traps showed up on paper:

- After a key rotation the bytes differ, and the result is `not_executed` *because the first signing paid*. The receipt is compared
  with the row before anything is retried.
- Giving an expired row a new nonce burns window: 16 runs against a dead network would strand the counter more than a window above
  the account. An expired row keeps its nonce.

**Identity, first attempt.** The journal was keyed by the hash of the parsed payments, and a second record bound the path to that hash. Copies
resumed and edits were refused, but a sorted or corrected file under a new name paid every row again, and the documentation only said so. Trying it as a
user found two more holes: an identical `june.csv` was reported as settled without paying anything, and a key rotation gave the new wallet file an
empty state directory.

| Option | Outcome |
| --- | --- |
| One journal per account, keyed by row content | Pays a corrected amount on top of the wrong one, and silently skips the unchanged part of next month's payroll. |
| Continue an earlier batch automatically if the file contains all its rows | June's payroll with one new employee would pay only that employee, and exit with 0. |
| A new `--batch` name means "pay again" | A mistyped name pays everything twice. |
| Refuse any repeat of recipient and amount | Refuses most recurring payouts, so users would always pass the override. |
| A named batch keyed by row content, a duplicate search across batches, and a separate `--allow-duplicates` | Chosen. Every ambiguous case stops before anything is signed. |

The search compares recipient and reference, or recipient and amount where a spreadsheet may have rewritten the reference. It reads the other
journals, which alone know rows in flight, and the ledger, which alone knows a lost journal or another machine. The state directory is named after
the address.

Reading every journal of 45 days made a payout of one row take 1.8 s after 300,000 rows. With an index of 8-byte fingerprints per batch, the local search takes under
40 ms, and the whole payout 0.27 to 0.38 s (three runs), most of it for the newest 100,000 entries of the ledger.

**Amounts.** The ledger defines no decimals, so `100.00` could be 100 or 10,000. It is refused without `--decimals`. A number is parsed under both
decimal conventions, and refused if they disagree. Of 61 generated variants of a sample, none was misread; the one ordinary
rejection that we fixed was CR line ends. Exponents stay refused, because a spreadsheet has already rounded them.

## Measurements

These predate the duplicate search. Default devnet, three quarters of the rows cross-shard, on 32 cores that other work kept busy (load average 40 to 130). Single runs.

| Case | Time |
| --- | --- |
| 100,000 rows, killed after 1.5 s and resumed | 1.5 s + 4.2 s |
| 900,000 rows | 22.3 s and 870 MB; 21.0 s and 590 MB with pointers in the event queue |
| Repeating a finished payout of 100,000 rows, journal in `store.Log` | 15.3 s |
| Repeating 900,000 rows, one segment record per row state | 14.2 s |
| The same, 4,096 states per record | 9.0 s |
| Statement of 1,000,000 entries to CSV, JSON | 4.3 s, 4.7 s; 44 MB |
| Proxy, 256 concurrent payments, one synced reservation each | 392/s, p99 783 ms |
| The same, concurrent requests sharing a reservation | 5,212/s, p99 120 ms |

The wrong guess was that the vote log's format would do for any small log. It looks for its newest rewrite by scanning from each segment
to the end, which is quadratic in a log that is never rewritten. Only the timing of a run with nothing to do showed it.

For the proxy, reserving blocks of nonces in advance would also have removed the sync. It was not built: each abandoned block adds a
range to the account's leaf, which every validator hashes on each of its transfers.
