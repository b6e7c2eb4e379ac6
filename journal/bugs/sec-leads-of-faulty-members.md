# Seven leads about faulty members

**Found by** reading, in an independent test with faulty members at 48128eb. Each was then tried in virtual time, and none on real processes. Every test but that of lead 2 fails without its fix.

| Lead | Result | Fix | Test |
| --- | --- | --- | --- |
| 1. A feed's source keeps the import queue full with runs that repeat old blocks, so no other source is asked. | A follower was 46 blocks behind after 60, at 1 ms per verified block. | Stored blocks are removed from a run before it is verified. | `TestFeedOfRepeatedBlocksDoesNotHoldAFollowerBack` |
| 2. One faulty member freezes a gateway or a candidate with uncertified runs. | [SEC-3's fix](sec-3-uncertified-feed.md) covers it. Its test has one faulty source, and now also runs as a candidate. | None | `TestSourceThatWithholdsCertificatesDoesNotKeepAFollowerFromCommitting` |
| 3. An unrequested block reply of up to 32 MiB is decoded on the event loop. | It was. The time was not measured. | Its hash is read first. A reply that names an awaited block is still decoded. | `TestUnrequestedBlockReplyIsNotDecoded` |
| 4. Three members confirm a gateway's height, whatever their stake. | Eight of 25 made a lagging gateway report that it had caught up. | A third of the stake counts at once. Less counts after 2 s of polls without a later block. | `TestMembersWithUnderAThirdOfTheStakeConfirmAHeightOnlyAfterFurtherPolls` |
| 5. A leader names an endorsed batch and does not serve it. | Its holders were not asked while a leader's fetch existed. | The two fetches have separate states. The holders are asked after 100 ms. | `TestFaultyLeadersDoNotDelayTheFetchOfAnEndorsedBatch` |
| 7. A snapshot's source chooses the chunks. | Every honest alternate got a penalty and the faulty source none, so faulty sources came first in the next attempt. The test replaces the alternates' responses instead of building such a manifest. | Only the source of the manifest gets a penalty. | `TestManifestThatFitsNoOtherSourcePenalizesOnlyItsSender` |
| 8. A member reports another's name. | `quorum_lost` named a healthy member. | A repeated name is shown with the node key. | `TestMemberCannotReportItsStateUnderTheNameOfAnother` |

**Cost.** In a stall with under a third of the stake online, a restarted gateway responds 2 s later. An endorsed batch can be downloaded twice if the leader takes over 100 ms.

**Limits.** A gateway that reaches only faulty members cannot tell that from a stall, and reports that it has caught up. Clients check the header's age.
A manifest can still have smaller chunks than an honest one. Its limit of 2^20 chunks bounds the receiver's extents, whose memory was not measured.

## The six behaviors on real processes

Each reproducer's fault is a behavior of the simulator and the benchmark: `split_ranges`, `version_1_blocks`, `false_broadcasts`, `padded_slices`, `uncertified_runs` and `short_channel_tables`. At 0c23c3c4, two shards of seven validators
ran at 2,000 transfers/s, and two members of a shard had each behavior for 8 s or more. One honest validator lost its disk meanwhile. Every behavior sent messages, every promise held, and the longest transfer took 0.64 s.
No validator exceeded 81 MiB, and no gateway 118 MiB. No shard was stalled, so that run does not show how much padded slices retain.
