# Fewer packets

**Problem.** A packet costs the [fleet's](fleet-of-version-4.md) machines 0.13 ms. At the union's peak a validator handled 1,400 a second and kept 527 connections. The target was half of that for a member, and no more for the leader.

**Changes.** [Self-clocking](self-clocking.md) leaves a member one message from the leader and one reply per block. Routine health reports, about 100 packets a second, now share the write of a consensus message.
Only leaders and relayers keep connections to other shards, and TCP probes only connections that are kept.

The figures are TCP segments per second, sent plus received, from `ss`. They are three alternating runs with 25 validators per shard at 1,563/s each.

| Network | Node | fc9d777 | c3b6c51 |
| --- | --- | --- | --- |
| One shard | Member | 673; 678; 646 | 328; 355; 346 |
| | Leader | 6,987; 7,051; 6,474 | 4,100; 4,763; 4,535 |
| Four shards, with the peak's 35 entries a second per channel | Member | 622; 779; 789 | 339; 380; 379 |
| | Leader | 4,899; 8,471; 8,855 | 3,333; 4,243; 4,192 |

**Sixteen shards were not run,** since they do not fit one machine. A member's relay messages did not fall (13 a second before and 16 after, with three channels), so an extrapolation gives about 62% of the old packets, which misses the target.

**Tried: no heartbeats from leaders that do not lead.** Members polled them only once the proposer had been silent for 250 ms. That saves about 90 packets a second, which would give about 51%, and passed 1,000 seeds.
But members then learn late that such a leader is offline, which broke three tests: of duplicate processes, of the closing certificate's wait, and of the choice of a block's source. It was not kept; its code is commit 5045669.

**Tried: one of two members' pings in the other's pong.** Three messages replace four, an estimated 24 packets a second. It changes the simulator's traces, and a test of restart orders then drew a signer for which its premise fails. Its code is commit 9cb31cb.
Without it, one run of c4240a5 had 316 packets a second for the median member, and 4,966 for the leader.
