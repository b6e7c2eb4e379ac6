# The archive cannot restore a shard that has lost every `data/`

**Found by** an independent test of the operator's tools at 3628e0f.

**How it showed.** All validators and all gateways of a shard lost `data/`. The archive and `signer/blocks/` held every block, but the shard stayed at `blocks_missing`. The guide had said that `data/` needs no backup beside an archive.

**Cause.** The archive holds no certificates, and a node verifies it against its own header hashes, which an empty node lacks.

**Fix.** Each segment has the certificates that close an epoch and its last one, a gateway uploads snapshots, and `nalora restore` reads both. [The design](../lost-region.md) has the options.

**Test.** `TestArchiveRestoresANode`.
