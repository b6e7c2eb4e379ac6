# An archived index that contradicted the gateway's digest counted as a miss

**Found by** an independent test of the operator's tools at 3628e0f, which put the same wrong object into both stores.

**How it showed.** A settled payment was not found, no condition was raised, and nothing was repaired.

**Cause.** An unknown digest and a different one both meant "not proved", so two copies confirmed the miss.

**Fix.** A different digest is damage. The lookup fails, and the gateway recomputes the receipts. A gateway without the digests still believes two copies that agree, until its scrub reads the segment.

**A regression.** An independent test of the fix zeroed the file of digests. It had no checksum, so every lookup then blamed the intact copies. Each digest now has one, and a damaged file is rewritten when it is next needed.

**Tests.** `TestIndexThatContradictsItsDigestInEveryCopyIsRecomputed` and `TestDamagedDigestsBlameNoCopyAndAreRewritten`.
