# One shard of version 5 on separate machines

## Questions, written before the run

On one machine 25 validators share caches, a disk and a loopback device, so neither the cost of a packet nor the leader's upload shows. No build of version 5 has run on separate machines.

1. At the union's peak, what are the latency, the packets and the fixed cost of a validator with 15 other shards?
2. At what rate does the busiest shard saturate, against fc9d777 on the same machines? Does the leader, a member, a gateway or the load set it?
3. What does the loss of its largest validator cost at 70% of that rate?

The smallest cluster that answers them runs `realistic-full.toml` with `load.party_shards=[0]`. It has a one-core machine for each of that shard's 25 validators, three four-core gateways, three eight-core load machines,
and one eight-core machine for each other shard: 181 cores.
