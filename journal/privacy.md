# Balances that proofs do not disclose

## Problem

An account's hash had no secret input. An absence proof for a made-up address next to a victim's carried that hash, and the receipt of a 1-unit payment gave every field but the
balance, which a search then found in a second. A sibling hash in one's own presence proof allowed the same. And two requests for a peer committee proof, which need no token,
gave the amount that had crossed shards between them.

Wallets of version 1 had to keep verifying all three kinds of proof, so the leaf formula and the encodings could not change.

## Where the secret goes

| Option | Verdict |
| --- | --- |
| A salt in the account | The old verifier cannot decode it. |
| A token for absence proofs | Anyone can sign a token for a new address, and sibling hashes still leak. |
| **Two leaves per account** | Chosen. The old verifier does not check a link's `next_hash` in a presence proof, so that field carries the blind. The real link moves to a second leaf with a zero account hash. |

The blind is below the address hash, so the first leaf's interval is empty and cannot prove a false absence. The tree stores one node per account as before, and computes the pair for a proof.

## Where the secret comes from

Execution is deterministic and has no randomness, and a genesis can be guessable.

| Source | Verdict |
| --- | --- |
| The account's own entry hash | Its last payer knows it. |
| One secret from the genesis or the migration | Public if that state is guessable, and a former holder of a read token would keep the blind for ever. |
| The body hash, the receipts' root, or the leaves of version 1 | All are public or appear in proofs. |
| The receipts' hashes | In a small block each is a sibling in another party's proof. |
| **A running hash of all transaction ids**, started from the contents of all accounts | Chosen. An id covers a signature, and only the parties see it. |

Each account with a receipt gets a new blind from the secret after that block. So if a balance holds anything that a stranger does not know, its blind does too.
The blind has 120 bits because the record had 15 spare bytes.

The channels' totals are zero in their leaves, and moved into one more leaf of the same tree, with the secret and the hash of the recent keys. The header's format is unchanged, and the
old verifier takes the tree's size from the header.

## Activation

A resolution and an epoch boundary would leave balances exposed for up to a day, and all nodes restart together anyway. So the body's tag selects the rules. Stake documents keep
their `protocol_version`: a block of version 2 then yields the same documents as before, and generated histories stay valid.

Blinding 1,875,000 accounts takes 1.3 to 2.0 s on one core, which is longer than a view. Inside the first block it would time out, roll back and start again. The new tree is therefore
built when the chain opens, kept beside the old one until the first block of version 2 commits, and reused by every proposal on the same parent. A block of version 1 that was notarized
before the restart changes the parent, and costs one more rebuild.

## Cost

`go test ./internal/ledger -run '^$' -bench Execute -cpu 1` on a shared machine, with both versions' rules in one build, alternating by block:

| Accounts, in blocks of 4,000 | Version 1, ns per transfer | Version 2 with nonces |
| --- | --- | --- |
| 187,500 | 2,785, 2,749, 3,254 | 3,154, 3,155, 3,587 |
| 1,875,000 | 4,129 | 4,679 |

That is 10% to 15% of execution, for five more hashes per modified account; the first estimate had counted one. A blind that never changes would let a record store its link's hash and save three of
them, but would not end a former reader's knowledge. An account takes 301 bytes instead of 253, which is the room for its key chain.

A whole shard, offered 80,000/s with nonces, settled 56,034, 66,611 and 69,532 per second at commit 1753165, and 62,224, 62,072 and 61,891 at 069d878, alternately on an idle machine.
That comparison includes every other change between the two.

## Checked

A devnet that 1753165 had run reopened under the new build and passed its audit. A wallet of 1753165 then verified a balance, an absence and a statement, paid across shards
from an empty state directory, and received a payment with a key.

[The ledger's page](../docs/internals/ledger.md#privacy) lists what stays visible: counts, and when an account is active.
