# SEC-13: `EIO` from opening one file kept a node from starting

**Found by** an independent test of the environment at 48128eb.

**How it showed.** A validator exited at every start for one file of `signer/blocks/` or of the block log.

**Cause.** Only errors of reads counted as damage. Reading the code also showed that a bad sector at the end of a log counted as a torn write, so a vote log could lose its newest votes and stay complete.

**Fix.** `EIO`, `EUCLEAN` and `EBADMSG` count as damage when a segment, a mirror file or an index run is opened. After an unopenable newest segment, the log continues in a file of another name.
A tail that the device cannot read is reported as damage.

**Second fix.** The writes of a table or an outbox segment that cannot be opened go to a file with the suffix `.replacement`, and the repair fills that. A table still reads its older rows from the original, so a transient
error loses none. `TestUnopenableTableIsReplacedAndKeepsItsOlderRows` and `TestRecordsOfAnUnopenableSegmentCanBeRewritten` show both.

An independent test of the first fix also failed `lstat`, which the measurement of the disk budget did not tolerate. It now skips such a file: `TestUnreadableInodeIsSkipped`.

**Still open.** A replacement that cannot be opened is not replaced again. A vote log or index whose damaged file cannot be deleted either still prevents the start.

**Cost.** A transient `EIO` at a start now discards the vote log, so the validator recovers as with an empty one.

**Test.** `TestUnopenableFileCostsOnlyItsRecords` and `TestLogWithAnUnreadableSegmentIsDamaged`.
