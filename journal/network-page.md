# The network page

## Problem

The page polled one gateway per shard, without the members. Pools and latencies belong to single gateways, so a stalled shard's queue read 0 and latency was often blank.
A shard one failure away from a stall was green.

## Options

| Question | Tried or considered | Chosen |
| --- | --- | --- |
| Which gateways to poll | One per shard misses the other pools. | All, every 2 s, independently, and with members only from the selected one or after a fault. Responses total 11.8 kB/s on a devnet of 4 shards with 4 validators and 3 gateways each. |
| The serving gateway is also listed | Dropping its relative URL avoided counting it twice, but leaves a viewer who reaches only that gateway with nothing. | `instance_id` in `GetStatus`. |
| Waiting payments | The sum of the pools was the first guess. It read 137 after 25 s of a stall in which about 42 payments were expected, because clients repeat at all 3 gateways. | A range from the largest pool to the sum. A second run read 39 to 115. |
| Latency | Every eighth transaction in a ring of 2,048 samples is blank at low rates, and covers under 10 s above 1,640 transactions/s. | One histogram per second of every transaction, at 9 ns each (`BenchmarkAddLatency`, on a shared machine). |
| Rate | Arrival times count a catch-up as load. Block times alone fail while they advance by 1 µs per block. | A block's age is the greater of the two. |
| `nalora status` | Reporting a stall from the voting stake at once would fail just after a shard resumes, when reports lag. | It first waits 2 s for a quorum or a newer block. |
