# The archive and the disk budget

**Problem.** At the union's peak a validator wrote 29 to 55 GB a day and a gateway 80 to 94, and nothing was deleted by default. A retention freed the disk, but lost the history.
Unless stated otherwise, the figures below are single runs on a busy 32-core machine, with two directories as the copies.

## Choices

- **Segments are functions of the chain**, so any node can upload or repair one, and there is no election and no manifest in the store. Every node keeps the hashes of all headers,
  so objects need no certificates.
- **Each node verifies two copies itself before it deletes.** Trusting the uploader would be cheaper, but one faulty gateway could then make the committee delete the last copy.
- **Receipts are stored, sorted by account.** Recomputing them needs an old state and a replay, which no statement can wait for.
- **Gateways refuse transfers, and validators keep voting.** A validator that stopped at its budget would stall the shard, and with it the blocks that close a segment.
  Reports of 1/3 of the stake are needed, so that a Byzantine minority cannot stop payments.

## What failed

- The first index covered only transaction IDs, so a lookup by nonce or key read all entries of the account. 256 of the benchmark's 1,000 repeated transfers then got no result within 10 s after a run of 40 s.
  Indexing nonces and keys fixed that run. After 600 s the same happened again, and it ended once a request ran four of its lookups at a time. Summaries were added with the index, and were not measured alone.
- A run of 40 s of `disk-budget.toml` peaked at 345 of 512 MiB, which suggested that the full one would pass. It reached 526 MiB, refused transfers and had a p99 of 3.1 s.
  New accounts had tripled the checkpoint to 64 MiB, and a gateway held three of them, the blocks since the oldest, and the receipts since the newest.
  Three changes together brought the peak to 329 MiB: receipts go once they are verified, a checkpoint above 1/16 of the budget has no fallback, and the window fell from 1/16 to 1/32.

## Faults under load

| Run | Result |
| --- | --- |
| 10,000/s for 100 s. One copy absent for 20 s, four objects truncated and two deleted, five nodes killed, of which two lost their disks. | p99 90 ms, at most 244 MiB, every promise held, and the audit passed from the genesis |
| 40,000/s for 45 s, one copy absent for 22 s | Refusals began after about 12 s, at most 482 MiB. All 1,799,938 transfers settled, and the audit passed. The benchmark counts the refusals against `LIVENESS` and `ISOLATION`. |

A full store and torn uploads are covered only by unit tests. A slow store was not run.

## Missed targets

**30 GB a day.** A shard archives at least 59 GB, of which blocks are 30 and receipts 29, with committees of only 4. The hash of a body covers the certificates of its slices, so a committee of 25 adds more, and
they cannot be dropped without a new block format. Untried: receipts that point to their transaction instead of repeating its ID and addresses, which costs a statement one more read per entry.

**Under 5% at saturation.** On a quiet machine, alternating, one-core validators settled 112,437, 123,623 and 130,734 a second without an archive, and 108,407, 114,253 and 106,162 with one and a budget of 4 GiB.
The medians differ by 12%. In an earlier profile at 40,000/s, verifying the copies took 6.5% of a validator. A gateway's CPU time doubles, partly because all three build the same object at once.
Untried: comparing an object with the local bytes instead of decoding it, reusing its buffers, and giving each segment one gateway that goes first.
