# The recent payment keys of a shard

## Problem

Validators must refuse a [payment key](payment-keys.md) that was used lately, in memory that is bounded at any rate, for less than 10% of a shard's capacity.
The set is certified state: it must roll back with a speculative block and travel in snapshots. Payers choose the keys, so they can choose collisions.

## Shape of the state

| Option | Verdict |
| --- | --- |
| A window of keys per account | Memory grows with the accounts, and one size fits neither a phone nor a firm. Not built. |
| One queue, with each account's forgotten count in its leaf | Forgetting 4,096 keys would rehash up to 4,096 accounts and their paths, about doubling the tree work. Not built. |
| **One queue, and the forgotten count derived** as the key count minus the account's keys in the queue | Chosen. Forgetting touches no record, and a restore rebuilds the counts from the queue. |

The queue is 128 immutable segments of 4,096 keys. A segment is the unit of hashing, of forgetting and of snapshot chunks, and a rollback only needs the block's
added keys and forgotten segments. The incomplete segment is copied and hashed again in each block that has a key. That is a fixed cost per block, and shows below at 100 transfers.

The capacity is a field of the genesis, because all nodes must agree on it. That also lets the model test run with 3 keys, the simulator with 1 to 8, and real processes with 8.

## The lookup table

The cost of a key is the time per transfer minus that with a nonce, for decoding and executing blocks of 4,000 on 187,500 accounts with a full queue
(`go test ./internal/ledger -run '^$' -bench Execute -cpu 1`). The machine was shared and heavily loaded, and each row is one or two invocations.

| Step | With a nonce, ns | Cost of a key, ns | Share | With one sender |
| --- | --- | --- | --- | --- |
| A Go map, with key chains hashed in batches at the end of the block (commit de17cc3) | 3,924 | 1,261 | 32% | 58% |
| Linear probing with the keys in the slots, prefetched 32 at a time (commit 0d14464) | 3,822 | 982 | 26% | |
| The key chain extended during execution | 3,953 | 982 | 25% | 19% |
| The same without a heap allocation per key | 3,154 | 829 | 26% | |
| **Slots of 8 bytes, and the keys in a separate array** | 3,155 | 656 | 21% | 11% |
| The same, later | 3,587 | 813 | 23% | 16% |

The first row timed the two variants one after the other. That gave results from −28% to +41% for one build on a virtual machine with busy neighbours, so the benchmark now alternates
them block by block. In the final form, blocks of 100 cost 1,417 ns per key, and 1,875,000 accounts 770 ns.

- The map was the obvious choice, since its seed is random. Its profile was three serial cache misses per key: 0.5 µs to look up, 0.2 to insert and 0.3 to forget.
- The wrong guess was that hashing key chains 16 at a time would pay, as it does for receipts. The extra pass over receipts and records missed the cache and cost 0.44 µs;
  one plain SHA-256 block while the record is loaded costs 0.15 µs. The total did not move until its buffer stayed on the stack.
- The hash covers the account as well as the key. Otherwise one key sent from many accounts would collide whatever the seed.
- Deletion shifts slots back and leaves no tombstone, so steady turnover never grows the table. When full it has 8 MB of slots, 11 MB of entries and 10 MB of segments.

## Capacity of a shard

Execution is about 40% of a validator's work, so 21% of it predicts 8%. `shard-capacity.toml`, 12 s, `load.keyed_share` 0 and 1 alternately, on an otherwise idle
32-core machine. It was slow: commit 1753165 settled 56,034 to 69,532 per second on it.

| Offered | Nonces, settled per second | Keys | Medians | Validator µs per transfer, nonces | Keys |
| --- | --- | --- | --- | --- | --- |
| 70,000/s | 52,170, 60,411, 62,685 | 59,262, 56,683, 59,838 | −2% | 17.5, 16.0, 14.5 | 16.2, 16.3, 15.6 |
| 130,000/s | 57,323, 61,519, 62,819 | 59,532, 54,896, 59,520 | −3% | 16.5, 15.4, 14.3 | 15.9, 16.9, 15.8 |
| 130,000/s from one account | 66,857, 64,446, 70,702 | 58,681, 63,728, 64,475 | −5% | 11.4, 11.9, 10.8 | 12.4, 11.9, 11.9 |

The worst adjacent pair is −12%, and the runs of one variant differ by up to 20%. Keys added 22 to 60 MiB to a validator's peak memory. At 130,000/s the load generator fell 9 to 12 s
behind with keys, because it then signs during the run (below), so those rows may understate the shard.

## Points in the load generator

Signing during the run would take two cores at 100,000/s, so transfers are signed beforehand with a predicted point: the sender's keys that precede the shard's newest 131,072.
The first version sent that signing unchecked. With 8 recent keys, each overtaken transfer was refused for a future point and waited, and so did those behind it: 3 s without a fault.
Now the sender's receipts must confirm the prediction, and otherwise the transfer is signed on the spot. That happens only when a quarter of the queue's capacity is pending.

## Checks

The simulator's payers share an account, lose and restore their indexes, and cancel. Five seeded bugs are each caught by a seed below 40: no stale-point check,
that check off by one, keys lost in a rollback or in a snapshot, and a conflict reported as `not_executed`. The two losses only turn `ErrKeyUsed` into `ErrStalePoint` at first, so
the checker compares each node's reason for a replay with the model's instead of waiting for a double payment.
