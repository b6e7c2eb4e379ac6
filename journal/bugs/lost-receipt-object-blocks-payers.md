# An object that both copies had lost blocked accounts without an entry in it

**Found by** an independent test of the archive at 48128eb.

**How it showed.** One object with the receipts of three empty blocks was truncated in both copies. An account that had paid before and after it could neither pay nor get its statement.

**Cause.** A search failed at the first segment that it could not read.

**Fix.** A search passes up to four such segments. What it finds is proved against the chain, and consecutive numbers prove that a page lacks nothing. If it finds nothing, the skipped segment's error is the result.

**Cost.** In an outage, a search fails after five segments instead of one. A timeout still ends it at once.

**Left.** No gateway recomputes an object that is damaged in every copy, so its own receipts stay unavailable. That needs a replay of heights that the gateway has released, and was not attempted.

**Test.** `TestSegmentThatEveryCopyHasLostCostsOnlyItsOwnEntries`.
