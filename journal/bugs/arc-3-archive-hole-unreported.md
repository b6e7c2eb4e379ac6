# ARC-3: Nodes reported a complete archive that had a hole

**Found by** an independent test of the archive at 48128eb.

**How it showed.** Both stores were replaced as the manual said. They lacked the segments between the copy and the restarts, and no metric or condition showed it.

**Cause.** The archived height started at the node's first stored block. The completion of spare copies ended silently at a hole, and the next scrub erased the error of a failed one.

**Fix.** Each series finds the first height that the required copies, and each copy, do not list. A hole lowers `nalora_archive_height`, raises `archive_failing`, and is listed again until it is filled.
`nalora_archive_copy_height` shows each copy. The completion passes over a hole, and a failed scrub is repeated until it passes. The manual replaces one store at a time.

**Cost.** While a copy is behind, a node lists the stores every 5 s at most, and for at most 5% of the time. The first version also [reported expired blocks as a hole](expired-blocks-reported-as-archive-hole.md).

**Test.** `TestHoleBelowTheStoredBlocksIsReportedUntilItIsFilled`.
