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

## What is left

- The genesis, a downloaded snapshot and a gateway's second state are built in memory, and a replay evicts nothing.
- The threshold does not follow the machine's memory.
- A damaged page that is absent stops the node once. A peer could supply it instead.
- The runs had enough page cache for all checkpoint files. Sustained reads from the disk were not measured.
