# Restarting a node of 12.5 million accounts under load

## Problem

At 100,000 transfers/s a restarted node needs most of its 390,000 pages within five seconds, and [read each on demand](catch-up.md#the-restart-of-the-whole-shard). On separate Zen 3 machines, a validator that was restarted
at once opened for 3.3 s and had recovered after 10.4 s. Restarts that were 6 s apart therefore overlapped, and stopped the shard for 2.7 s.

## Where the time went

Core-seconds to make all pages resident, from a real data directory with 89 increments. These are single profiles on two cores of a busy Zen 5 machine, with AVX-512 turned off.

| | On demand | In order |
| --- | --- | --- |
| System calls: about seven extents of each page, and its block of the address order | 5.1 | 0.5 |
| Index | 1.7 | 0.4 |
| Decoding, with the first write to each record | 1.1 | 1.0 to 5 |
| Hashing | 5.7 | 4.2 to 5.5 |

The ranges are page faults. These virtual machines return free memory to their host, and its first use then costs up to 2.4 s per GB instead of 0.3.

## Options

| Option | Verdict |
| --- | --- |
| The state in shared memory that outlives the process | Rejected without a prototype. It trusts the memory of a process that has crashed, has no large pages by default, and does not survive a reboot. |
| Stored nodes within a page, and pages that are verified in parts | Not built. It spreads the same hashing over more time, and each increment grows by 32 bytes per record. |
| Checksums instead of hashing | Rejected. The first write to a page needs its nodes anyway, and a wrong increment would no longer be found. |
| Reading and hashing everything in the opening | It would delay the first certificate by about 1.2 s. |
| **Reading everything in the opening, and hashing each page before its first use** | Chosen. An unverified page counts as absent for everything but the index, so the guarantees are as before. |

Only a busy shard does this: one whose newest increment has modified a sixteenth of the pages, or whose replay has a byte for each account. The first rule alone missed a node that stopped
before the first increment of its first snapshot. At 6,000/s on one core, reading everything would add seconds to an opening that needs few pages.

## What each change gained

| Change | Without | With | Method |
| --- | --- | --- | --- |
| Reading in order: core-seconds until all pages are verified | 16.0 | 12.3; 15.2; 17.7 | Two busy cores. The user time is 10.5 against 8.5 to 8.7, and the rest is page faults. |
| Writing to new hash slots before reading them, core-seconds for the index | 1.5 | 0.3 | Profiles. A read and then a write are two faults and a flush of all TLBs. |
| Allocating in the parallel tasks, seconds on one goroutine | 0.33 | 0.09 | The heap's growth starts 20 collections. |
| Verifying the pages of a run of blocks at once | Recovered after 4.4 s | 4.2 s | Single runs, which is within the noise |
| Hashing ahead on idle cores instead of between turns of the event loop, after 3 s away | Recovered after 4.8 s, in a certificate after 6.7 s | 4.9 s, 6.1 s | Single runs with three validators. The cores are then 83% busy until all pages are hashed. |

Allocating all nodes in page order was a mistake: the first blocks then touched every large page of them, which took 1.2 core-seconds more before the first certificate.

## What stands in the way

**A whole shard** on one Zen 3 machine, at ca518e4e: summaries 0.7 s, reading 1.3 s, replay 0.65 s and the first view 0.4 s. That is 8 core-seconds with 76% of the cores busy, and no function but hashing has a tenth of it.
The first certificate came after 3.0 s instead of 2.3 s, so this design delays it. The shard then settled 110,000/s for 1.5 s and 150,000/s afterwards. In the order of arrival the longest wait would be about
4.5 s with the downtime, and it was 7.2 s. Why the oldest transfers are not first was not traced.
Two runs of b97d60be certified after 2.99 and 2.79 s, with longest waits of 8.2 and 6.3 s. So the longest wait of this case has not measurably improved on the earlier 8.2 s.

**One node** has recovered after 2.3 to 5.8 s on separate Zen 4 machines that lost under 1% of their time, and after 23 s or more on the three that lost 40 to 55% (2526e2cf, one run). The opening and the hashing are
about 12 core-seconds. Verifying a page's link hashes only when they are used would save a quarter of the hashing, and was not built.

**Ten minutes of `national-shard.toml`** have no result. The one attempt was ended after 900 s, before its report. The longest complete run is the 150 s of `national-catch-up.toml`.

**The audit** is unchanged. On a busy Zen 5 machine it reached 410,000/s. Its executing goroutine spends 0.7 µs on a transfer, and 0.8 µs on its share of the state tree, and waits for the other cores for the rest. Ten times the
shard's rate needs ranges of the chain that start from archived snapshots and run side by side, at 3.4 GB each.

**The archive's receipts** are built in 4.7 µs per transfer and verified in 2.5 µs by one goroutine (`BenchmarkSegment` on Zen 3), which limits a shard to about 140,000/s. Blocks take 2.4 µs on another.

**The collector** takes 7% of a validator. Each cycle follows 390,000 pointers to pages of records and as many to pages of nodes.
