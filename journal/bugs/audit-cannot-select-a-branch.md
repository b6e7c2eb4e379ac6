# The audit rejected both branches of a fork with one message (rank 3)

**Found by** an independent test of the recovery fixes at 4a5e018. It came from the fix of [REC-7](rec-7-audit-passes-other-branch.md).

**How it showed.** One shard had credited the first branch, and another had only paid into the second. The operator could not tell which to keep.

**Cause.** The audit kept one conflict, and not whether its slice had entries.

**Fix.** It reports every channel, and says whether the other shard has accepted credits or an epoch change, or only acknowledgements.

**Cost.** None.

**Test.** `TestBranchThatLacksAHeaderWhichAnotherShardAcceptedIsRejected`.
