# Surviving the loss of a region

**Problem.** A shard's validators and gateways stood in one region. With its disks lost, the keys and both archive copies could not restore it, because the archive had no certificates.

## What the archive stores

| Option | Bytes a day, computed for 17 signatures and 50 blocks a second | Verdict |
| --- | --- | --- |
| Every certificate | 5 GB | Parent hashes already prove all but the last. |
| Only those that close an epoch, and the newest | 2 kB | The chain commits only at a certificate, so a restore would hold a day of blocks as unfinalized. |
| One per segment, as a third series of objects | 6 MB | A second set of listings, holes and repairs, and a deletion would have to wait for both. |
| One per segment and per epoch, in the segment's first frame | 6 MB | Chosen. The verification before a deletion, the scrub and the completion of a new copy cover them unchanged. |

An object whose blocks are of version 5 counts as damaged without valid certificates. Otherwise one faulty uploader could let every node delete blocks that nothing can restore.

A snapshot is stored as the responses that a peer would send, so the restore uses the verifier of state sync. Its interval follows from bytes, not from time: a daily snapshot would be most of an idle shard's archive, and would
leave a saturated shard with hours to replay. Its marker waits until the archive has its block, or a restored chain would have a hole below its snapshot.

The header hashes below a snapshot are read backwards from the segments' headers. That needs no further object, works for segments of earlier versions, and selects the branch. It costs three requests per segment, 32 segments at a time.
