# SEC-10, in part: The import of the mirror exceeded the memory limit

**Found by** an independent test of the ledger at 48128eb.

**How it showed.** A validator with a limit of 640 MiB, an empty `data/` and 47 MiB in `signer/blocks/` ran out of memory while it synced.

**Cause.** It kept all mirrored blocks decoded, and appended them to the block log's write buffer in one pass.

**Fix.** A block stays encoded until its parent is stored, and the import pauses while 4 MiB wait for the disk.

**Cost.** One fsync for each 4 MiB of imported blocks.

**Test.** `TestVotedBlocksAreImportedAsFastAsTheDiskTakesThem`.
