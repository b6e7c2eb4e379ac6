# SEC-19: An exit applied although its successor was not ready

**Found by** the analysis of the combined run in [combined-run-gaps.md](../combined-run-gaps.md), where a committee of stake 100 shrank to 85.

**Cause.** An exit waited only if one member would otherwise hold a third. The share of several faulty members was not considered, and the exit of an unready member never waited.

**Fix.** In blocks of version 4, no exit takes the total stake below the smaller of the current total and the intended one. The ledger does not know which members are
faulty, but their share is then no higher than in one of those two committees. A validator that is admitted and has not registered counts too, because one resolution usually admits the
successor and removes the member. An unready increase does not count, or any member could hold back its own removal.

**Failed.** The first version held back decreases too. An independent test of it showed that one unused admission then blocked every `unbond`, although a member that stays has no successor.

**Cost.** An admitted validator that never joins holds back every exit, removals included, until its owner leaves or the union removes it. A dead member stays until its successor is ready.
Without an admitted successor an exit still applies, as the union or the owner has asked.

**Tests.** `TestDeferralRules` has the results under both versions' rules. `TestExitWaitsForASuccessorThatIsOnlyAdmitted` replaces the expected failure, and
`TestRandomStakingKeepsTheInvariants` checks the minimum total.
