# A fork went unreported once one branch had deleted the conflicting block

**Found by** an independent test of the operator's procedures at df4fcc2, in three of three runs. 48128eb has it too. Rank 2.

**How it showed.** After an undeclared rollback, the new branch archived and deleted its old blocks. The only gateway of the first branch returned, installed a snapshot of the second, and lost its state. No node reported `fork`.

**Cause.** Evidence needed the local header at the height of the shown tip. `compareHeader` took a failure to read it as "no conflict".

**Fix.** Every node keeps all header hashes, so evidence (`WF2`) can prove the hash instead of the header. That also covers a retention and a damaged block.

**Tests.** `TestNodeThatHasDeletedTheConflictingBlockProvesTheFork`, which fails without the fix, and the finder's script, in which all nodes now halt and the gateway keeps its branch. No simulated fork deletes blocks.

**Limit.** A node that has installed a snapshot compares nothing below it until it has backfilled the hashes.
