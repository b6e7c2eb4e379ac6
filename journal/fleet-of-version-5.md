# The fleet at version 5

## Questions, written before the run

One real shard beside light ones shows neither 400 separate machines' slowest members, nor what 16 busy shards send each other, nor the brief's three failures together. No build of version 5 has run on the whole fleet.

1. What are the latencies at the union's peak, from batching clients and from phones?
2. At which rate do all 16 shards hold their p99, and which process sets it?
3. What does it cost near that rate when every shard loses its largest validator, and then its leader?
4. Does `combined-full.toml` hold every promise?

The smallest cluster is that of [version 4](fleet-of-version-4.md): a one-core machine per validator, 48 four-core gateways and 16 eight-core load machines. One more merges. A candidate shares the machine of the validator that it replaces.
