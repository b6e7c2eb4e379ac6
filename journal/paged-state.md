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

## The first seconds after a restart

**Problem.** `large-restart.toml` failed `LIVENESS` on loaded machines, with a longest wait of 4.3 s, also once at 7bb4de4 at a load average of about 25. On an idle machine the old code passes, narrowly.

**Profile.** The guess was serial reads from the disk. The reads were already concurrent and came from the page cache. The cost is CPU time: uniform recipients touch most of the 58,600 pages within seconds, and one page took
64 to 82 µs on a validator's one core. In the slower run 18 µs were system calls, about one for each increment that had modified the page, 20 the generic decoder and its page faults, 14 the leaves' hashes, and 8 the allocator.

**Change.** Pages are read in groups of 512, whose small extents share reads. Accounts without an extension have their own decoder, and buffers are reused. The three were measured only together: a page takes 44 µs instead of 64.

| Three alternating runs on an idle machine | 7017dbc | After |
| --- | --- | --- |
| Longest wait from the restart | 3.09, 2.59 and 2.84 s | 2.06, 1.93 and 2.21 s |
| The shard resumes after | 0.86, 0.69 and 1.04 s | 0.64, 0.58 and 0.82 s |
| Transfers/s of 170,000 offered for 10 s, four one-core validators, 187,500 accounts | 107,143, 106,637 and 120,959 | 123,281, 128,170 and 123,500 |

A state of 187,500 accounts is not paged, so the last row shows that nothing was lost. Nothing in the change explains a gain there.
The restart runs skipped the final balances, which take 2.5 minutes. On a shared Intel Xeon the new code's longest wait was 2.5 s, and 2.7 s in one complete run, which held all six promises.

**Not kept or not built.**

- Huge pages were no faster on this virtual machine: 400 MiB took 0.39 and 0.94 s to touch, against 0.22 and 0.46 s.
- Loading pages in the background cannot help a validator whose only core is busy with the same pages.
- Hashing 32 accounts to modify one remains. Avoiding it needs inner nodes in the checkpoint, which is a new format.

## A start from a large genesis

**Problem.** A quorum that needed an empty disk resumed after 4 to 10 s with 2.4 million accounts. The guess was that the node builds the genesis state needlessly before it takes a snapshot.
In `large-genesis.toml` it takes no snapshot: the missing blocks are far smaller, and executing them needs that state. So the build had to become faster.

| Step, on one core of a shared machine with 1,875,000 accounts | Time | Page faults |
| --- | --- | --- |
| Before | 3.3 to 4.5 s | 203,000 to 227,000 |
| The allocations decoded and hashed without growing buffers, records hashed while they are cached, and 16 pages of the tree at a time | 3.3 s beside 4.3 | 246,000 |
| The trees of both versions in one pass, which shares the hashes of accounts and addresses | 2.3 s beside 3.3 | 259,000 |
| A page of the tree is written before it is read. Go's nil check had made it two page faults. | Not resolved | 203,000 |
| The pages of the tree of version 1 are computed only for a proof or a block of that version | 2.9 and 3.3 s beside 3.6 and 3.9 of the previous step, under more load | 173,000 |

| `large-genesis.toml` on an idle machine, alternating | 7017dbc | After |
| --- | --- | --- |
| One core, after the second step | 3.99, 3.98 and 3.96 s | 3.04, 3.03 and 3.06 s |
| Four cores, after the second step | 3.98, 4.11 and 4.33 s | 2.01, 2.01 and 2.29 s |
| One core, after the third | 4.14, 4.69 and 3.97 s | 3.02, 2.88 and 3.01 s |
| One core, after the last | 3.91, 3.99 and 3.90 s | 3.11, 2.66 and 2.74 s |

**One core still violates `LIVENESS` in one of three runs**, and the time is still linear. SHA-256 alone takes 0.5 µs per account, of 1.1.

- A node that does take a snapshot still builds the genesis state first. It needs the header of height 0, and the genesis commits only to the allocations. Skipping that needs a stored copy of the header outside the data directory, and a state
  that is built at its first use. It was not built, and would not help this scenario.
- Keeping only the roots, and generating pages from the allocations on demand, would save an estimated third. The missing blocks would then pay for each page that they touch.
