# ARC-4: One branch overwrote the history of the other

**Found by** an independent test of the archive at 48128eb.

**How it showed.** After an undeclared rollback, the new branch replaced 32 of the old branch's 40 objects in both copies. The union then kept the old branch, whose history was gone.

**Cause.** A name held only heights, so an object of another branch looked like damage.

**Fix.** A name ends with 8 bytes of the hash of the segment's last header. The catalog accepts a name once the chain has that hash, and drops it if the hash differs. Objects with the names of version 3 are still
read, but a repair writes the new name, so they are never replaced.

**Rejected.** Refusing to overwrite would stop all deletion after every ceremony. Saving the old bytes under another name loses nothing, but a reader would still take the other branch's indexes for its own, and
report receipts as missing.

**Cost.** A start reads one header hash for each listed name. A node with an empty disk recognizes the archive only as it fetches the header hashes. Version 3 cannot read the new names.

**Second fix.** Version 3 left an abandoned branch's objects in the archive until it deleted their heights, and for good where the heights differed. Reads of those heights then failed, or missed receipts.
A node now reads the headers of each such object that overlaps another, and a gateway also of those whose heights it stores. It ignores one if every copy has another branch's, and uploads its own.

**Third fix.** A new gateway that had listed the archive before that upload reported the receipts of those heights as absent, because two copies agreed. An hourly listing only shortened that.
Now no read uses a version 3 object of receipts before it has compared the time of each block with its header, and proved one receipt of the last block that has any. An object that fails is damaged:
the lookup gets `HISTORY_INCOMPLETE`, and the scrub lists the successors or recomputes the receipts. Summaries are built through the same check, [under new names](arc-9-stale-summary.md).
The test also showed that a read which had failed before the removal of an abandoned name left `archive_failing` on for good. This fix was not run on real processes with an abandoned branch.

**Rejected.** Checking every old name at each start would cost three requests for each minute of history. Verifying whole objects would download the history before the first miss.

**Cost.** The first read of a version 3 object by a process also reads its headers and one proof. A branch with the same time in every block and the same last receipts would pass; only a Byzantine quorum can make one.

**Fourth fix,** found by reading at efbec53. The audit and `--abandoned-branch` have no archiver to remove an abandoned name, so their read of a block failed if such an object overlapped the right one. A read whose headers conflict
with the chain, or lie above it, now tries the other segments of that height. `TestBlocksBesideAbandonedVersion3ObjectsAreReadWithoutAnArchiver` fails without it. It was not run on real processes.

**Tests.** `TestNewGatewayNeverDeniesAReceiptBecauseOfAnAbandonedVersion3Object`, `TestFailedScrubOfAVersion3NameListsItsSuccessors`,
`TestBranchesShareAnArchiveWithoutReplacingObjects`, `TestOverlappingVersion3ObjectsOfAnotherBranchAreIgnored` and `TestAbandonedVersion3ObjectsOfStoredHeightsAreSupersededAtOnce`.
