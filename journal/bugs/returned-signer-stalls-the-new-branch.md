# The vote log of an abandoned epoch stopped the shard for good

**Found by** an independent test of recovery at df4fcc2. 48128eb has it too.

**How it showed.** A ceremony reverted blocks of two epochs. A lost validator returned with an empty `data/` and its old `signer/`, and synced the new branch. Within 2 s every validator reported `blocks_missing`, and no second order was accepted.

**Cause.** Views started anew in each epoch, so the abandoned certificates in its log verified. The others took them as proof of their own rollback. The only guard filtered by sender, and ended once the node showed a current tip.
A Byzantine member could have done the same, or could have turned such a certificate into evidence against honest signers.

**Fix.** The first block after a ceremony records the order's view in the registry, and every later epoch begins with that view. The two branches then share no view, and validators ignore the lower ones, whoever sends them.

| Option | Verdict |
| --- | --- |
| The returning node discards its log | It must learn the order first, and a Byzantine member would not. |
| Sign the branch's hash in every vote | Released wallets could not verify the certificates. |
| Derive the first view from the closing certificate | Members can hold certificates of different views for one closing block. |
| Derive it from the committed state | Chosen. |

**Cost.** The registry has version 4 after a ceremony. Views then stay above 2^53, so a status gives them as strings, and each takes 9 bytes in a vote. An order must be newer than the previous one in later epochs too.

An order that names a closing block needed [a second fix](order-names-a-closing-block.md).

**Test.** `TestVoteLogOfAnAbandonedEpochDoesNotStopTheShard`, which fails without the fix. The finder's script passes.
