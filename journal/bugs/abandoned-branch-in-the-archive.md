# The fork procedure could not read the archived blocks of the abandoned branch

**Found by** an independent test that followed the guide's fork procedure at 3628e0f. Rank 2.

**How it showed.** Another shard had paid 160,000 transfers into the branch that the union gave up, and that branch's nodes had archived and deleted those blocks. No validator signed the order: `read the directory of --abandoned-branch: not available on this node`.

**Cause.** The directory was opened without the archive, and only its stored blocks were read.

**Fix.** It gets its own instance of the validator's archive, which selects and verifies objects by that directory's header hashes. The guide's table has a row for a block that neither holds.

**Limit.** If a retention has deleted a block after the fork from every node of that branch, and there is no archive, the procedure cannot credit what that block held: `TestKnownIssueForkProcedureNeedsDeletedBlocks`.

**Tests.** `TestAbandonedBranchIsIndexedFromItsArchivedBlocks` covers the reading. The finder's script, which also covers the command, fails at 3628e0f and passes now.
