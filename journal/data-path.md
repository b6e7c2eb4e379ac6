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

## More cores

`BenchmarkCapacity` saturates one validator with 187,500 accounts, without TLS, feeds or other shards. `GOMAXPROCS` sets its cores:

```sh
GOMAXPROCS=4 go test ./internal/node/validator -run '^$' -bench BenchmarkCapacity -benchtime 1x
```

| Thousands of transfers per second | 1 core | 4 cores | 8 cores |
| --- | --- | --- | --- |
| Zen 4 | 287, 285 | 603, 655, 714, 651, 615 | Not measured |
| Zen 4, with blocks of up to 32,768 transfers (not kept) | 292, 298 | 591, 644, 691, 643, 749 | Not measured |
| Zen 3 without AVX-512, at 2623182f | 116, 158, 158 | 352, 526, 469 | 458, 699, 653 |

With `GOMAXPROCS=1` on the otherwise idle Zen 3 machine, the kernel's work can still use other cores. Four Zen 4 cores give 2.3 times one, and eight Zen 3 cores do not reach 1,000,000 per second.
The limit is the event loop, which spends 1.5 µs on a transfer: 0.70 in `executeBody`, 0.44 in `finishBlock`, 0.28 waiting for the fsync and 0.07 appending. Larger blocks therefore gain nothing. The next gains would come from
looking accounts up beside the loop, and from writing a block while its state is hashed.

## Slow members

A member that was behind verified each downloaded block without hints, which took longer than its execution. Verifying afterwards cut the gap of a shard that needs a member with 12% of a core from 4.5–8.1 s to 1.7–2.7 s in a prototype.
The product also remembers the unchecked heights across restarts. Treating all blocks after the checkpoint as unchecked would have needed no record, but would have added up to 2 s of work to every restart.

Deferred finalizations were built for members that store without executing, and also pipeline the download: the next response arrives and is verified while the previous one executes. The first version deferred closing blocks too, and so made every
short epoch wait for a turn of the event loop.

## Catching up, the archive and the audit

Single runs in which all validators, one gateway and the load shared four cores, without injected latency:

| Accounts | Load per second | The validator | Caught up after |
| --- | --- | --- | --- |
| 3 million | 40,000 | Was away for 30 s | 13.2 s |
| 3 million | 60,000 | Was away for 18 s | 11.9 s |
| 3 million | 60,000 | Had an empty disk | 12.9 s |
| 12.5 million | 60,000 | Was away for 60 s | Not within the remaining 43 s of load |
| 12.5 million | 60,000 | Had an empty disk | Not within the remaining 25 s of load, of which it spent 19 building the genesis state |

In the last two rows the cores were saturated, and the gateway fell behind as well. Afterwards, without load, the same validator downloaded and replayed 203,000 transfers per second on 1.7 cores, in blocks of about 540 transfers.
At that rate a validator that has missed 60 s at 100,000 per second needs about 60 s, not the 15 s that are the target. More than half of a block's execution is `finishBlock`, mostly the account tree. Updating that tree once for a run of certified
blocks is the next step. A node with an empty disk should also ask for a snapshot before it builds the genesis state. The gain of requesting a snapshot's next part in advance is not measured.

`nalora audit` verified that shard's 6.3 million transfers in 44 s, of which 19 s preceded the first block. The rest is 250,000 transfers per second, a quarter of the target of ten times the peak. It reads, decodes and executes on one goroutine.

For the archive, `BenchmarkSegment` gives these µs per transfer on one core: 1.29 to build and 0.39 to verify blocks, and 3.04 and 1.62 for receipts. That is 0.63 cores at 100,000 per second.
