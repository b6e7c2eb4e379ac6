# Running many local networks without collisions or orphans

## Problem

Several test networks share one machine, and their nodes are killed and restarted on the same address. A killed supervisor must leave
no process. On a fleet, 1,000 hosts must agree on a genesis without contacting each other.

## Ports

| Option | Why not |
| --- | --- |
| Bind port 0, close it, and pass the number on | It is an ephemeral port: any outgoing connection can take it while the node is down. |
| Pass listening sockets to the children | A killed node would keep accepting connections, which is not what a crash looks like. |
| One loopback address per network | Works only on Linux, and browsers and users expect 127.0.0.1. |
| Lock files per port | Needs a shared directory, and tests change `TMPDIR`. |

The supervisor holds the *UDP* port of each number, from a range below the ephemeral ports. The kernel arbitrates, the TCP port stays
free for the node, and the reservation ends with the process.

## Orphans

Linux sends the parent-death signal when the parent *thread* ends, and Go ends threads when it likes. Each child therefore has a
goroutine locked to its own thread. That thread also carries the CPU affinity, so a pinned node sizes its runtime for one core from
its first instruction. Other systems have no such signal: there, only SIGKILL of the supervisor leaves nodes behind.

## One genesis on many hosts

All keys derive from the seed. The genesis commits to every shard's allocations, though, so each host would derive all 3,000,000 account
keys. A spec can carry the allocation hashes, and a host then derives, and checks, only the shards on which it has nodes.

The default devnet of 28 processes starts, settles both transfers and stops in about 0.5 s on 32 cores, and in 1.7 to 1.9 s on 2 (three runs).

## Ports

The range began at 17,400, "below the ephemeral ports". On systems where those begin at 16,384, an outgoing connection took a port between its reservation and
the node's start. Moving the range below 16,000 fixes those systems, but not one that is tuned to start at 1,024. On Linux the reservation therefore also holds a bound TCP socket
that never listens: the kernel gives its port to no connection, and `SO_REUSEADDR` still admits the node. In a network namespace whose ephemeral range covered the whole of ours,
three starts of one devnet succeeded with the same ports. That socket cannot be the lock between devnets too, since an exclusive bind fails for a minute after a node has stopped.

A reopened devnet took the lowest free ports, which had often changed. It now reclaims those in its configuration files, and a new devnet starts at a random port so that it rarely takes them.
