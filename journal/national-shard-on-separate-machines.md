# The national peak's busiest shard on separate machines

## Questions, written before the runs

1. Which functions take the time of a one-core leader and of a member, at the union's peak and at saturation? The [earlier series](one-shard-on-separate-machines.md) kept no profiles. The cluster is the same, with one more machine that merges.
2. Do 25 four-core validators with 12.5 million accounts hold 100,000 transfers/s with the clients' mix, and what is the first limit: leader, member, gateway or load? One machine holds only four such validators.
3. Do early proposals, which stay on with several cores, collapse there too?
4. What do a rolling restart and the loss of the largest validator cost at that rate?

Questions 2 to 4 need one shard: 25 four-core validators, four eight-core gateways and eight eight-core load machines.
