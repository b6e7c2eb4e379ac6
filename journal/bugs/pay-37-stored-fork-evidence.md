# PAY-37: a running client ignored fork evidence in its store

**Found by** a review of the client.

**How it showed.** A second process or tab kept accepting a shard after the first had stored evidence of its fork.

**Cause.** A client read its store only at its start.

**Fix.** It reads the store before each balance and for each new header.

**Cost.** One read of the checkpoint in each of these cases.

**Test.** `TestRunningClientHaltsOnEvidenceThatAnotherHasStored` in `client`, and `web/test/fork.js`.
