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
