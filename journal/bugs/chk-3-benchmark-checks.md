# CHK-3: The benchmark reported promises as held that a run had missed

**Found by** a review of the checks at 48128eb.

**Cause.** `LIVENESS` added its allowances to the bound, so a run with a p99 of 11.8 s read `held`. `ISOLATION` needed one transfer per route. `EXACTLY-ONCE` called every debit without a
verified credit a violation, so starved runs looked like lost money.

**Fix.** `held` now means that every wait met the promise's own bound. A wait that only an allowance explains makes the verdict `UNDECIDED`, with a count and an example. `ISOLATION` bounds
each transfer. A debit without a verified credit is unfinished, which violates `LIVENESS` and leaves `EXACTLY-ONCE` undecided. It is lost if a later transfer of its channel has settled and the
recipient's final balance lacks it, because a channel credits in order.

The allowances were not turned into violations. The history does not say which gateway a transfer went to, and no promise covers a wait at a faulty gateway, on a lossy link, or above the peak load.

**That fix weakened the check,** as an independent review found. An undecided run exited with 0, and a lost credit that was the last of its channel was only undecided. An undecided run now exits with 1.
Each channel must again have credited every verified debit, as at 48128eb, and the final balance must hold each of them. A transfer is only unfinished if neither shows that its credit is missing.
The end-to-end tests accept an undecided wait, as they did before. The JSON field `held` still means only that there was no violation.

**Tests.** New cases of `TestDoctoredHistoriesFail` and `TestLivenessBoundsTheWaitOfEachTransfer`, `TestUnfinishedTransferIsUndecidedAndViolatesLiveness` and `TestUndecidedRunDoesNotPass`. The case "debit without credit"
now also removes the money, which an unknown result alone does not.
