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
