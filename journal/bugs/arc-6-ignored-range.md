# ARC-6: Nodes deleted their data although no read from a store worked

**Found by** an independent test of the archive at 48128eb.

**How it showed.** A store responded to every ranged GET with the whole object. The verification passed, and statements and the audit then failed.

**Cause.** The verification read only from offset 0, and `Bucket.ReadAt` did not look at the response's headers.

**Fix.** `Bucket.ReadAt` skips to the offset in a response with the whole object, and refuses any other range. Every verification fetches the object's last bytes with a second, ranged request.

**Failed attempts.** We first refused the whole object too. The gateway then reached its budget and refused payments, and history that version 3 had deleted stayed unreadable.
Sending the two requests in turn exceeded the bound of `TestSlowStoresAreUsedConcurrently`, so they are concurrent.

**Cost.** One more GET for each verified object.

**Test.** `TestBucketReturnsOnlyTheRequestedRange` and `TestNothingIsDeletedForAStoreThatIgnoresRanges`.
