# REC-12: an undeclared rollback forked unless a witness responded within 1 s

**Found by** reading the recovery design against the promise of finality. Independent tests at 48128eb used it to create their forks.

**How it showed.** A committee was copied back from backups and started without `--restored`, while the nodes with its later blocks were down. It certified a second history.
A restarted witness also showed nothing if its newest slice of that shard was more than 4,096 blocks old, or while it was still reading those blocks.

**Cause.** Nothing told a copied vote log from the original, and a witness kept its headers only in memory.

**Fix.** `signer/origin` holds the birth time of the vote log. A log with another one counts as incomplete until every witness has responded. A witness stores its headers every 1,024 blocks, and responds only once it has read them.

| Option | Verdict |
| --- | --- |
| Treat a copy like `--restored` | A move of the whole committee would need a ceremony. |
| The inode number | ext4 reuses it when a directory is deleted and copied back. |
| The change time | A recursive `chown` at a container's start changes it. |
| Prove a later block by the other shard's cursor, without a header | After a power loss the cursor can be ahead of every committed block, and the shard would never resume. |

**Cost.** If over 2/3 of a shard's stake moves while the shard is stopped, it waits for every gateway and every other shard. Deleting `signer/origin` ends the wait. Scripts that fork a shard with `cp -a` must now delete that file.

**No fix exists** for a snapshot of the disks while every holder of a later block is silent. Each validator then has the files, the birth times and the messages that it would have after a power loss with those nodes dead.
In that run it must resume within 3 s, so it does the same in both. Only storage that cannot be rolled back, such as a hardware counter, would tell them apart. Files that are copied over existing ones keep the birth time too.

**Tests.** `TestCommitteeThatWasCopiedBackWaitsForSlowWitnesses`, `TestMovedValidatorsRestartAsUsual` and `TestRestartedWitnessShowsAHeaderThatItCreditedLongAgo`. `TestKnownIssueRollbackWithSlowWitnesses` shows the rest.

## A move of half the stake

**Found by** an independent test of this fix. With one validator and one gateway down, two moved validators of four waited for that gateway, since the only uncopied log held less than a third.

**Fix.** After the usual 1 s, a copy counts unless the copies and the incomplete logs form a quorum by themselves. `TestMovedValidatorsRestartAsUsual` has the case.

**Cost.** The same test then forked a shard by copying half of the stake back, beside a member that had missed the later blocks. The validators cannot tell that from the move, which must stay an ordinary restart.

A backup from version 3 has no `signer/origin`, so its restore looks like the upgrade, and is not detected.
