# Generating 548 epochs of history

## Problem

The wake-up scenarios need a real chain of 548 daily epochs on up to 16 shards, present on up to 500 nodes, that ends at
the wall-clock time of the run.

## Choices

| Question | Options | Choice |
| --- | --- | --- |
| What runs? | The simulator with consensus; or ledger and chain alone | Ledger and chain. Consensus adds nothing that a wallet can see. |
| Blocks per epoch | One for staking and one that closes; or one | One: notices execute after transactions, so a candidate can register and be ready in the closing block. |
| `ready` notices | In every epoch; or only where the committee changes | Only there (35 of 548 epochs). The rest would add about 400,000 signatures and their verification, and change no document. |
| Certificates in slices | All 25 signatures; or the heaviest quorum, 9 | The quorum. There are 131,520 slices; even so, verifying them is the largest cost. Stored closing certificates keep all 25, as hops need. |
| Copies | Full; or hard links to files that are never modified | Links: 3.1 GB for 496 nodes whose directories are 40 MB each. |
| Gateways | A checkpoint; or replay | Replay, because their receipt archive is built by executing blocks. |

Stake documents do not depend on accounts, so `Plan.ListEpochs` computes them, with the private keys, without any block.
Hosts that only run wallets use that. The generator compares each document that the ledger produces with it.

## Cost

16 shards of 25, 3,000,000 accounts, 10% turnover every 30 epochs, on 32 shared cores with `curve25519-voi`
verification (one run): 3.6 s for the genesis and 11.6 s to generate and install. Of 163 CPU-seconds, 52 derive account
keys, 47 verify slice certificates, 20 copy files and 11 write checkpoints.

## On many hosts

A shard's blocks hold the other shards' headers, so at first every host generated all shards: 67 to 94 s and 3 GiB on one core.

| Option | Verdict |
| --- | --- |
| Copy finished data directories | 40 MB per shard, and a different one for each host. |
| Give each host made-up headers of the other shards | The keys would sign two histories, which is not a real chain. |
| **Generate once, and keep only the slices** | Chosen. One file of 10 MB for all hosts, since the 15 slices from one block compress to little more than one. A host executes its own shard, and the ledger verifies each slice. |

With 3 shards, a one-core validator then needed 6.5 s. With 16, all 528 nodes were ready within the 35 s that they were given.

## Limits

- The file is valid for one start time, because the genesis time is part of the network's identifier.
- The chain has 549 blocks, where a real one would have at least 47 million. A proof that a header extends an old
  checkpoint has 10 hashes instead of 26: wallets download about 500 bytes less than they would.
