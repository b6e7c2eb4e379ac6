# Telling the product from the machine

## The problem

None of [the fleet's eight runs](fleet-of-version-4.md) could pass, because a few load machines lost up to 68% of their time, and the records could not separate a slow load machine from a slow gateway.
The table of where the time goes needed a second program, `perf` and root on one machine, and hand-made scripts on many.

## The time table

Every host now measures itself, and the merge writes `time.md`.

| Question | Options | Choice |
| --- | --- | --- |
| Computing, network or disk | `/proc/stat` has only user and system time, and both sockets and files are system time. `perf` sees kernel stacks, but needs root and a package on each host. | Go's own CPU profile of each process, for at most 10 s. It charges a system call to its caller. What the cores did beyond the run's processes is *outside*. |
| A stack's category | `timeprofile` took the first category that matched any frame, and needed an exception for a wrapper that calls every task. | The innermost frame that matches. |
| Packets | The sum of all interfaces counts a tunnel's packets twice. | The busiest interface. |
| Clock offsets | Setting the clocks needs root. Deriving offsets from commit times confuses a fast clock with a slow node. | 16 probes to the host of the first validator, at both ends of the load period. The shortest round trip bounds the error. |

A block's time is its leader's reading, and no log names the leader. So the two phases that meet at a proposal keep that leader's offset, while their sum does not.

## A slow or lost load process

Load processes are now children of their host's process, each with its own record, so that one can be paused or killed by itself.

| Problem | Rejected | Chosen |
| --- | --- | --- |
| A starved process causes false violations | Dropping its rows hides a product that is slow for them. One allowance for the whole process excuses rows that were sent on time. | Each row records its send lag, and a probe records every 10 ms or more in which the process could not run. Only that time extends that row's bound, and only to *undecided*. |
| A late payer changes a final balance | Waiting for all processes needs coordination between hosts. | The balance is compared with the history at its own block. A late process sends nothing after the drain. |
| A record is missing | Failing the merge. | Its rows are unknown. Balances that they touch are checked within their range, and counted as inexact. |
| Waiting phones take all connections | A semaphore for all phones made every shard wait. Spreading a stalled shard's phones over all processes spread their retries too. | A stalled shard's phones get processes of their own. Within a process a route may hold four times the free connections. A dial beyond that fails at once, and is reported. |

All 36 seeded faults of `TestDoctoredHistoriesFail` are also run beside a lost and a paused process, and are caught in both. A missing balance was another, and is now undecided.

`scenarios/load-faults.toml` pauses one of four processes for 12 s and kills another. In one run on four cores no promise was violated, and all 23,086 undecided facts named one of the two.
The same-shard p99 was infinite with their rows, and 165 ms without.

`scenarios/stall-crowd.toml` plans over 400,000 waiting phones, and **one 32-core machine cannot run it**. At a quarter of its rate it ran once, at the lowest priority on a machine that was 63% busy with other work.
Its 22 processes held about 102,000 waiting phones in 12 GB with `GOGC=50`, and none lacked a file descriptor or a port. The running shard's process had a p99 of 578 ms and a p99 lag of 33 ms. Every transfer settled,
the last about 30 s after the stall, which violated `LIVENESS`.

The full size ran twice on an otherwise idle machine with 32 cores and 128 GiB, in 82 load processes. Both reports blamed the load, and violated no promise.

| Commit | Settled, of 476,560 | What stood in the way |
| --- | --- | --- |
| 766ca49 | 10,462 | The kernel's network code took 54% of the machine. In a further run's profile, 47 to 63% was the search for a free TCP port: all processes shared one source address. |
| 26da482, with a source address for each process | 14,792 | The processes' peaks added up to 452,731 open phones, in 68 GiB, but most had fallen back to HTTPS: 1.2 million TCP sockets against 56,000 UDP ones, and 320,912 phones lacked a connection. A gateway got 0.11 cores, and had three threads in a run queue. |

A phone without a response opens connections, which starve the gateways further. Whether the load's own start began that, or the gateways' overload, was not separated. The gateways need machines of their own for this scenario.

## Scale

`national-full.toml` has 200 million accounts and 30 million transfers. Each load process kept about 130 bytes per account in arrays, and the merge signed every transfer again for its ID.

| Part | Now |
| --- | --- |
| A load process | About 260 bytes per row of its own share, one bit per account, and keys derived on demand. |
| IDs | Each process writes them to a file of their own, which no check needs. They are 32 bytes per row, and the record about 5 to 11. |
| The merge | It decodes one record at a time. The checks number the named accounts by a bitmap's ranks. |
| A node's host | It derives only its own shard, and no longer lists the other shards' accounts to sum them. |
| Final balances | A seeded sample and the busiest accounts. Every row is still checked against its blocks, its sender's funds and its channel. |

`BenchmarkMergeOfTheNationalPeak` merges synthetic records of that scenario, on four cores that other work shared. Each row is one run.

| Build | Seconds | CPU seconds | Peak MiB |
| --- | --- | --- | --- |
| One record at a time, and ranks | 230 | 223 | 11,309 |
| Also concurrent sections, 32-bit samples and a GC target of 15% | 132 | 187 | 7,398 |

The setup of that scenario was measured once for each kind of host, with an inventory of 496 hosts. The whole network has not run.

| Step | CPU seconds | Memory |
| --- | --- | --- |
| `inventory` | 2,286 | Not measured |
| One of 32 load processes, with 844,078 rows | 61 | 474 MiB at its peak |
| A validator's host, and its node | 142 and 18 | 443 MiB and 3.3 GiB afterwards |

Most of that derives keys, at 10 µs each. A table of 8,192 multiples of the base point with shared
inversions took 5.8 to 6.7 µs. That did not justify a second implementation of the curve, and it is not in the history.

## Real clients

| Client | Rejected | Chosen |
| --- | --- | --- |
| A browser | The native SDK without datagrams uses HTTP/1.1, which costs a gateway less than a browser's HTTP/2. The page's own module under Node.js cannot run thousands at once. | The native SDK hands each request to a stand-in for `fetch`, with one HTTP/2 connection per browser and gateway. Its hedge after 1 s differs from the page's 1.5 s. |
| A first contact | Starting from the genesis makes 5% of all payments a wake-up. | It has the current stake document, and no fee, key count or ticket. |
| A forwarded credit | The recipient's own feed would add its delay, and hide a race. | The forward leaves when the payer's client has verified the credit, so a chain of forwards shares one load process. |
| A hot region | Shifting both accounts to the hot shard breaks where firms do not divide evenly. | Drawing again until the sender's shard fits. |

One run of `phones-small.toml` with two shards of four validators, 400 transfers/s, a round trip of 80 ms and 0.5% loss gave these same-shard p50s: 143 ms for returning phones, 328 for browsers,
685 for first contacts and 1,007 where UDP is blocked.

## A rehearsal on 13 hosts

Each host had its own network namespace on one machine. One load host was killed, and another stopped, both from outside. With a stop of 12 s, and with one of 40 s that outlasted the run, nothing was violated.
The second showed that a process which resumed after the drain still sent one group of rows, which is fixed.
