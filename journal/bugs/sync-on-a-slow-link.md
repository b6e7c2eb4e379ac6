# A node on a link of 30 Mbit/s or less took minutes to sync, or never finished

**Found by** a review of the fixed timeouts, after LIV-2 and LIV-3.

**Cause.** A response has about 1.4 MB. Each timeout, of 200 to 750 ms, requested it again from the same source and from another, so the duplicates arrived faster than the link carried them.
Snapshots then missed their deadline, and began again.

**Fix.** A source sends a large response once, and repeats it only when the requester has seen its notice overtake it. The link timeout follows the time for which a second source was silent too.
An offer ends a snapshot only if its sender cannot continue that snapshot, and each requester's responses are in order.

| Rejected | Reason |
| --- | --- |
| A back-off within a request | It outlasts a partition, and each faulty source doubles the wait. |
| A timeout from the first source's response time | That source can respond just after each timeout, and raise it without a limit. |
| A timeout from one slow response | A partition looks the same. |

**Measured.** Real processes, 100,000 accounts, six sources, and a loopback device limited to 10 Mbit/s for all of them: e29bc12 had not finished after 120 s and 14 attempts. Now it takes 42 s, of which the snapshot
itself needs 11 s (one run each). On the virtual clock, 12 MB from three sources take 5 s at 30 Mbit/s and 17 s at 10.

**What remains.** The first requests go to every source until the link is measured. With 24 sources, 12 MB took 74 s at 10 Mbit/s and 8 min at 2 Mbit/s on the virtual clock, nearly all of it for those requests.
Asking fewer sources would let faulty ones delay a validator that the quorum needs.

**Tests.** `TestSnapshotUsesMostOfASlowLink`, `TestBlockSyncUsesMostOfASlowLink`, `TestLostLargeResponseIsSentAgain`, `TestLinkTimeoutRisesOnlyIfOtherSourcesWereSilentTwice`.
Two tests described the old mechanism: one took the second of two duplicates, and now takes the first, which is later still; one expected two running jobs of one requester, and now expects them of two.
