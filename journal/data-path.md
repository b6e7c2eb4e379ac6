# The data path from the socket to the disk

The figures are from Zen 4 cores of a shared machine, unless stated. Its speed varied by up to 1.5 times, so only neighboring runs compare.

## Where the time went

Two shards of one validator each, a third crossing, limited to a fifth of a core so that blocks were full. One `perf record` of 9 s. A quarter of the samples were the stops and starts of that limit, and are left out.
The floor is that of today's formats: counts times measured unit costs.

| Work | Share | µs per transfer | Floor |
| --- | --- | --- | --- |
| Execution and its hashes | 37% | 2.9 | 1.2 |
| Signatures | 16% | 1.2 | 0.6 |
| Block log and mirror, half of it allocating cached pages | 17% | 1.3 | 0.1 |
| Faults of new heap pages, and the collector | 11% | 0.9 | 0 |
| Decoding and IDs | 5% | 0.4 | 0.2 |
| Feed, slices, TLS and the rest | 14% | 1.1 | 0.2 |

So outside execution and signatures the cost was not copying or parsing but *new memory*. On a virtual machine that returns free pages to its host, a new page costs 2.7 µs per KiB.

## The logs

CPU time in µs of one write and `fdatasync` on ext4, in two runs:

| | 16 KiB | 128 KiB | 1 MiB |
| --- | --- | --- | --- |
| Append | 118, 130 | 187, 130 | 470, 502 |
| Overwrite of cached pages | 63, 77 | 78, 87 | 148, 198 |
| Direct append | 99, 122 | 143, 129 | 192, 189 |
| Direct, after `fallocate` | 144, 123 | 137, 92 | 167, 232 |
| Direct overwrite | 66, 65 | 75, 67 | 120, 148 |

Only the mirror can be overwritten, since the block log keeps its blocks. So the mirror reuses its oldest file, and the block log writes directly from 128 KiB on. A direct write needs aligned memory. The log knows the offset of its next
write when it seals a buffer, and starts the next buffer at that offset within a page, so it copies nothing. The partial pages at both ends stay cached. The formats are unchanged.

`BenchmarkWriteBlock`, CPU time in µs for both copies, three alternating runs:

| | 16 KiB | 256 KiB | 2 MiB |
| --- | --- | --- | --- |
| Version 4 | 633, 611, 832 | 1,058, 975, 1,368 | 3,950, 3,756, 5,541 |
| Reused mirror files and buffers | 514, 529, 483 | 819, 861, 822 | 2,798, 3,572, 3,089 |
| And direct writes | 487, 620, 510 | 730, 1,112, 867 | 2,281, 3,017, 2,538 |

The two fsyncs before a vote then became concurrent. The first version of that cost about 0.3 µs per transfer *more*: a sync marker that arrived late began a chunk of the mirror's backlog, and each block then grew that chunk instead of reusing
the spare buffer. With that fixed, its gain at saturation is within the noise. It takes one fsync out of the latency of each vote.

Not built:

- **Zeros ahead of small appends,** which would save 50 µs and a journal commit for each fsync of the vote log and the block log. A file's size would then no longer show that records were lost.
- **Logging batches on arrival,** with blocks that only name them. Every read of a block would have to assemble it, and a validator would store batches that no block uses.

## Batches

A decoded transfer takes 540 bytes: its record, its encoding and its hint. `protocol.Transaction` is public and has a byte slice, so it cannot become free of pointers. But records that are reused are not allocated, cleared or faulted in, and
collections become rare. The pool takes a batch's memory back once a finalized block has consumed it and no block in memory names it. It never reuses a batch with an operation, because the state can keep part of a payload.

`BenchmarkPassThroughPool`: 0.47, 0.53 and 0.41 µs per transfer without reuse, and 0.20, 0.23 and 0.20 with it. Allocation fell from 543 to 7 bytes per transfer. We rejected reference counts, which every holder of a block would have to keep right.
A gateway's blocks are still allocated, because its receipts and caches point into them for minutes.

## Slow members

A member that was behind verified each downloaded block without hints, which took longer than its execution. Verifying afterwards cut the gap of a shard that needs a member with 12% of a core from 4.5–8.1 s to 1.7–2.7 s in a prototype.
The product also remembers the unchecked heights across restarts. Treating all blocks after the checkpoint as unchecked would have needed no record, but would have added up to 2 s of work to every restart.

Deferred finalizations were built for members that store without executing, and also pipeline the download: the next response arrives and is verified while the previous one executes. The first version deferred closing blocks too, and so made every
short epoch wait for a turn of the event loop.
