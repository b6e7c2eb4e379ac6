# The busiest shard among sixteen

## Problem

One shard had settled 93,000 to 120,000 transfers/s, yet the fleet failed at 400,000/s, where its busiest shard sends 46,000/s and receives 12,000/s. No validator process had used over half its core, and the logs were lost.

`load.party_shards=[0]` reproduces that shard on about 170 cores: it keeps all of shard 0's transfers and its 15 channels. Its 25 validators have one-core machines, and the other 375 share 8 to 15 larger ones.
The rates below are those of the whole network, of which 14.6% remain.

On Zen 3 machines 2a1e118 collapsed at 400,000/s in both runs. Ten seconds of `perf record -a` and of the nodes' byte counters showed why:

| Per member | The ten leaders | The other members |
| --- | --- | --- |
| Idle | 0 to 14%, and one 30% | 25 to 35% |
| Tunnel and sockets | 22 to 30% | 11 to 14% |
| Relay bytes sent | 81 to 146 MB, unless it trailed | 8 to 22 MB |
| Relay bytes received, for about 17 MB of entries | 63 to 79 MB, unless it trailed | 31 MB |

The leaders hold 72% of the stake, so every quorum waits for most of them, and they did all the side jobs:

- A channel was heavy from 128 entries per slice. Fifteen channels of 100 entries each were all light, so the proposer uploaded them all to 24 members. Tests with two shards cannot show this.
- Both relayers were leaders, and both broadcast once an entry had waited 500 ms for a *block*, which under saturation it always has.
- After any view of over 260 ms, every member sent its waiting credits to all leaders, and every leader to all members. That made the next view slower.
- Gateways took their feeds from random members, leaders included. A feed is 11 to 16 MB/s.

"No process used over half its core" had misled us: the tunnel, the kernel's threads and steal time take the other half.

## Changes

| Change | Reason |
| --- | --- |
| The first relayer is a non-leader | Those have the idle time, and a quorum does not wait for them. |
| The second stays a leader | A non-leader's crash is noticed only after 5 s, and all 15 of them can be Byzantine. |
| The second broadcasts only what has waited 500 ms for a *broadcast* | No duplicates under saturation |
| The 128 entries are divided among the channels | The proposer's upload is their sum. |
| A heavy channel's wait starts 240 ms later | No flood of offers after a slow view |
| Busy streams have slices every 240 ms | Verifying 120 certificates a second took 5% of each Zen 3 machine. It costs about 50 ms of median latency across shards. |
| Feeds move off the leaders | |

Rejected on paper: gateways as broadcasters, which have no links to other shards; and the source broadcasting directly, which moves the same upload to the same busy shard.

The changes were measured only together, on one group of faster machines, for 25 s per run:

| Rate | Build | Settled per second of those offered | p99 within and across shards, ms |
| --- | --- | --- | --- |
| 300,000 | Before | 43,305 of 43,810 | 462; 692 |
| | After | 43,353 | 204; 673 |
| 400,000 | After | 57,741 of 58,422 | 237; 751 |
| 650,000 | Before | 80,112 of 94,923 | Not drained |
| | After | 93,542 | 434; 952 |
| 800,000 | After | 101,018 of 116,864 | Not drained |

At 400,000/s no leader but the proposer now sends over 2 MB in 10 s, and a member receives 13 to 16 MB of relay messages for 123,000 credits.

## The whole network

[The fleet's page](earlier-fleet-figures.md#capacity) has the runs. 467 machines could not be started, so 325 validators shared eight-core machines. The earlier fleet had other machines, so its failure at 400,000/s is no controlled comparison.

We had given most gateways two cores, which left no room for steal time. In two runs one such gateway trailed by a median of 1.1 and 1.3 s. Its results kept arriving, so it never timed out, and it kept its turn in every client's batches and
credit requests. The first violation of each run was a credit on that shard. In 4edd273 a gateway whose latency exceeds twice another's by 250 ms gets only probes: 50 of 150 transfers before, and fewer than 8 after, in the SDK's test.
The fleet has not shown that gain, because we enlarged the gateways first. The one run with it had a worse p99 in shard 0, 1,541 ms against 887 ms, with another seed. We do not know whether the change contributed.

In the run at 620,000/s the load processes were still signing at the start, and began up to 17 s late. It settled 603,135/s, left 273,924 transfers unfinished, and so failed `EXACTLY-ONCE`, `LIVENESS` and `ISOLATION`.

## What remains

At 800,000/s the slowest necessary machines have no idle time. Execution takes 30% of them, signatures 19%, the tunnel and sockets 16%, and decoding batches 7%.
A member that falls behind there downloads one snapshot after another until the load ends.
