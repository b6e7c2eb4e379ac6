# An object that both copies had lost blocked accounts without an entry in it

**Found by** an independent test of the archive at 48128eb.

**How it showed.** One object with the receipts of three empty blocks was truncated in both copies. An account that had paid before and after it could neither pay nor get its statement.

**Cause.** A search failed at the first segment that it could not read.

**Fix.** A search passes up to four such segments. What it finds is proved against the chain, and consecutive numbers prove that a page lacks nothing. If it finds nothing, the skipped segment's error is the result.

**Cost.** In an outage, a search fails after five segments instead of one. A timeout still ends it at once.

**Second fix.** A gateway now recomputes receipts that no copy has: its archiver executes the archived blocks from the genesis, one segment between two other steps, and writes the object. The chain's own replays
were not used, because each release discards those below it. A gateway whose memory limit cannot hold a second state reports that instead. A node also remembers up to 64 failed scrubs instead of one.

**Tests.** `TestSegmentThatEveryCopyHasLostCostsOnlyItsOwnEntries` and `TestReceiptsThatEveryCopyHasLostAreRecomputed`.
