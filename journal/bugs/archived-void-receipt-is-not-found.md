# An archived void receipt was not found by its nonce

**Found by** reading the fixes of version 4. The [fix of ARC-15](arc-15-altered-copy-hides-payment.md) is in the same function, and 48128eb did not have the bug.

**How it showed.** In a unit test, the lookup of a voided nonce in the archive found nothing. A repeated transaction would have had no result.

**Cause.** The query for the void receipt was passed as a bound of the search, whose match is not returned.

**Fix.** A search takes its answers and its bounds as separate arguments.

**Test.** `TestVoidedNonceIsFoundInTheArchive`.
