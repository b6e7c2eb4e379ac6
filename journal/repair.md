# Repair by record

## Problem

A failed checksum made a node rename its whole chain and sync again. That is sound while damage is rare and found on one node at a time, but neither
holds: nothing read old blocks, so damage accumulated unseen, and the first node that needed them made its sources read them too.

Four validators, 100,000 transfers, one flipped bit in a different block of each, and a gateway that then syncs from an empty disk:

| | Validators that discarded their chain | Height before, after 20 s | Statement entries |
| --- | --- | --- | --- |
| 1753165, one run | 4 of 4 | 106, 60; stalled | 0 of 100,000 |
| Now, 8 runs | 0 of 4 in each | 25 or 26 higher in each | 100,000 in each |

All figures are from one shared AMD EPYC machine with a load average of 12 to 63 on 32 cores.

## Decisions

**Records have logical names.** Protocol-aware recovery names a record by its position, because replicas have identical logs. Ours do not: each log has its own
abandoned forks, sync markers and certificates. A `RecordID` is therefore a kind and a height, epoch, table row or page. IDs are consecutive, so a lost
file is one range in a set, and one loop serves the scrubber, the local repair and the peer protocol.

**Blocks are relocated, the rest is rewritten in place.** A peer's commit record can have another certificate, or none, so it does not fit the hole. The backfill log
and its verification already existed, and the height index already pointed to either log. Table rows and outbox pages are the same bytes everywhere.

**Two checkpoints.** Opening cannot ask a peer, and no peer has the same checkpoint, since they are staggered.

| Option | Verdict |
| --- | --- |
| Replay from the genesis | Unbounded, and impossible with a retention. It is the last resort. |
| A snapshot from a peer | The node starts at height 0, and a shard in which every checkpoint is damaged has no source. |
| Correct one bit from its CRC-32C | Not built. Disks lose sectors, and for such damage in a 1 MB record the syndrome matches some single bit with a probability of 8·10⁶ / 2³², or 0.2%. |
| Keep the previous manifest with its checkpoint | Chosen. One mechanism covers a damaged manifest and a damaged checkpoint, for 103 B per account. |

While a node runs, its state in memory is the best copy. Damage to a checkpoint, or to a block above it, simply starts another checkpoint.

**Blocks after a hole stay.** If every node restarts with a different block of its tail damaged, each can replay only a prefix, and only the longest prefix could
be synced. So opening keeps the later blocks and certificates, and continues with them once sync has supplied the lost one. With data of 1753165 and one bit flipped on
each of four validators and a gateway, all five were above their old height 0.6 s after their start (one run).

**Receipts are recomputed, not fetched.** Gateways of different operators are not each other's peers, and validators store no receipts. Execution needs an older
state, which at first was only the genesis. Gateways now keep every 64th checkpoint, which by construction adds at most about 1/64 to a busy block log.

**A statement needs the entry before its period.** Entries are chained by hash, so nothing shorter than that entry's bytes shows that it is older than the period.
Keeping its receipt proof and header too would serve old wallets in every case, at an estimated five times the size. The archive copies only the bytes: the next
entry proves them, in the form that wallets of 1753165 already verify. Only an account without any entry within the retention needs the new proof by the account's hash.

**A failed fsync.** Opening used to fsync what it found. Linux has marked those pages clean by then, so the call succeeded and wrote nothing. Opening now keeps the
bytes after the last marker in memory, and the first sync writes them again.

## Costs

| On one core, three runs | Rate | At its pace |
| --- | --- | --- |
| Scrubbing blocks from the page cache (`BenchmarkScrub`) | 443 to 602 MB/s | Under 1% of a core at 4 MiB/s |
| Scrubbing receipts (`BenchmarkMaintenance`) | 551 to 718 MB/s | The same |
| Copying anchors, 131,000 accounts | 39 to 50 MB/s, or 5.5 to 7.1 µs per transfer | 1% of a core at 1,560 transfers/s |

At 4 MiB/s a pass over 30 days of such a shard, 1 TB, takes at least 3 days.

## What went wrong

- I expected that nodes would hardly ever lose different halves of one height. Within 300 simulator seeds, three nodes lost the body of block 1 and the fourth a
  later byte of the same small log. A copy was served only as block and commit record together. Now a node that finds no copy commits its intact block without a certificate.
