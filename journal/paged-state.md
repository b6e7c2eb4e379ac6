# Reading idle accounts from the checkpoint

## Problem

Every account took about 300 bytes of memory, and a start decoded, hashed, sorted and indexed all of them: more than 3 s at 1,875,000 accounts, and 40 s at 8 million.
Growth rebuilt the index inside one block, which took 4.7 s at 25 million. 55e8b40 removed that pause with 256 partitions that double at different loads.

## Options

| Option | Result |
| --- | --- |
| Increments, and a load of everything on all cores | Built first. A start at 1,875,000 accounts and 15,000 transfers/s still took 2.1 s, and saved no memory. It remains as `CheckpointLoader`, for small states and audits. |
| Map the arrays and update them in place | Not built. Each modified account dirties about three pages of 4 KiB, an estimated 37 MB/s at 1,560 transfers/s. A power loss leaves a mixture of heights, and the simulator's disk cannot be mapped. |
| Write whole modified pages to a log | Not built. At 1,875,000 accounts, most pages are modified within seconds. |
| **Immutable files with increments of single accounts, read by page** | Chosen. The root of a page verifies each read, and the manifest's crash argument is unchanged. |

Pages have 32 accounts. With 16, the roots and locations of 25 million accounts would have taken an estimated 90 MB more.

## Results

docs/performance.md has the figures. At 25 million accounts and 1,560 transfers/s, where nearly every account is absent, a validator spends about 0.2 ms per transfer in all.
For the first 3 s after a restart at 1,875,000 accounts and 15,000 transfers/s it spends 94 µs, and later 30 µs.

On an idle machine, four one-core validators with 187,500 accounts settled 107,928, 120,973 and 130,257 of 170,000 offered transfers/s at 1bd7a23. In alternating runs with this change, they settled 118,587, 120,971 and 127,429.

## What failed

- With `ulimit -d` at 1 GiB, opening 40,000 accounts a second still crashed all validators repeatedly, from about 1.85 million accounts on. Deriving the eviction threshold and Go's soft limit from that limit did not end it: in one run on an overloaded machine, memory kept growing and validators exited at the same size. That change was not kept. Pages that wait for a checkpoint cannot be evicted, which is the probable cause.
- With `ulimit -d` at 1 GiB, nodes with 1,875,000 accounts crashed at 15,000 transfers/s. That state is below the threshold of eviction, and its data segment reaches 1,040 MiB, of which 760 are resident.
- A threshold that evicted earlier was not chosen, because every page that is read again costs the hashes of 32 accounts.

## Bounding the memory

**Problem.** The two crashes above, and a download that built the whole state. Reading the code gave five causes, of which the guess above was one.

| Cause | Change |
| --- | --- |
| The threshold of eviction ignored the process's limit | The limits follow the lowest of the machine's memory, the cgroup and `ulimit -d`, and so does Go's soft limit. |
| A modified page of 8 KB could not be evicted. Each new account modifies the page of a random neighbor. | An evicted page leaves its modified records, of 192 bytes each. |
| One block can load 98,304 pages, or 800 MB | Rounds of 2,048 items, with the tree updated after each |
| A snapshot saved old records without a limit, and a block held its lock while it read pages | The lock is released during reads. Checkpoints lose their pauses at half of a limit, and blocks wait at the limit. |
| A download held every account and every address | It writes an indexed checkpoint, and sorts the addresses on the disk. |

They were built and measured together. docs/performance.md has the results. All runs shared a machine with a load average of 100 to 290, so no rate from them is a capacity.
The cost for a state that fits is one more test per modified account. `BenchmarkExecute` could not resolve it. In three alternating runs, 187,500 accounts took 3,284, 1,959 and 3,026 ns per transfer before and 3,215, 2,681 and 2,479 after.
1,875,000 accounts took 4,778, 4,136 and 4,920 before and 4,616, 4,767 and 6,176 after. That needs a quiet machine.

### What failed on the way

- The first formula reserved 640 MiB and left 524,288 resident accounts under 1 GiB. A validator then used only 434 MiB, and a flood slowed it from 750,000 accounts on. The reserve now follows the number of accounts.
- Under 512 MiB, a build with cgo still crashed with a heap of 300 MiB. `ulimit -d` also counts 34 MB of static buffers and 8 MiB for each thread's stack. The node now subtracts what Go has not mapped, and indexes any state that exceeds its limit.
  After that, one of four such validators exited once in two runs, without "out of memory" in its log. That log was not kept. A failed creation of a thread is the guess. Builds without cgo, such as the releases, did not exit.
- With 25 million accounts, downloads first had a limit of about 200,000 saved records. At 3,120 transfers/s the source ended the download twice, after 75 s each time. Downloads now displace resident accounts, and can save three times as many.
- A pause of 750 ms of the source discarded a whole download. The slack now grows to a quarter of the download's time.
- Serving a snapshot from the checkpoint's files, at the checkpoint's height, would need no saved records at all. It was not built.

## What is left

- The genesis, an audit and a gateway's second state are built in memory. A replay at a start pins the records that it modifies.
- A download restarts if its source saves more records than its limit. Under 1 GiB with 25 million accounts, that takes an estimated 15,000 newly modified accounts a second.
- A flood of new accounts slows a paged shard, because each one reads two pages.
- A damaged page that is absent stops the node once. A peer could supply it instead.
- The runs had enough page cache for all checkpoint files. Sustained reads from the disk were not measured.
