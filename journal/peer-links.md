# Peer links: no heartbeats, instances in place of deduplication

## Problem

A shard must certify within 3 s of its quorum's return, also after a long partition, on machines where a message costs
0.25 ms of CPU at each end. TCP retransmits with exponential back-off, so a connection that survives a partition stays
silent long after it has ended.

## Detecting a dead connection

| Option | Cost | Result |
| --- | --- | --- |
| Nothing | None | See below: up to 25 s |
| Pings on every link, twice a second | 96 messages/s per validator within its shard, about 2.4% of a core (computed) | Not built |
| **`TCP_USER_TIMEOUT` of 1.5 s, and dials abandoned after 0.8 s** | No messages; Linux only | Chosen |

Two processes in two network namespaces, one message every 50 ms. The partition removed the receiver's IP address, so packets
vanished without a reset. Milliseconds from its end to the first fresh message, one run each:

| Partition (s) | 0.5 | 0.9 | 1.3 | 1.6 | 2.4 | 5 | 7.1 | 15 | 30 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Without the timeout | 190 | 577 | 206 | 1,571 | 733 | 1,564 | 6,216 | 11,628 | 24,792 |
| With it | 191 | 571 | 179 | 208 | 216 | 50 | 275 | 419 | 639 |

A restarted receiver got its first message 71 to 201 ms after it listened again (five restarts). The timeout also fires on a
closed receive window, so a paused peer's connection is dropped with its stale queue, which is what consensus needs. Bulk
connections get 4 s, because backpressure is normal there.

## Duplicate connections

The usual rule keeps one connection per peer, by comparing keys. It breaks two cases. A peer that lost power dials in while its
old connection looks alive, and twins evict each other without end, so their conflicting votes are never seen. So each process
puts a random instance number in its certificate, which costs no round trip, and a message goes to the oldest link of each
instance. Crossed dials leave two links open, which costs memory only; closing one would lose or reorder messages in flight.

## Writes

`crypto/tls` makes one system call per 16 KiB record. A buffer below TLS turns a 250 KB batch, or all messages queued for a
peer, into one call. The buffers are pooled, because 500 processes on one machine hold tens of thousands of connections.

## Injected delay

The sender delays a frame in the queue that it already has, so a link needs no extra goroutine or copy. The first frames wait two
more round trips, or test networks would hide the cost of a handshake between regions (up to 574 ms).
