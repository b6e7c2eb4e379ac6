# An account's key history

## Problem

Validators remember only recent [payment keys](payment-keys.md). A payer covers the older ones, so a host on an empty disk must read all keys
of its account before it signs, and a running proxy looks one up for each payment. The targets: 500,000 keys/s at 10 million keys, a few µs per lookup,
bounded memory, and at most about 10% more gateway CPU time per transfer. No gateway and no copy of the client's directory may be trusted.

All figures are from one 32-core virtual machine that other jobs shared (load average 35 to 70), with files in the page cache.

## Serving the keys

`go test ./internal/gateway/archive -run '^$' -bench ListKeys` reads all keys of one firm from an archive of 2 million transfers, one run each.

| The firm's share of the shard's transfers | From its receipts, through the nonce list (commit 9238a33) | From the key log |
| --- | --- | --- |
| All | 758,000 keys/s | 40 million |
| 1 in 100 | 70,000 | 32 million |
| 1 in 10,000 | 44,000 | 1.4 million |

Receipts meet the target only for a firm that is alone on its shard, because each key costs a chunk of 32 receipts. Retention also deletes them.

Two other layouts were rejected on paper:

- **The keys inside the sorted index.** An entry has 8 bytes of value, so a key needs two entries, 48 bytes, and every merge copies them. Packing the
  key's number into the account's hash would make it one entry, but then an address can be searched whose range overlaps a victim's.
- **One record per account and block.** It needs no buffer, but a firm with one payment per block gets one read per key, as with receipts.

The log buffers keys until the archive's index is flushed, about every 50,000 keyed transfers. The existing replay of the receipts after the last flush
restores the buffer, so the log needs no sync of its own between flushes.

`-bench 'Add$' -benchtime 300x` on one core, alternately, in µs per transfer:

| Transfers | Archive's time | Added |
| --- | --- | --- |
| With nonces | 2.5, 2.4, 2.6 | |
| Keyed, one firm | 3.0, 3.4, 3.5 | 0.8 |
| Keyed, 65,536 wallets | 3.6, 4.2, 4.1 | 1.5 |

That includes the longer receipt and the index entry that finds a receipt by key. In a profile of one firm's million payments through a real gateway, the gateway's goroutines took
16.4 µs per transfer. So the archive adds 5% for a firm. For wallets it adds 9% of that figure, which understates their cost, because one firm's signatures are
unusually cheap to check in batches (2.2 µs).

At first the key log was discarded with a damaged receipt archive. With a retention that loses keys which no block can restore, so it is now kept unless it is the damaged part.

## Verifying them

The chain runs forwards, so only the last key shows whether a download is true. Pages that verify by themselves would need the chain's hash at each page, fetched backwards from
the certified state. A gateway that backfills has only receipts and lacks those hashes until its gap is closed. So one gateway supplies a whole range, and a lie costs that
download: 4 s at 10 million keys. The existing hedging replaces a slow gateway, with a rate in place of a timeout.

Unary pages, three at a time, were chosen over a stream. They take the gateway's ordinary budgets and retries, and work in a browser.

## The client's index

| Option | Why not |
| --- | --- |
| A Go map (commit 9238a33) | Memory grows with the account, and each start downloads everything. |
| bbolt | One writing process at a time, and its data pages have no checksums. |
| The gateway's sorted index | It depends on Pebble's file system, has one owner through its manifest, and searches up to seven files per level. |
| Files that each process cuts when it likes | Their ranges overlap, so they cannot be linked by their chain hashes. Without links, the files of a reset test network and the current ones can form one index that ends in the right hash. A lock would fix the ranges, and let a paused process stop the others. |
| **Immutable hash tables whose bounds are the digits of the key count** | Chosen. Ranges are nested or disjoint, every process writes the same files, and the directory's listing is the manifest. |

Only the first was built. A file is a sorted table in which a key's value gives its page, so a lookup is one read and needs no index in memory.

`go test ./internal/keyindex -run '^$' -bench . -keys N`, one run each:

| | 10.1 million keys, 4 files | 310 million, 6 files |
| --- | --- | --- |
| Unused key, without filters | 10.2 µs | |
| With filters, just after opening | 9.8 µs | 28 µs |
| With filled filters | 0.65 µs | 14 µs |
| Opening, without and with filters | 0.17 ms, 3.0 ms | 3.7 ms |
| Building until lookups work, and until the files are merged | 4.1 s, 5.1 s | 137 s, 239 s |
| Heap while building | 51 MiB | 43 MiB |

I expected 0.6 µs per read and no need for filters. A read costs 1.8 µs here. Stored filters would have to be read and checked at each start, so each page's filter is
filled by its first read instead. Files of 2^25 keys or more have none, which bounds memory, and at 310 million keys leaves two reads in 6 GB of files. That misses "a few µs".
At 14,000 payments/s it is a fifth of a core.

Merges run in the background, because the largest takes longer than a point stays fresh. Until the first one ends after a large download, a lookup reads one temporary file per million keys.

## Result

```sh
GOMAXPROCS=10 go test ./internal/gateway -run '^$' -bench KeyRecovery -benchtime 1x -count 3 -timeout 30m
```

The SDK makes 10 million payments through a real validator and gateway in one process. New clients then start over loopback, without TLS and with the limits of a remote client.

| Disk | Until the host can sign | Keys/s | Until it has stored them and exited |
| --- | --- | --- | --- |
| Empty | 4.1, 3.6, 3.9 s | 2.4, 2.8, 2.5 million | 5.1, 4.6, 4.8 s |
| 100,000 keys behind | 43, 50, 55 ms | | 176, 175, 144 ms |
| Current | 11, 12, 15 ms | | 17, 18, 19 ms |

One core of the client is the limit: per key, about 200 ns to sort and 140 ns to hash. The hash chain is serial, so 7 million keys/s is the ceiling. At 2.5 million keys/s the
download is 320 Mbit/s, and most links will be slower than that, so the sort was left alone.

## Several signings of one key

Two proxies send different signings of one payment. The pool sends one variant at a time, and the first receipt answers all, so a second signing at the same gateway costs one signature
check there and nothing at the validators. Signings at different gateways both reach the validators.

The pool used to give another transaction's receipt to any variant whose signature it had checked. A variant that was admitted before a key rotation would then show a revoked key
what the new key paid. The pool now checks the signing key again when the receipt arrives.
