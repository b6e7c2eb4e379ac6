# A subtree for the link leaves

## Problem

In versions 2 to 4 the leaf that proves absence was the sibling of an account's own leaf. Anyone could generate an address next to a known one, poll its proof of absence, and see that sibling change
in each block that gave the account a receipt. A script that did so guessed all of 24 rounds. Released wallets had to keep verifying, so the leaves, the node hash and the shape of RFC 6962 were fixed.
Those wallets accept any leaf index and any size.

## Options

| Option | Consequence |
| --- | --- |
| N link leaves, then N account leaves | The boundary is not a subtree, so the last links still neighbor accounts. Each new account would shift all account leaves. |
| A left subtree of 2^32 leaves | Nothing moves, but a proof of absence has 33 hashes whatever the size. |
| **A left subtree of C leaves, the lowest power of two from N on, padded with zero hashes** | Chosen. Proofs are as long as before, the size C + N yields N, and doubling C only adds one level above the links. |
| Links in the order of their address hashes | It would hide the rank by creation, but an insertion shifts half of the leaves. |
| New blinds for idle neighbors in each block | It would hide activity from an account's own proofs too, at a multiple of the hashing. Not built. |

A proof of absence now changes only in its last hash, the root of all accounts, which the header discloses anyway. An account's own proof still shows when the account next to it by creation is active.

## Cost

A modified account needs 8 or 9 SHA-256 blocks instead of 12 or 13, because its link leaf and their parent are no longer hashed. Storing all nodes of the link subtree would cost 64 bytes per account.
The tree stores them only from pages of 32 upwards, in 2 bytes, and a new account or a proof of absence recomputes one page: 126 blocks, about 2.3 µs (computed).

A snapshot's manifest names two roots per chunk. The private state's tag tells the layout, so a peer cannot pass off the two subtrees of a state as the chunks of an older layout.

## Migration

The first block of version 5 rebuilds the tree. The state streams over its pages, also those on disk, and the new tree takes the memory of the old one's lower nodes, which are recomputed
if a block of version 4 follows after all. The next increment of a checkpoint carries the new roots of all pages without their records, so no new snapshot is needed.

The model test found one bug in this: the loader of a whole checkpoint sized the state by its *first* increment's layout and the *last* header.
