# REC-8: the ceremony passed over absent nodes and the archive

**Found by** reading the recovery guide against the promise of finality, and by independent tests of the archive and of recovery at 48128eb.

**How it showed.** A ceremony reverted final blocks that a stopped node, the archive, or a running candidate that had joined after the snapshot still held. Nobody had to name any of them.

**Cause.** A signer waited for a quorum of members and for 1 s, and then took silence for "no later block". It ignored every message of a node that its old state did not list.

**Fix.** `propose-restart` and every signer require a response from each member, candidate and gateway of any tier, and a listing of each archive. The order, which the union signs, can name exceptions with
`--lost-node` and `--lost-archive`. During a survey a verified header counts whoever sends it.

**Cost.** One dead node now stops the ceremony until the order names it. Such an order has version 2.

**Left open.** A stopped node that joined after every surviving snapshot is in no list. The archive holds no certificates, so it can stop a ceremony but not supply the newest blocks.

**Tests.** `TestCeremonyWaitsForAnAbsentNodeUnlessTheOrderNamesIt`, `TestSurveyHearsANodeThatJoinedAfterTheSnapshot`, `TestSurveyListsAnArchiveThatIsAheadOrUnreachable`,
`TestRestartedNodeFindsArchivedBlocksAboveItsTip` and `TestRestartCeremonyEndsTheStallOfAMistakenRestoredFlag`, which now expects the refusal before it names its absent validator.

## More absent nodes than an order can name

**Found by** reading. A follower could report 1,024 absent nodes and an order names at most 512, so no order could pass. A longer report was also cut off at its last entries, absent or not.

**Fix.** Beyond 512, the peer that reports the most counts as absent instead. A full report drops its covered entries first. `TestOrderCanNameEveryAbsentNodeOfASurvey` shows it.

## Why a stopped, unknown node stays open

Take two runs that restore the same snapshots, with the shard cut off from the others since then.

- In run 1, nothing was certified after the snapshots, or every later disk is destroyed.
- In run 2, a gateway joined after the snapshots, stored later blocks, and is now stopped.

No reachable disk names that gateway, so the validators and the union's files are the same in both. Waiting cannot help, since run 1 has nobody to wait for, and a rule that never continues there removes the ceremony.
Only an operator knows the difference, and the guide's first step asks for it. `TestKnownIssueCeremonyMissesUnknownNode` is run 2.

| Option | Verdict |
| --- | --- |
| Register each gateway on the chain | The rollback reverts that record too. |
| Register it with the other shards | If they were reachable, they already show a later header of any block with traffic for them. If not, a new gateway could not serve until they are, so one shard would block another. A single shard has none. |
| Ask the archive | Done. It stops the ceremony once the gateway has uploaded a later block. |
| Use the union's gateway list | It has URLs and no node keys, need not name a private gateway, and the validators' copy would be rolled back too. |
