# The archive cannot restore a shard that has lost every `data/`

**Found by** an independent test of the operator's tools at 3628e0f.

**How it showed.** All validators and all gateways of a shard lost `data/`. The archive and `signer/blocks/` held every block, but the shard stayed at `blocks_missing`. The guide had said that `data/` needs no backup beside an archive.

**Cause.** The archive holds no certificates, and a node verifies it against its own header hashes, which an empty node lacks.

**Open.** The certified header in `signer/blocks/` could prove the archived blocks, and executing them would give the state. But the certificates of the closing blocks exist only in `data/`. Wallets, other shards and
new nodes need them to pass each epoch, and their keys are erased. A fix therefore needs the epoch records in the archive, which is a new kind of object, and an import for empty nodes. It was not attempted, for lack of time.
The guides now say that one `data/` of each shard must survive.

**Test.** `TestKnownIssueArchiveCannotRestoreAShard`.
