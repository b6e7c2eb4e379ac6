# A gateway's cost per transfer

## The problem

Every gateway executes all of its shard's blocks, archives the receipts, and admits its share of the transactions. At 68,000 transfers per second each of
three four-core gateways used 25 µs per transfer of the shard, and allocated 4.8 KB for it. With four validators of four cores the gateways were the limit at
about 100,000 per second: the validators were two thirds idle, and the gateways committed each block 150 to 430 ms after them.

The machines are virtual, and a cache miss in a profile costs 200 to 500 ns. So the cost is misses, allocation and the collector more than arithmetic.

## Changes, each by itself

All runs are `realistic-shard.toml` with four validators and three four-core gateways on their own machines, offered more than they settle. Each figure is
one run, and the time of a part is from a CPU profile of one gateway, divided by the transfers that the shard settled.

| Change | Before | After |
| --- | --- | --- |
| The index merges only short runs in memory and flushes through a loser tree. Buffered payment keys are one array. Account keys are hashed 16 at a time. | Storing a block 2.6 µs, the collector 3.4 µs | 1.8 and 2.4 µs |
| A chained hash table instead of a map in the pool | Admission and receipts 1.5 µs | 1.6 µs: **no gain by itself** |
| Prefetching that table, the transactions and the senders' accounts in groups of 32 | Admission and receipts 1.5 and 1.6 µs | About 0.9 µs |
| The archive's write buffer is kept above 8 MiB | 1,060 bytes allocated per transfer | 440, and 110 once a small write no longer released it |
| Hashing a request's transactions in batches | 0.19 µs | Within the noise |
| Verifying the next run of blocks while one is applied | 0.5 µs between two applications | Overlapped; not measured alone |
| Four times the scannable heap as headroom (as `GOGC=400`) | 17.3 µs in all, 546 to 945 MiB | 15.7 µs, 941 to 1,235 MiB. The default is therefore capped at 384 MiB of headroom. |

The first two and the batched hashes took the shard from 101,229 to 108,202 per second. The ledger's own [work](execution.md), the buffer and the overlap took it to
126,873 and 127,278, with the validators on one eight-core machine. Prefetching and the second buffer rule then gave 147,778 and 136,616, at 13 and 15 µs per gateway.

## What gained nothing

- **Huge pages for the whole heap** (`madvise` on 2 GiB of it at the start; the machines grant them only on request). 101,486 against 108,202 per second, and 127,434 against 130,039. One-core validators
  settled 50,149 and 49,354 with them, and 46,509 and 54,581 without. The guess was that page walks make the misses so slow.
- **No spare Go processors**, so that idle marking cannot compete with the event loop: 128,745 against 126,873.
- **A faster table** alone, as above. The map was blamed for what was the first touch of each entry.

## What remains

At 148,000 per second the event loop spends 2.9 µs per transfer on execution, 0.9 on the pool and 0.3 on storing the block, and it waits for the other cores while they hash. A four-core
machine is a quarter idle then, and 30% of it is the kernel, mostly the network and new pages of the page cache. More gateways divide the pool's share but not execution, so the
next steps are to execute by partition and to recycle a block's receipts and decoded transactions, which are a third of the allocation.

On one shared 32-core machine, four validators of four cores settled 209,115 per second through four-core gateways and used 1.3 cores each. Seven of one core settled 203,794 of `overload.toml`,
which has no payment keys. So more cores for the validators gain little until the gateways are faster.

A source served all downloads from 24 MiB/s, which is how fast a chain grows at 120,000 per second. A gateway that restarted under that load could not have gained on the tip.
That was found by reading, and each block now adds its size to the budget.

## Version 5

Single runs of `realistic-shard.toml` with fewer validators, on 16 threads of a shared Zen 5 machine. The clients still opened a stream per batch.

| Gateways | Settled per second; p99 | Each gateway's µs per transfer of the shard | Its memory |
| --- | --- | --- | --- |
| Three of two cores, saturated | 184,000; 1,086 ms | 9.8, of which 2.9 on the event loop | 863 MiB |
| Two of four cores, beside 3,200 balance reads a second with a p99 of 62 ms | 146,000 of 150,000; 340 ms | 18 | 505 MiB |

So two cores limit a shard about where one-core validators do, and four do not. The profile is flat: execution is 20%, HTTP/2 about 15%, the receipt store 14%, admission's signatures 7%, the collector 6% and the result cache 5%.
Nothing in it was changed. A gateway writes 700 bytes per transfer, against a validator's 250, and sends each batch to all members, which was 92 MB/s at 74,000/s on [separate machines](one-shard-on-separate-machines.md).
At the target it therefore needs a link of 1 Gbit/s, and a retention or an archive.
