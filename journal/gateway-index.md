# Gateway index: sorted runs over a receipt log

## Problem

A gateway must find a receipt by transaction ID, by sender and nonce, and by account and sequence number. That is four
random keys per same-shard transfer, at 80,000 transfers/s on 4 cores. Blocks
hold no receipts, so it must store those too, and after a snapshot sync they arrive out of order.

## Options

| Option | Cost per transfer | Verdict |
| --- | --- | --- |
| One Pebble key per entry | 31 µs (4 × the 7.7 µs measured for one Pebble write; computed, not built) | 2.5 cores at 80,000/s. Pebble's flush also blocks for ever on a full disk. |
| Pebble, with entries packed into 65,536 hash buckets per flush | About 2 µs (estimated) | A lookup scans 1/65,536 of all history: 18 MB after a year at peak. |
| Back pointers in each receipt | Nearly free | No lookup by ID, and an old statement walks through all newer entries. |
| **Own sorted runs, merged eight at a time** | 2.2 to 2.3 µs of wall time, including encoding and writing the receipts (`BenchmarkAdd`) | Chosen. About 600 lines, and only sequential writes. |

The index needs no log, no tombstones and no variable-length keys, which is why it is small. It is derived from the receipt
log, so recovery is one position in its manifest. There is no index by channel position: a credit is found by its ID, which the
client must present anyway, because an outbox index can be guessed and would disclose the receipt.

## Changes, each by itself

All figures are from a shared machine with a load average of 30 to 290, so only the direction is reliable.

| Change | Before | After |
| --- | --- | --- |
| Decode one receipt of a chunk instead of 32, and cache the top of each binary search | 33 µs per scattered statement entry; 141 µs per ID | 19 µs; 52 µs |
| One open file for a page's chunks | 19 µs per entry | 9.4 µs |
| Bucket pass before sorting (three alternating runs) | 2.5, 2.9, 3.0 µs per transfer | 2.2, 2.3, 2.3 µs |
| Index off the event loop, at 60,000/s (three alternating runs) | p99 of 526, 121, 112 ms | 317, 110, 115 ms |

"Scattered" means that every entry is in another chunk, which is the worst case. The last change shows no clear gain in latency
at that rate. It stays because the profile at 115,000/s had the loop 70% busy, with archiving 30% of that.

## Wrong guesses

- The first account key was a prefix of the address. A payer can choose any recipient address, and so could have filled another
  account's lists. The key is now a hash of the address.
- The first lookup of a voided nonce read every void receipt within a window: up to 131,072 chunks. Void ranges ascend, so only
  the lowest ordinal can match.
- Retention cannot cut the log at a height, because backfill puts old blocks after new ones. It cuts only at a block that was the
  highest when it was added.
- Memory grew by about 300 bytes per transfer under load, to 1.4 GiB. The pool was the suspect, and was innocent. Decoded byte
  fields alias their message, so each of the 1,024 retained certificates kept a whole block alive through its signer bitmap.
  With a copy of that bitmap, the same scenario stays under 0.7 GiB at three times the throughput.
