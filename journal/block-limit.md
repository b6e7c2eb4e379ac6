# The flood after a long stall, and the block limit

## Problem

On the full fleet, a shard that had been stalled for 120 s resumed within 2 s and then certified nothing for 3.6 s, and in
another run for 9.1 s. That violates `LIVENESS`. The simulator has no bandwidth limit and loopback has almost none, so neither showed it.
Nor did 86 machines with 3 shards.

## Cause

Three faults added up, and the first two grow with the number of source shards, which is why small networks hid them.

1. A carrier sent its whole offer again whenever one entry arrived, as long as the channel held under 8,192 entries. A stall
   with 15 sources keeps every channel in that range for minutes, so traffic grew with the square of the stall's length.
2. A proposal took 8,192 credits *plus* a segment of 2,048 from each further source, meant to keep one backlog from delaying
   other channels. With a backlog in every channel that is over 3 MB, for each of 24 members, on the connection that also carries the
   leader's heartbeats. When such a view timed out, the next leader proposed the same.
3. A member repeated its request for missing batches every 250 ms, and the leader answered each in full.

We found them by reading the code with the memory figures in mind: the heaviest members had grown *before* the quorum returned, and
only leaders carry channels. A reproduction with the stalled committee on 25 one-core machines and 10 source shards then confirmed the first two.

| One run each | Before (`a1195fa`) | After (`25399e1`) |
| --- | --- | --- |
| Longest certification gap with a quorum | 4,050 ms | 519 ms |
| Received by the next leader during the stall | 70 to 99 MB/s, with its core fully busy | 0.7 MB/s |
| Largest validator | 815 MiB | 183 MiB |
| Views nullified after the quorum's return | 12 | 1 or 2 |
| Drain of the backlog | 17,006/s | 36,462/s |

The changes landed together, so what each gains alone was not measured. On one machine, with 8 shards of 7, the two commits
differed only in memory, 151 against 116 MiB.

## Options for the block size

| Option | Verdict |
| --- | --- |
| A smaller fixed limit | Any constant is too large for some network, and this one would cap throughput on all others. |
| Halve after each nullified view | Learns only from failures, each of which costs a timeout and demotes an honest leader. |
| Derive the limit from the parent's size and timestamp | Needs no state, but clocks may differ by 1 s, which is more than a view. |
| **Scale by the view duration that each validator measures** | Chosen. It shrinks before a timeout, restarts small after a stall, and doubles per block. |

The target is 60% of the view timeout, 450 ms. It must exceed the 300 ms that an empty view takes with 100 ms between validators, and stay
below the 500 ms after which a leader whose heartbeats queue behind its proposal counts as silent. The limit grows only after a block that
used it, so the instant views of skipped leaders, which follow every stall, do not raise it.

The cost: with more than about 150 ms between the members of one committee, blocks stay at the minimum of 2,048 transactions.

## A wrong step

Offers first became incremental per proposer only. The test with lost messages, whose proposer never changes, then credited nothing, because a lost
offer was never repeated. An offer now also starts again with each new head.
