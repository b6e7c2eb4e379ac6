# ARC-15: one altered copy hid a payment

**Found by** an independent test of the archive at 48128eb.

**How it showed.** One of two copies had a well-formed object with empty index buckets. Every gateway answered "no receipt found" for its payments, repeats got no result, and nothing was repaired.

**Cause.** A read moved to the next copy only after an error. A found receipt is verified against the chain, but nothing verifies a miss.

**Fix.** A lookup without a match, and a page that ends at a gap, are repeated on each other copy, with that copy's summaries. A hit there schedules the repair of the segment and its summary.
If no copy has a nonce or an entry that the account's state proves, the refusal is `HISTORY_INCOMPLETE` instead of `NOT_FOUND`.

**Not chosen.** Repeating only the misses that the state contradicts would leave out old payment keys and all IDs, which the state does not hold.

**Cost.** A miss reads every copy.

**Left.** A copy that fails is skipped, so that an outage of one store blocks no payment. An altered copy can thus hide a key or an ID while every other copy is failing. The payer's verified key index still prevents a second payment.

**Test.** `TestCopyThatOmitsEntriesHidesNoneAndIsRepaired`.

The case that first showed it was repeated with one change, for the longer names of objects in format version 4.
