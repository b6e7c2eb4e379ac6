# The audit passed the shorter branch of a fork, although another shard had credited the longer one

**Found by** an independent test that followed the guide's fork procedure at df4fcc2. Rank 3: by reading, the ceremony would have refused that branch later.

**Cause.** A credited header above the audited tip is normal beside running nodes, so the audit accepts it. Nothing in the two directories links it to that tip.

**Fix.** For a node with `signer/fork.log` that is ambiguous, and the audit fails and names both heights. The guide also lacked `--lost-archive` in step 5, and the overview did not state what `FINALITY` assumes.

**Tests.** `TestShardsAddUpAtAnyPairOfHeights` checks the rule at four pairs of heights. The finder's script failed before and passes.

**Second fix, found by** reading at 3628e0f. The command tested only whether `fork.log` exists. A node that has halted while catching up, and has resumed, leaves an empty one, so its audit beside running shards could
report a fork. The command now reads the log. `TestAuditOfAHaltedNodeFailsIfAnotherShardHasCreditedALaterBlock` covers both cases.
