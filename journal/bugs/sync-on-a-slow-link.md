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
Asking fewer sources would let faulty ones delay a validator that the quorum needs. `TestKnownIssueSlowLinkCarriesDuplicates` shows it: 47 MB are sent for 16, in 38 s.

**Second attempt, not kept.** Before the first response, three silent sources on a slow link look like three faulty ones on a fast link. So any rule that waits longer in the first case does so in the second.

| Rule, with 24 sources at 10 Mbit/s on the virtual clock | Result |
| --- | --- |
| Wait 750 ms before each source after the third | That test passes. But 8 faulty claimants then hold a needed validator for 4.7 s instead of 0.8 (computed). |
| The same, only on a gateway that has not served yet | Blocks took 16 and 28 s instead of 16 and 54, with one queue and with fair queues. A snapshot took 27 and 47 s instead of 75 and 66. Faulty members would delay a gateway's restart as above, and validators gain nothing. |

A complete fix would ask the later sources for a short response, which costs little on any link. That needs a size in the request for blocks, and parts smaller than a chunk of accounts. It was not built.

**Tests.** `TestSnapshotUsesMostOfASlowLink`, `TestBlockSyncUsesMostOfASlowLink`, `TestLostLargeResponseIsSentAgain`, `TestLinkTimeoutRisesOnlyIfOtherSourcesWereSilentTwice`.
Two tests described the old mechanism: one took the second of two duplicates, and now takes the first, which is later still; one expected two running jobs of one requester, and now expects them of two.
