# ARC-14: A gateway never served older receipts that were uploaded after its start

**Found by** an independent test of the archive at 48128eb.

**How it showed.** A gateway replaced its retention by an archive while another was still uploading the old history. Its statements stayed incomplete until a restart, and it reported no condition.

**Cause.** A node listed the whole archive once. Later listings began just below its next upload.

**Fix.** A node lists again from [the first hole](arc-3-archive-hole-unreported.md), which it reports meanwhile. After a retention it reports none before the first segment, and lists from the genesis once a minute.

**Cost.** Those listings, for at most 5% of the time.

**Test.** `TestGatewayServesOlderReceiptsThatAreUploadedAfterItsStart`.
