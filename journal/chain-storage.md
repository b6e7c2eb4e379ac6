# Chain storage: flat files instead of Pebble

## Problem

The starting design put block indexes, accumulators and the outbox backlog in Pebble. The same code had to run in the simulator (about 30 opens
per seed, identical behaviour per seed), in 400 processes on one machine, and on a full disk, where the node must give a clear error and recover.

## Options

| Option | Measured | Verdict |
| --- | --- | --- |
| Pebble without its WAL, rebuilt from the block log | Open and close on `MemFS`: 0.6 ms, 37 goroutines. With `ENOSPC` injected, `Flush` had not returned after 2 s and had logged 24,627 errors. | Rejected. The error never reaches the caller, and background goroutines make fault injection irreproducible. |
| Segments and fixed-row tables | No goroutines; every error is returned. `internal/store` is about 900 lines. | Chosen. |

Every key is a dense integer (height, epoch, Merkle node, outbox index), so a sorted store buys nothing. Only the short probe above was written for
Pebble, not a second store. Pebble's `vfs`, `MemFS` and `errorfs` remain.

## Decisions inside it

**Torn tail or damage.** One fsync cannot both write data and record that it is durable. A header slot with the synced length would make each
fsync touch a second page. A marker written *after* the fsync stays sequential and costs one 8-byte write. The price: damage to the last write
looks like a torn tail if the marker was lost too.

**No truncation.** `vfs` has none. Naming a segment by its first position lets the next segment simply start at the torn record.

**Failed writes are repeatable.** The first plan was a sticky error and a restart. Keeping the buffer until an fsync succeeds, and writing it again,
is no more code and is correct even though a failed fsync may drop dirty pages. On a 2 MiB tmpfs that was filled for 15 s under a devnet validator,
voting resumed 0.23 s after space was freed.

**Outbox pages.** Entries are normally acknowledged within seconds, so they stay in memory and only a backlog is written. From 200,000 to 1,800,000
entries the heap grew by 5.6 MB, write buffers included; the entries are over 150 MB. A slice of 2,000 entries from the front of that backlog takes 1.8 to 2.1 ms. The
proof rehashes about 7,000 page roots; caching upper levels was not worth it at a million entries a second against a need of 10,000.

**Preallocation: tried, not adopted.** Write, `fdatasync` and marker on ext4, 300 times, three rounds, on a heavily shared machine:

| Write | Append: p50 / CPU | `fallocate` | Overwrite of zeros |
| --- | --- | --- | --- |
| 200 B | 310-472 / 130-179 µs | 244-362 / 106-139 µs | 249-301 / 84-114 µs |
| 20 kB | 694-813 / 336-365 µs | 601-669 / 272-317 µs | 299-350 / 120-144 µs |
| 400 kB | 1,054-2,662 / 608-2,058 µs | 890-1,702 / 483-1,143 µs | 535-757 / 260-434 µs |

The last column leaves out the cost of writing the zeros, which doubles the bytes written. The gain is about 0.5 ms per block of a median settlement
of 45 to 93 ms.

**Profile.** 7 validators, 20,000 transfers/s, 37 blocks/s, 14.5 s of CPU samples for a million transfers: fsync 0.99 s and write 0.42 s (half of their
sum for the vote log), encoding into the log 0.12 s, finalization 0.16 s, one checkpoint 0.10 s. Most of it is per block and not per transfer.

**Staggered checkpoints.** All members reached the threshold at the same block. In that run, p99 per half second rose from about 115 to 153 ms at the
checkpoint. Each node now starts up to a quarter early, by its node key. Alternating runs at 40,000/s, 7 validators, unpinned, load average 36 to 69 on 32 cores:

| Worst p99 per half second from 11 to 21 s | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Simultaneous | 403 ms | 99 ms | 270 ms |
| Staggered | 128 ms | 183 ms | 1,251 ms |

The simultaneous peaks all fell at the checkpoint, but the noise is larger than the effect and the 1,251 ms peak is unexplained. So the gain is **not shown**; the change
stays on the argument alone, and should be measured on a quiet machine.

## The time to open

With 187,500 accounts and a full checkpoint interval of about 700,000 transfers, opening took 1.3 to 1.8 s at commit bcc7b0d, on one core of a shared AMD EPYC machine
(three runs of `go test ./internal/core/chain -run - -bench Open -cpu 1`). Building the genesis state took about 1.1 µs per account on one core.

## Wrong guesses

- "Sync a directory's parent only if we created it." A failed first attempt, or a plain `MkdirAll` elsewhere, left an existing directory that a power
  loss removed together with synced files. The test that crashes at every operation found it. All ancestors are now synced once per file set.
- Opening a log rescanned from each earlier segment until it met a rewrite, which was quadratic: 15 s for 45 segments. Each segment is now read once.
- Retention first waited without limit for a gateway's backfill. If every source had deleted those blocks, it never ran again.

## Audit

Adding each shard's holdings and net transfers is a tautology, since the ledger keeps that sum by construction. The useful check is across shards, whose
data never ends at one instant. Cutting by block time fails because clocks differ. The audit instead compares both ends of each channel at the lower of outbox
size and cursor, and adds up the real entries beyond it. A million transfers took 4.2 s, 5.7 s of CPU.
