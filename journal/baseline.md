# The baseline

`baseline` is commit `11c10000b000fe509d48c8dda3cca92ebbfc2af4`: the first on which transfers settled end to end with every
promise checked. It already has headerless proposals and the dense tree, which are formats, but none of the tuning.

One 32-core Zen 5 virtual machine, on which other work ran. One run each unless stated.

| Run | Result |
| --- | --- |
| `nalora devnet --exit` | 0.5 to 1.9 s |
| `peak-small.toml` | p50 96 / 313 ms and p99 145 / 437 ms (same shard / cross-shard) |
| The same with 5 s epochs | p99 150 / 442 ms |
| The same with 28% of every shard's stake killed for 8 s | Nothing lost. Longest gap 519 ms, but a cross-shard p99 of 2,613 ms: see `relay.md`. |
| `exact-threshold.toml` | Exactly two thirds certified nothing |
| `shard-capacity.toml`, three runs at 28,000/s | p99 691, 655 and 810 ms; 37 us of a validator's CPU per transfer |
| 16 shards of 25 with 3,000,000 accounts on this one machine, at the earlier commit `14aeae8` | 1,738/s settled of 2,000 offered, p99 5.6 / 7.8 s; every promise held |

The last row showed that a validator's cost at low rates is per block and per message, not per transfer.
