# Read errors, and receipts that outlive their block

## A read error is not damage

Version 4 mapped `EIO` to an invalid record. One injected error deleted an intact vote log at 21 of 34 read positions, and three such validators of four stopped the shard.
The same mistake was in five other places:

| Place | Version 4 | Now |
| --- | --- | --- |
| Restart orders, stored headers of other shards, the chain's manifest | Deleted | Renamed to `NAME.damaged-N`. For the orders, a device error stops the start. |
| The end of a log | The next segment began at the failed read, and hid the durable records after it for good | It begins after the file's end. |
| The mirror | A file that could not be read was deleted with the first vote | Moved to `blocks.damaged` |
| `archive-start-*` | Unreadable meant absent, so the node could record a later start, which hides a hole | Unreadable means height 1. |
| Indexes of receipts | Rebuilt after one error | Rebuilt after five; they derive from their log. |

All stores now read through `store.RetryingFS`. It does not pause between its five attempts, because some reads are on the event loop. A longer outage of the disk is left to the service manager.

We first planned to set the vote log aside after the retries too, so that a bad sector needs no operator. But a storage network that fails for some seconds during a restart of a site would
then still cost most vote logs of a shard, and a log cannot be moved back once its validator has voted again. So only invalid *bytes* count as damage there.

## Receipts of an abandoned block

A gateway synced its receipts every 250 ms and its blocks every second. After `SIGKILL` it had receipts without their block, so it was no witness of that block in a restart ceremony. It then ignored the new block
of the same height as a duplicate.

| Option | Result |
| --- | --- |
| At start, drop the receipts above the chain's tip | Rejected. The index, the key log, relocation and the audit would each need to know the dropped positions, and one damaged block would cost all later receipts. |
| Sync the block log between sealing a buffer of receipts and writing it | Chosen: `Segments.BeforeWrite`. A sync before `Sync` is not enough, because blocks arrive meanwhile. It costs up to three more fsyncs a second. |
| Compare a repeated block with its stored copy, and each scrubbed block with its header | Chosen too, for directories of version 4 and for blocks lost to damage. A mismatch discards the whole store, because the key log does not name blocks. |

## S3

The client's own retries (`MaxRetries`) also repeat requests to a store that refuses connections, which delays the other copy by seconds. So the bucket repeats only the statuses 429, 500 and 503, and a listing continues from its last key.
The client derives an Amazon host from the region. The bucket computes that host from a presigned URL, and refuses a configuration in which it is not the endpoint.

## The ceremony with real processes

We sent a payment, killed a shard's nodes 0.1 to 0.5 s later, deleted the validators' data and held the restart ceremony with one gateway. Then we checked a cross-shard payment's status, the payee's statement and the gateway's audit.
Before the fix, a check failed in 6 of 11 runs. After it, none failed in 11.
