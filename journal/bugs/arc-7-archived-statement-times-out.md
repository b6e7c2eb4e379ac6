# ARC-7: an account with a few hundred archived payments got no statement

**Found by** an independent test under load at 48128eb, with stores that respond in 40 ms.

**How it showed.** `nalora statement` failed after 86 s without an entry, and `nalora pay` after 31 s. A new host could not download the account's payment keys.

**Cause.** A page of 1,024 entries or 65,536 keys was sent only as a whole. Its segments were read one after the other, with at least 12 dependent requests each. The SDK gave up after 16 s, the gateway after 30 s, and neither kept anything.

**Fix.**

- A page reads up to 32 segments at a time, and ends after a second. The next one starts from a remembered position instead of a binary search.
- The start of a period takes one search by time, instead of a search of the archive for each step of a search by sequence number.
- A lookup is a job that outlives its request by 90 s, and has no timeout of its own. A repeated request joins it, also that of a released client.
- `send_heartbeats` and `allow_short_page` let a client see that a gateway is working. The SDK lowers its minimum rate only after a round in which no gateway was faster, so one slow gateway still cannot hold a statement.

With stores that took 104 ms, and 2,000 payments in as many segments, the statement took 96 s, that of the last third 51 s, and a payout from an empty state directory 165 s. The three ran at once, in one run with all nodes on four shared cores.

**Not chosen.** A cache of ranges would keep progress only while a search fits into it. Heartbeats for every client would end the streams of released ones. Heartbeats that extend a timeout would let a dishonest gateway withhold for ever.

**Cost.** A gateway keeps working for up to 90 s for a client that has left. A slow statement first tries every gateway, so each of them does part of the work.

**Left.** The time to the first entry still grows with the archive: a search reads one summary for each 128 segments.

**Tests.** `TestPageEndsAtItsDeadlineAndTheNextOneNeedsNoSearch`, `TestRepeatedRequestContinuesItsLookupInTheArchive`, `TestEarlierMissSaysNothingAboutLaterBlocks`,
`TestArchivedStatementHasHeartbeatsAndStartsBeforeItsPeriod` and `TestReadsOutlastAnArchiveThatIsSlowerThanTheirTimeouts`.
