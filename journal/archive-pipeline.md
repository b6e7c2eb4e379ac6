# An archive that keeps up with 100,000 transfers a second

[On separate machines](long-runs-on-separate-machines.md#a-shared-archive) the archive sustained about 74,000 transfers/s, so the gateways reached their disk budget after 395 s.
A segment lasts 0.65 s at 100,000/s. One goroutine for each kind of object listed the stores, built a segment, wrote it, read it back and verified an older one for its release, all in turn.

## The design

A series that trails now handles up to four segments in a step (3989664a). It builds and reads them back concurrently, and meanwhile verifies as many older ones for their release.
A write starts once the required copies have accepted the previous segment, and releases ascend, so the rule for deletion is unchanged. Every goroutine ends within its step.

A node that another has overtaken accepts the present lag, and takes over only if that grows by 3 s. Before, all nodes built and wrote the same objects as soon as the archive trailed.
A node that finds the object after its own build verifies it instead of overwriting it. The gain of these two rules was not measured alone.

| Option | Decision |
| --- | --- |
| Concurrent writes | Not built. A crash would leave holes, which other nodes treat as lost history after 30 s. Ordered writes need one request to carry 15 MB/s. |
| Stages that run continuously, without the barrier at the end of a step | Not built. The scrub, the recomputation and the standby would have to share the series' state with them. |
| Larger segments | Not built. They save only latency, and all writers must agree on the bounds. |

## Measurements

The machine had 32 AMD EPYC cores without AVX-512. Each request to SeaweedFS got 30 ms of delay and 60 MB/s.

`BenchmarkExternalRateOfSeaweedFS` uploads and releases a backlog of 1.2 million transfers. Three runs shared the machine, with eight cores each. One segment at a time is the earlier order of work.

| Segments at a time | Transfers/s | Peak of the live heap above its start, MiB |
| --- | --- | --- |
| 1 | 72,073 to 74,309 | 135 to 168 |
| 2 | 118,692 to 119,716 | 219 to 229 |
| 3, as with four cores | 132,117 to 133,469 | 378 to 454 |
| 4 | 142,085 to 142,216 | 356 to 397 |

These rates include the first step, which has one segment, and the last release. On four cores of a starved machine, one segment reached 41,000/s and three 58,000/s, so the gain needs idle cores.

`national-shard.toml` then ran for 90 s with a budget of 8 GiB, two stores behind a delaying proxy, and the nodes' data on a tmpfs. Each build ran **once**.

| | Before, 14d1a8ca | After |
| --- | --- | --- |
| Settled per second | 62,567 | 99,809 |
| p99; that of the worst second | 46 s; 48 s | 395 ms; 743 ms |
| The archive's lag | Grew to 45 s | 2 s |
| The gateways' cores | 2.77, 2.75 and 2.77 | 2.40, 2.39, and 3.21 for the uploader |
| Each store | 7.4 GiB | 4.2 GiB |
| Stolen time | 3.6% | 0.1% |

The first run also paid for a new machine's first use of its memory, and its load processes were late, so its latency overstates the difference. Its equal gateways and larger stores show the repeated uploads.

## Ten minutes

**On one machine the run failed,** at 1fc38fe9, with a budget of 9 GiB. The machine's 128 GiB held the nodes, their data and two load processes with 60 million signed transfers, and its available memory fell below 1 GiB.
The load submitted 44 million transfers, and only 20.9 million have a recorded settlement. `LIVENESS` and `ISOLATION` were violated, `EXACTLY-ONCE` was undecided for 13 million facts, and the other promises held.

The archive's lag grew to 34 s in the first 100 s, and was 4 to 11 s from 200 s on, at a lower rate. No gateway used more than 6.8 GiB. Only the lowest free memory was recorded, so
we do not know whether memory also caused that early lag, or a wait of 95 s that began at 45 s. The run was not repeated.

On separate machines the ten minutes held at a025ee2c, which has this change: all 59,994,613 transfers settled, with a p99 of 821 ms. That is also one run.

## What the tests and the review found

- The first version built four segments in each retry of a failing upload, and in each step of a gateway that lacked the receipts of the first. A step now has several segments only after a successful one.
- It waited for a release's check in `sync.OnceValues`, whose mutex stops a simulated clock, so a test hung in some runs.
- A second reader ran 40 seeds of two racing archivers, on stores that delay, fail, drop or truncate writes, and interrupted each eight times. They released only segments that were valid in both copies.
- A store that acknowledges a write and drops it leaves a hole below later segments until the next step. The release stops there.
- The accepted lag is block time. If the uploader dies and the shard also stalls, a standby keeps that backlog on its disk until blocks resume or it reaches its budget.
- At the budget every node still uploads at once, because block time may stand still then.
