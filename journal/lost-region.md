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

## Blocks that another shard has, and no disk

The plan was an off-site gateway that syncs each block, and a ceremony from its tip. Reading the relay showed that this fails under cross-shard load. A slice leaves with every block, at the same time as the feed. So after the loss another
shard often holds a certified header above the gateway's tip. The validators then report `blocks_missing`, and rightly never continue.

| Option | Verdict |
| --- | --- |
| Rebuild the lost debits from the other shards' slices | An entry lacks the payment key, so the retry of a keyed payment would pay twice. The payer's funds may have come from a lost transfer. |
| Send the feed before the slices | A block is larger than its slice, and takes another path. It only makes the failure rarer. |
| Hold every result until the block is off-site | It would close the window, but every payment would depend on one gateway and pay for its distance. |
| Hold only slices, without a bound | One faulty gateway would stop a shard's outgoing credits. |
| Hold only slices, for at most 500 ms, and not at all while the gateway is late | Chosen. The bound is `offsite_wait_ms`. |

Reports go only to the validators that serve slices, and at most every 10 ms, since a packet costs the fleet's machines 0.13 ms. The closing header of an epoch also travels with the directory, which does not wait. That leaves one window a day.

## Waiting after a restart

A member used to pass on that some gateway had responded. For the off-site gateway each validator needs its own response, so that neither one faulty member nor one operator's `--offsite-gateway-lost` ends the wait of the shard.
Copied vote logs used to wait for every other shard. With an off-site gateway they wait only for the gateways.

The sites are in a file of their own. Released wallets refuse an unknown field in the list and in the network file.

## Restoring after a ceremony

A restore took the newest snapshot, and chose between branches only where segments of both began. After `--lost-archive` it therefore restored the abandoned branch, in silence, until the new one had a snapshot.

| Option | Verdict |
| --- | --- |
| Upload a snapshot at once | It takes a minute for a large state, and only a gateway can. |
| Upload the order | It does not show that it took effect, and its keys can have been replaced. |
| Upload the first new block with its certificate | Chosen. It verifies like any segment, and certifies the blocks before it, for which the abandoned segment has no usable certificate. |

An archive that was unreachable from the ceremony until the loss of every node has no evidence of it.

That block also made it safe to skip an invalid object, which could have been the only sign of the new branch. At the end of the archive a stray object and a damaged one look alike. There the restore fails if as many copies list
the object as the last valid one, so an archive with one copy still reports a stray object at its end as an error.
