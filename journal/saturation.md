# Slow leaders and trailing nodes at saturation

## Problem

One shard should settle 1.25 times what 1753165 does, and two shards with a third crossing 85% of that each. We sampled every machine at saturation at f0fa579; [Performance](earlier-figures.md#roofline) has the budget. No function took over 8% of a machine. The samples and logs showed this instead:

- The leader had no idle time, and the average machine had 21%. The leader proposed 19 blocks of about 5,000 transfers a second, because it proposes only what it has verified.
- In one of two shards, 6 of 25 validators imported most blocks instead of voting for them. Two of them had been 22% and 34% idle at a higher rate in one shard. Trailing validators download blocks and then snapshots while they still decode every batch, and they set the peak memory.
- One gateway stayed 3 s behind, with its event loop mostly idle.

Slice verification was the wrong guess for the cost of crossing: it takes 2% of a machine with the decoding. More goes to the additional bytes in TLS, the tunnel and the logs.

Reading the code gave three likely causes. A sync response held one large block, and a busy source responds about once per block. A trailing validator asked the leader first. And the write latency that paces blocks included the execution of the block.

## Options

| Change | Commit | Outcome |
| --- | --- | --- |
| Subtract execution from the write latency, and do not extend the interval of blocks from 512 transfers on | 6b5e732 | Kept, because it corrects the signal. No gain was shown. |
| Hold a proposal for up to 100 ms while the leader has a backlog of signature checks | 6b5e732 | Removed in 719483b, because the results conflict |
| Four blocks per sync response, from a random member that is ahead | f555135 | Kept, for the gateways' lag |

Settled transfers per second, with 130,000 offered to one shard and 190,000 to two, for 14 s. These runs were not drained.

| Machines | Before | With 6b5e732 | With both commits |
| --- | --- | --- | --- |
| Slow and mixed, one shard | 54,566 at 22 blocks/s | 69,489 at 10 blocks/s | 90,619 |
| The same, two shards | 114,548 | | 117,711 |
| Fast, one shard, alternating | 89,203 (started late); 121,696; 111,765 | | 109,596; 112,899; 92,622 |

The first row looked like a large gain, and the alternating runs did not confirm it. In the run with 92,622/s the median machine was 32% idle. A full block counts for a round trip in the members' judgement of a leader,
so the wait may protect a slow leader from complaints; we did not test that. The final combination, without the wait, was not timed on separate machines.

A gateway's median lag exceeded 1 s in 3 of 7 saturated runs before, and in 1 of 13 with both commits. Snapshot downloads did not become rarer. At 25,000/s the p99 was 204 and 95 ms before, and 157 and 127 ms after.
Fsyncs of 5 ms were not measured again.

## The wait for full blocks, again

On slow and mixed machines, 30ef665 settled 67,880/s under one leader, with the median machine 3% idle. In a run of 60 s under slower leaders it settled 42,490/s, with the median machine 26% idle. One of those
leaders had no idle time at 25,000/s. So we compared three builds on two groups of fast machines, alternately, with 150,000/s offered for 12 s. In the second group a busy loop at nice 5 shared each leader's core.

| Build | Equal machines, thousands per second | Slowed leaders |
| --- | --- | --- |
| 804c573 | 102, 112, 116 | 85, 93, 94 |
| With the wait of up to 100 ms | 118, 113, 107 | 103, 103, 91 |
| With 45 ms for every block of 512 or more that is not full | 116, 92, 119 | 82, 83, 93 |

The wait costs nothing on equal machines, and gains 10% in the median under slowed leaders, although the ranges overlap. That agrees with the single run above, so e0e732a restores it. The fixed interval gained nothing.

On one 32-core machine with 170,000/s offered, 2a1e118 and 4edd273 ran alternately. They settled 87,452, 98,198 and 83,207/s against 94,398, 95,102 and 94,392/s. At 80,000/s their p99 was 1,036, 432 and 682 ms against 311, 407 and 412 ms.

## What remains

- Under 140,000/s for 60 s, validators started 47 snapshot downloads and the largest took 858 MiB. A validator that was downloading a snapshot held 126 MB of decoded batches, and spent 11% of its machine on decoding them.
- A leader that is somewhat slower than its quorum stays. After a half-speed leader was replaced, the shard settled about 88,000/s instead of about 120,000.
- Allocating pages takes about 5% of a machine, half of it for the logs and checkpoints. A validator allocates about 500 bytes per transfer to decode batches.
