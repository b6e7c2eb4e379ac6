# Four choices that came before the first measurement

These were made when the project began, and had no entry. This one was written later, from the code and from the measurements of building blocks that preceded it. Where no alternative was built, it says so.

Other entries argue against *the starting design*. That was the written plan from which the first code was built. It had the present shards, channels, gateways and light clients, and differed as follows:

| The starting design | Replaced in |
| --- | --- |
| The leader executes a block first, and broadcasts its header and transactions. One bad transaction makes the block invalid. | [Proposals without headers](headerless-proposals.md) |
| The leader changes in every view. | [One leader per term](terms.md) |
| A closing certificate gains signatures after it is published. | [Consensus](consensus.md) |
| Pebble holds the block indexes, the accumulators and the outbox backlog. | [Chain storage](chain-storage.md) |
| Fixed pairs of validators push slices between shards, and a destination pulls when a channel is silent. | [Relay](relay.md) |
| The next consensus key overwrites the key file before it is announced. | [Signer keys](signer-keys.md) |
| An exit waits only for a ready quorum. | [Staking](staking.md) |
| Witnesses agree on a stake document, not on the closing header. | [Light client](light-client.md) |

## Simplex

A shard needs finality within a second, on one core per validator, with up to a third of its leaders dead or faulty. On the fleet's machines a message costs about 0.5 ms of CPU across both ends, so a round between all 25 members is
the main fixed cost. Simplex has one safety argument of a few lines, needs no view-change message that carries state, and lets all votes go to the leader: 120 messages per block, against 1,224 if every vote were broadcast.

The one alternative that was measured is CometBFT 0.40.1, tuned, with 25 one-core validators. It held 10,000 to 12,000 transfers/s within 1 s, and had a gap of 2.5 to 5 s with 8 proposers dead in a row. HotStuff's chained variants and
DAG protocols were not built. The leader's rotation was later replaced; see [One leader per term](terms.md).

Certificates are lists of Ed25519 signatures. For 17 signers that is 1,088 bytes and 0.33 ms, against 48 bytes and 1.1 ms with BLS12-381, and the same batch verifier serves transfers and votes.

## Restart recovery

A process cannot tell whether its disk is current, restored from a backup, or empty. The usual answer, a durable record of the last vote, is safe only in the first case, and operators do restore backups. So no start trusts its disk: it asks the
committee how far it has come, and stays passive up to a fence. A restart therefore costs a probe and a block. Refusing to vote until the next epoch would be simpler, but two validators with 35% of the stake could then stall a shard for a day.
[The model](recovery-model.md) found the rules' gaps, and [the review](recovery-review.md) and [the drill](recovery-drill.md) the code's.

## The codec

Everything that is signed or hashed needs exactly one encoding, in Go, in a browser and in other implementations. Protocol Buffers do not promise that, so they are used only for the gateway's API, around opaque bytes. A type declares its layout once, in a
`Code` method that both encodes and decodes, so the two cannot drift apart, and one fuzz helper checks every type for a second encoding. Each structure starts with a tag that holds its domain and version. No other canonical format was measured.
The cost of a call per field showed only at saturation, and the hottest types now also have direct encoders that property tests compare with `Code`; see [The cost of a block](block-cost.md).

## The tree format

Accounts live in a dense Merkle tree with the shape of RFC 6962, at the index of their creation. With 190,000 accounts and batches of 1,000, a leaf update cost:

| Tree | Per update |
| --- | --- |
| Dense, with each level hashed in vector lanes | 0.64 µs |
| Sparse and copy-on-write | 6.0 µs |
| IAVL | 113 µs |

Inner nodes have no prefix byte, so they are plain 64-byte messages, which the vector code hashes in 53 ns against 148. That is sound because the size is always signed with the root, and fixes every leaf's depth. A dense tree cannot show absence by position,
so accounts also form a linked list by address. Receipts, channels, headers and stake documents use the same tree, so there is one proof format.
