# ARC-6: Nodes deleted their data although no read from a store worked

**Found by** an independent test of the archive at 48128eb.

**How it showed.** A store responded to every ranged GET with the whole object. The verification passed, and statements and the audit then failed.

**Cause.** The verification read only from offset 0, and `Bucket.ReadAt` did not look at the response's headers.

**Fix.** `Bucket.ReadAt` requires the requested `Content-Range`, or without that header the requested length. Every verification fetches the object's last bytes with a second, ranged request.

**Failed attempt.** Sending the two requests in turn exceeded the bound of `TestSlowStoresAreUsedConcurrently`, so they are concurrent.

**Cost.** One more GET for each verified object.

**Test.** `TestBucketRefusesOtherBytesThanTheRequestedRange` and `TestNothingIsDeletedForAStoreThatIgnoresRanges`.