- The height index is recomputed with the header hashes, and those with the height index. With both files deleted neither could start. The search now refuses
  only a header that conflicts with a readable hash.
- A table kept reading the deleted file that it had open, while repairs went to a new one. It now reopens its path after each sync.
- Two decoded manifests in memory kept two sets of outbox pages alive, and their logs two write buffers. The test of a one-hour backlog grew by 9.2 MB against
  its limit of 8.4 MB. Keeping only the encodings gave 8.4 MB, and releasing the buffers after a rewrite 5.9 MB.
- The archive's scrubber was limited in bytes alone, although an empty block is a record of about 15 bytes and two system calls. Each read now counts 1 KiB more.
- The audit verified one certificate per MiB of blocks, and linked blocks only within such a run. Below a checkpoint nothing tied a run to the tip.

## Checks

Unit tests flip a bit in, zero a sector of, truncate and delete every file of a chain, with and without a retention. 700 simulator seeds injected bit rot on all
honest nodes of a shard 621 times and repaired 2,383 records. None left a repairable record damaged. One failed for liveness under eight censoring validators, with no damage in that shard.

## Not done

- A backfill stops at a block that is lost everywhere, so a new node does not get the intact blocks between it and its snapshot.
- The scrubber reads through the page cache, so it finds damage under a cached page only once that is evicted.
- Replay bases are not scrubbed. A damaged one is found when it is needed, and the previous one is used.

## A restart without the snapshot's checkpoint

A validator that had joined by snapshot has one checkpoint until its next interval, and its fallback is the genesis. Opening replayed only the block log, which
lacks what the snapshot skipped. So the node restarted at height 0 with every block on its disk, and a shard of such nodes never resumed. Opening also dropped the
manifest of the damaged checkpoint from memory. Nothing then referred to that checkpoint, which counted as "repaired", while the manifest on disk still named it.

| Option | Verdict |
| --- | --- |
| Write a second checkpoint right after a snapshot | Not built. It would also help before the backfill ends, but not data that is already stored, nor a deleted `checkpoints/`. |
| Recompute the checkpoint from the blocks that its manifest lists | Not built. It needs that manifest, which is just as single. |
| Import the backfilled blocks into the block log | Not built. It stores the whole history twice. |
| **Replay through the height index where the block log lacks a block** | Chosen. It needs no manifest, and also covers a repaired block below a lost checkpoint. |

Writing the tests showed two more faults. The ID of a deleted checkpoint was assigned again, although it was registered as damaged. And a backfilled run that
continues past its snapshot stores no certificate, so the replay takes the one in the manifest of the lost checkpoint.

## Turns after a restart of all nodes

With one damaged block per node, the shard resumed in 1.3 s in 7 restarts of real processes, so my first reproduction showed nothing: the vote logs probably still held those blocks.
The delay needs several damaged blocks per node. The nodes then advance in turns, and a block replayed from the node's own log counted as the shard's newest.
Each node believed that it had reached the tip, and polled one random source per second. Now such a block does not count, and a node exchanges heights
with all sources whenever its replay stops.

Virtual time until every node has reached the tip of 41 blocks, with 5 ms per message and three seeds each. The two changes were not measured separately.

| Nodes | Damaged blocks per node | Before | After |
| --- | --- | --- | --- |
| 4 | 1 | 0.28 s | 0.14 s |
| 4 | 5 | 2.4 to 3.2 s | 0.27 to 0.40 s |
| 7 | 5 | 3.3 to 4.5 s | 0.22 to 0.35 s |
| 7 | 20 | 17.0 to 21.2 s | 0.93 to 1.02 s |
| 4, with snapshots preferred | 5 | 3.0 to 3.7 s | 0.60 to 0.76 s |
| 7, with snapshots preferred | 5 | 3.3 to 4.6 s | 0.34 to 0.42 s |

Real processes, four validators and a gateway, 200,000 transfers above the checkpoint and five flipped bits per node, restarted alternately from one copy: 6.4, 6.2 and 5.1 s
before, and 5.0, 4.4 and 4.2 s after. The load average was over 150 on 32 cores, and each validator needed about 2.1 s of CPU time in both builds, so these runs mostly measure the replay.
