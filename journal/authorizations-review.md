# Review of authorizations

## Findings, all fixed

| Finding | Fix |
| --- | --- |
| **Wrong answer.** Once an authorization had closed, a call with its payment key and other terms was `settled`: a mandate of 99,999 for another key returned the ID of a revoked one of 100. The receipt had only the held amount and the reference. | The keyed receipt has a 64-bit digest of the terms. Answering `unknown` would have needed no format change, but would leave every late repeat without a result. |
| CSV and workbook statements had no `id` in the entries that reduce or close an authorization. | They have that of the opening. |
| `wallet capture` paid an unused address at a terminal without asking, unlike `wallet send`. | Both share the question. Checked by hand on a pseudoterminal; neither has a test. |
| `"payees": [null]` made a hold that could pay only the zero address. | It is refused. |
| The guide did not say that a stolen capture key escapes the new key, the daily limit and the freeze of the payee's account. | It does. Only `--payee` limits that key. |

## Changed checks

- **The simulator's final balances.** Seeds 52111, 70199, 8200159, 8200339, 9501011, 9501587 and 9506099 failed at 7ef220aa. In all seven, the node's head was above the finalized
  height, and its committed state had exactly the expected balance. The checker was wrong. Its replacement skips two accounts on such a node, and compares them after every
  commit of the finalized tip instead. The six mutations of authorizations are caught.
- **The promise checker** had exempted every rejection of `authorize` and `release`, so it would have passed a mandate that cannot be revoked. Each now needs its cause, and a new
  alteration tests that. Its other exemptions concern only the new kinds.
- The ledger's model only gained cases.

## Tried without a finding

- 120 seeds of the interleaving test, which now has authorizations: paging, rollback, checkpoints, snapshots and `ReplayRun`. 400 fresh simulator seeds.
- 138 adjacent reserves of 4,096 slots through a snapshot and a paged checkpoint. Blocks of 163,841 receipts, and of 61,433 entries for one shard, through the archive.
- 250 authorizations with racing captures and releases through four proxies, one of which was killed every 1.5 s and restarted without state. The payer's statement had exactly the 714 reported legs.
  Its camt.053 is valid and adds up, as do the audit's entries and positions. Refunds and proofs of legs. A stall of either shard, also across the expiry.
- The program of fc9d777 beside 52 open authorizations: balance, statement, payment and payout. Its `wallet status` shows a hold as a settled payment to the slot's address.

## Open

- A capture costs the block limit as much as a transfer. A block of 32,768 final captures to new accounts took 0.59 s on a shared machine. That may explain the changes of term that
  [the design's note](authorizations.md) reports; it was not tested.
- A repeat does not compare a lifetime, and compares an explicit expiry only while the authorization is open.
- `guaranteed` does not show that the payer is frozen already, because a freeze is private.

The first and the last [have since been fixed](authorizations.md#a-frozen-payer).
