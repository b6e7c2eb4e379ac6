# Paying a file at most once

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

**Identity.** Keying the journal by path pays a renamed copy twice. Keying it by content pays an edited file twice. Keying each row by
its content pays a corrected amount on top of the wrong one, and skips part of next month's payroll. The journal is keyed by the hash of
the parsed payments, and a second record binds the path to that hash, so copies resume and edits are refused. An edited file under
a new name cannot be recognized; the docs say so.

**Amounts.** The ledger defines no decimals, so `100.00` could be 100 or 10,000. It is refused without `--decimals`. A number is parsed under both
decimal conventions, and refused if they disagree. Of 61 generated variants of a sample, none was misread; the one ordinary
rejection that we fixed was CR line ends. Exponents stay refused, because a spreadsheet has already rounded them.

## Measurements

Default devnet, three quarters of the rows cross-shard, on 32 cores that other work kept busy (load average 40 to 130). Single runs.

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
