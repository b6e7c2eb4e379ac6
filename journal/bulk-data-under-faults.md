# Faulty members that make honest ones move bytes

Execution takes no time in the simulator, so it passed two behaviors that broke `LIVENESS` on 25 one-core machines at 50,000 transfers/s. Eight of the nine leaders were Byzantine.
One large machine did not show them either: `oversized_blocks` waited 1.4 s there at 70,000/s.

| Behavior | Before | Change | After |
| --- | --- | --- | --- |
| `sync_flood` | 10,000 to 30,000/s, and waits of 4.8 s | A validator serves less as its chain grows faster (431e0ee) | 48,500/s, and 1.0 s |
| `oversized_blocks` | Waits of over 9 s | One full batch is fetched at a time (431e0ee) | 3.8 s in one run |
| | 3.8 s | A large first block may use the time that earlier terms have left (c8aeff3) | 1.4, 1.6 and 1.4 s |

Each row's runs were on other machines. In the last row the waits are shorter than a whole rotation, and we did not establish whether the extension was needed in those runs. A fourth run is void, because its nodes started 4 s after the load.

## Sync

The budget was 24 MiB/s plus the chain's growth, so it was largest when the core had least to spare. An honest requester loads one validator, and a faulty one loads all of them.
Dividing the budget by the committee's size was rejected, because a snapshot comes from one source. With the chosen rule a stalled shard, whose quorum waits for a download, serves at the full rate.
The cost is that a large snapshot from a busy validator arrives at as little as 4.8 MiB/s after the burst.

## Fetches

Each faulty leader named 8 MB that only it had. The responses were still arriving during the honest leader's first view.

| Option | Why not |
| --- | --- |
| A lower size limit in a term's first view | The leader would use its second view. |
| A byte budget for the `fetch` topic in the transport | It would also throttle an honest member that fetches blocks at saturation. |
| Costs listed in the proposal | A false cost shows only after everything has been requested. |
| **The cost in the last two bytes of a batch's ID** | Chosen. It cannot be false, so the member can bound what it awaits. |

A member can still send bytes that nobody has requested. The event loop limits the time for handling them, but not for decrypting them.

## The first block

After the second change the honest leader entered its term about 60 ms after the others, and they timed out. The second rotation took the wait to 3.8 s.
A longer timeout for every term would have added about 0.5 s to each rotation of faulty leaders, also at low load. So only a member that has executed a large first block waits longer, within what the earlier terms have left.
