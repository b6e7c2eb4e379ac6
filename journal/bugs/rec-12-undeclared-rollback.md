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

**Tests.** `TestCommitteeThatWasCopiedBackWaitsForSlowWitnesses`, `TestMovedValidatorsRestartAsUsual` and `TestRestartedWitnessShowsAHeaderThatItCreditedLongAgo`.

## A move of half the stake

**Found by** an independent test of this fix. With one validator and one gateway down, two moved validators of four waited for that gateway, since the only uncopied log held less than a third.

**Fix.** After the usual 1 s, a copy counts unless the copies and the incomplete logs form a quorum by themselves. `TestMovedValidatorsRestartAsUsual` has the case.

**Cost.** The same test then forked a shard by copying half of the stake back, beside a member that had missed the later blocks. The validators cannot tell that from the move, which must stay an ordinary restart.

A backup from version 3 has no `signer/origin`, so its restore looks like the upgrade, and is not detected.

## Waiting for one gateway

An earlier entry said that no fix exists for disk snapshots, because the validators have the inputs of a power loss with the witnesses dead. That argument assumed that the shard must resume in that run. If every gateway is dead,
no client can submit a transfer or read a result, so waiting costs clients nothing.

**Fix.** A stopped shard signs nothing until one gateway has responded to any member. Probe replies pass that on with the certificates. It needs no mark on the disk, so it covers snapshots, backups from version 3 and copies of any share alike.

| Option | Verdict |
| --- | --- |
| Wait for every gateway | One machine that does not return from a power loss would stop a shard whose clients have a working gateway, until most operators edit `followers`. |
| Wait for the other shards | A shard that is down would block another. They also see only blocks with traffic for them. |
| Accept the other shards in place of a gateway | It would prevent created money, but still revert local payments. |
| A longer timeout | The 3 s leave no room, and it only moves the limit. |
| Wait for one gateway | Chosen. |

**Cost.** After a restart of more than 2/3 of the stake, a shard without any reachable gateway certifies nothing, so incoming credits wait too. This is an exception to the promise of 3 s. A shard that has never notarized a block
is exempt, so that a new network starts in any order.

**Tests.** `TestRolledBackShardWaitsForOneGateway` and `TestStoppedShardResumesOnceAGatewayReachesOneMember`. The profile `reversion` now also rolls snapshots back beside an absent gateway. The tests that need a fork start an empty gateway for it,
and `TestMovedValidatorsRestartAsUsual` has one silent gateway of two instead of a silent only one.

## Why the rest has no fix

Take two runs, in which gateway G is reachable, and gateway H and the other shards are not.

- In run 1, the validators and G lose power in state S, and H is dead.
- In run 2, their disks are saved in state S. The shard certifies further blocks, which H stores. Then the validators and G start from the saved disks, at the time at which they start in run 1.

Every file, birth time, clock and message of the validators and G is the same in both, so they act alike for as long as H is silent. In run 1 a quorum and a gateway are online, so a client's transfer must be certified within 3 s, and H never returns.
Run 2 then certifies it too, on top of S, which is a fork. A rule can give up run 1, or use state that cannot be rolled back, such as a hardware counter. `--restored` is the operator's way to supply that state.
A backup from version 3 gives the same pair with the upgrade as run 1, and copies of half the stake with a move. Version 5 [gives up run 1](../lost-region.md) if H is the off-site gateway: `TestRollbackWaitsForASlowOffsiteGateway` is run 2, with an empty G.
