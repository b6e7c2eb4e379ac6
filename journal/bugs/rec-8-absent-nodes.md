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

No reachable disk names a node that joined after every surviving snapshot, unless it became a member, in which case other shards show the later epoch. A run with such a node and a run without it give the validators
the same inputs. The second must end in a ceremony, so the first does too. `TestKnownIssueCeremonyMissesUnknownNode` shows it.
