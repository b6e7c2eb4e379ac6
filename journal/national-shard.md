# The national peak's busiest shard

`scenarios/national-shard.toml` offers 100,000 transfers/s for 60 s to one shard of 12.5 million accounts, with four validators and three gateways of four cores each. These are three runs of 6006d91b
on one otherwise idle 32-core AMD EPYC virtual machine, with all data on its one disk. The rows are those of each run's `time.md`. Times are in ms.

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| **Result and limit** | | | |
| Settled per second, of 99,958; the limit is 1,739,130 | 84,183 (21×) | 87,527 (20×) | 78,964 (22×) |
| p50; the limit is 36 | 7,580 | 4,341 | 10,391 |
| **Phases:** p50 / p90 / p99 / last | | | |
| Scheduled to sent | 0.5 / 17 / 552 / 805 | 0.3 / 6 / 90 / 300 | 0.4 / 27 / 356 / 501 |
| Sent to proposed | 7,206 / 12,389 / 13,165 / 13,419 | 4,030 / 8,347 / 9,197 / 9,571 | 9,977 / 16,608 / 17,990 / 18,355 |
| Proposed to final | 244 / 372 / 644 / 1,483 | 256 / 362 / 636 / 880 | 282 / 412 / 593 / 809 |
| Final to verified | 84 / 216 / 405 / 1,683 | 74 / 193 / 285 / 1,655 | 86 / 206 / 318 / 563 |
| Total | 7,580 / 12,692 / 13,507 / 13,721 | 4,341 / 8,702 / 9,520 / 9,885 | 10,391 / 17,020 / 18,307 / 18,708 |
| **Clients:** p50 / p99 | | | |
| 75 firms, with 12% of the transfers | 1,179 / 5,104 | 1,177 / 5,331 | 1,273 / 4,026 |
| The wallets' one shared client | 7,984 / 13,519 | 5,114 / 9,548 | 11,273 / 18,331 |
| **From a proposal to its commit:** p50 / p99 | | | |
| Half of the validators | 203 / 650 | 175 / 682 | 247 / 645 |
| The last validator | 209 / 651 | 186 / 683 | 256 / 646 |
| The last gateway | 341 / 737 | 300 / 725 | 344 / 678 |
| **The machine,** % of 32 cores | | | |
| Computing / network / disk | 39 / 2 / 4 | 38 / 2 / 1 | 40 / 2 / 1 |
| Waiting for the disk | **19** | **20** | **20** |
| Stolen / idle | 0 / 37 | 0 / 39 | 1 / 36 |
| Peer messages, and packets, per second | 472; 37,682 | 488; 38,996 | 444; 37,121 |
| **A process:** cores, and MB/s written | | | |
| Validator | 1.24; 74 | 1.16; 77 | 1.16; 70 |
| Its signatures and execution, % of its CPU time | 44; 34 | 46; 37 | 46; 38 |
| Gateway | 2.13; 104 | 1.96; 116 | 2.06; 103 |
| The load | 3.07 | 2.83 | 3.38 |
| **The last validator's lag,** p50 / p90 | 7 / 18 | 7 / 16 | 8 / 19 |
| The whole command, in seconds | 138 | 127 | 148 |

Every transfer settled. `LIVENESS` and `ISOLATION` were undecided, over 98% of those facts because of the backlog, and the other promises held.

**The shard was saturated while its validators used 30% of their cores.** The backlog grew throughout, so the slowest 1% are from the last seconds, and no node trailed. The seven nodes wrote about 620 MB/s to
one disk, and a block took 250 ms to become final. These runs do not show whether that disk or the event loop sets the rate. A run with its output on a tmpfs would.
