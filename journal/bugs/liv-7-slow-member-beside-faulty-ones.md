# LIV-7: a slow honest member beside faulty ones delayed transfers past 3 s, and restarts in turn stopped a shard

**Found by** runs on the fleet, and a review ([the history](../slow-quorum.md)).

**How it showed.** With the fleet's stakes, 31% Byzantine, and needed members that take 400 ms per proposal at a round trip of 50 ms, transfers waited 3.6 to 4.2 s in three seeds.

| Cause, from the traces | Fix |
| --- | --- |
| The budget assumed nine terms to an honest leader, and ten members led, although six hold a third without any one of them. A member 50 ms away therefore had almost no reserve. | The leaders and n follow the stakes. |
| Members disagreed about the reserve. The slow member timed out alone, and its lock took the honest leader's quorum. | A member says when it grants the reserve, and joins a third that does. |
| A late finalization moved the deadline just before a term ended, so its leader was not counted, and a faulty one got the reserve. | A term counts if the member's nullify vote was a timeout. |
| A finalize vote waited for the execution of the next proposal, so a transfer took three slow views. | After a slow view the leader waits for the finalization. |
| Every return limited the reserve to 250 ms, and a leader that had failed with those got no more. | Only a member's first return since the newest finalization does that. A leader gets a larger grant again. |

Only offline leaders reset the back-off when they returned. With fewer leaders that would have covered fewer members, so now all do. No rule of voting changed, only when a member votes nullify or proposes.

| Case, in virtual time | Before | After |
| --- | --- | --- |
| The case above, longest wait | 4.2 s | 1.5 s in the test, and 2.0 s in 24 seeds shortly before the last edits |
| The same, if the faulty leaders follow the first one | | 2.5 s in the test |
| Honest proposals are 600 ms late, and eight members probe in turn | No block in 60 s | The first after 15 s, within the formula's 23 s |
| A needed member's round trip is 200 ms, and 400 ms | 5.5 s, 15.5 s | 2.5 s, 4.7 s in one seed |

Real processes ran at 300 transfers/s, with 25 validators on four cores. `leaders-down.toml` held every promise. `byzantine-shard.toml`, shortened to 60 s, missed `LIVENESS` with and without the fix: the first violation or longest wait
was 3.1 and 3.4 s before, and 3.0 and 3.6 s after. Its floods share those cores, so that run needs a larger machine.

**Failed attempt.** A member that was busy past its deadline waited one more term timeout. That helped less, and a faulty leader could have lengthened every term with a large block.

**Failed attempt at 400 ms.** The trace shows that each block takes 800 ms, so a transfer needs up to 1.6 s under an honest leader, which has 1.43 s with its reserve. Raising the reserve's limit from 1 s to 1.25 s, and to all that
the budget leaves, changed the longest wait from 4.7 s to 4.8 and 5.3 s. Four faulty terms take 570 ms each, and a faulty leader can spend the reserve too. That round trip is eight times the promised one, and the wait is within
the documented formula.

**Cost.** The consensus message has a further flag (`CM5`). A committee with unequal stakes has fewer leaders.

**What remains.** With 25 equal stakes at 50 ms, eight faulty terms use the whole budget, so a needed member that takes 400 ms per block cannot fit. Each faulty term also waits one round trip for a distant member's
nullify vote: `TestKnownIssueSlowMemberBesideFaultyOnes`, at 400 ms.

**Tests.** `TestBusyHonestMembersBesideWithheldVotesDelayNoTransferByThreeSeconds`, `TestFaultyRestartsDoNotStopASlowShard`, `TestMemberJoinsAThirdThatGrantsTheReserveOncePerWait`,
`TestLeadersIncludeTwoHonestMembersAndNoneThatLengthensTheWorstWait`.
