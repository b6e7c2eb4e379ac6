# Capacity of one shard, and block pacing

All runs use `shard-capacity.toml`: 25 validators pinned to one core each, with TLS and fsync; 3 gateways and the load
generator share the other 7 of 32 virtual cores. Every run's history check passed. Runs last 10 s unless stated.

## Zen 5 (AVX-512 and IFMA), three runs each

The rows at 1,560, 10,000 to 12,000, 28,000, 100,000 and 120,000 alternated in one series.

| System | Offered rate | p99, ms | Validator CPU per transfer |
| --- | --- | --- | --- |
| CometBFT (8 s) | 1,560 | 236 / 305 / 205 | |
| main | 1,560 | 60 / 63 / 61 | |
| CometBFT (8 s) | 10,000 | 714 / 792 / 944 | |
| CometBFT (8 s) | 12,000 | 1,020 / 1,420 / 1,187 | |
| `baseline` | 28,000 | 691 / 655 / 810 | 37 to 38 us |
| main (20 s) | 90,000 | 409 / 370 / 303 | 7.8 to 8.3 us |
| main (20 s) | 100,000 | 2,083 / 496 / 479 | 7.9 to 8.1 us |
| main (15 s) | 120,000 | 2,854 / 1,942 / 4,271 | 7.6 to 8.1 us |

Single runs at 110,000 gave a p99 of 338 ms once, and 1,588 to 6,282 ms three times; in two of those three, other work ran on the machine.

A validator's profile at 70,000/s: execution 36%, signatures 32%, decoding 5%, log writes and fsync 5%, TLS 7%, garbage
collection 2%. At 8 us per transfer a core allows 125,000/s, and the shard does saturate near 110,000/s.

## Zen 3 (no AVX-512), three alternating runs

| Commit | p99 at 26,000/s, ms | p99 at 32,000/s, ms |
| --- | --- | --- |
| `baseline` | 1,127 / 183 / 164 | 3,767 / 3,561 / 1,114 |
| main | 152 / 140 / 140 | 626 / 872 / 809 |

The first comparison on this processor showed main saturating at 25,000/s and `baseline` at 30,800/s, though under more
overload. The portable verifier had been limited to batches of 128 to bound the cost of one bad signature: 18.4 us per
signature instead of 15.2 at 512. It now tries 1,024 first. Measuring only on the fast processor had hidden this.

| Other loads on Zen 3 | Result |
| --- | --- |
| One sender, 10,000/s | p99 78 / 74 / 71 ms |
| One recipient, 10,000/s | p99 76 / 72 / 74 ms |
| 2 shards of 7, saturated, no cross-shard transfers | 61,164 / 74,713 / 72,934 per second |
| The same with 90% cross-shard | 52,700 / 43,682 / 56,679 per second: 14% to 42% less |

On Zen 5, 90% cross-shard raised the validators' CPU per transfer by 27% (2 shards of 4, 80,000/s, one run).

## After the AVX2 verifier, pacing and paced checkpoints

The tables above are from before those changes. `fleet.md` has three alternating runs at commit b3dd28d: 120,000/s on Zen 5 and
64,000/s on Zen 3. Higher rates were not tried on one shard, so neither is the exact capacity.

The runs at 100,000/s that had failed were traced on separate machines to the first checkpoint, after which a member that had fallen behind
downloaded every transfer three times. With both fixed, p99 at that rate was 204, 234 and 171 ms.

On Zen 3, CometBFT's p99 at 12,000/s was 3,658, 635 and 640 ms. In both series on that processor its first run was much the worst, so its
capacity there is best read as 14,000/s, although only 8,000/s passed three times.

## Block pacing

At 500 transfers/s, 25 validators made 47 blocks/s and the busiest used 0.32 of a core. The cost is per block, about
3.5 ms per validator, and is spread over fsyncs, thread wake-ups and two certificates; no single part dominates.

| Rule (500/s, one run each) | Blocks per second | CPU per transfer | p50 / p99 |
| --- | --- | --- | --- |
| At least 20 ms apart | 47 | 564 us | 39 / 64 ms |
| **60 ms apart while a block would hold fewer than 24 transfers and credits** | 20 | 377 us | 48 / 83 ms |

The threshold keeps 20 ms at 1,560/s, where latency is a target. Heavy load needs no rule: a leader proposes only after
it has executed the parent, so blocks grow until the per-block cost fits (33 blocks/s at 90,000/s, 13 to 17 in overload).

## Wrong guesses

- *The garbage collector needs tuning.* It takes 2% at 70,000/s, so `GOGC` was left alone.
- *The shared disk is the limit*, since 28 processes write 600 MB/s to it. On tmpfs, 120,000/s failed the same way (p99 3,388 ms).
- Verifier jobs now combine up to 2,048 waiting signatures instead of 512. The verifier's own benchmark gives 1.9 us
  at 256 and 1.5 us at 2,048; end to end that is below the noise and was not measured separately.

## Long run and large state

30 minutes at 3,125/s (twice the mean peak of a shard), 7 unpinned validators on a busy machine, 5,622,508 transfers:
p99 of each 3 minutes stayed between 53 and 65 ms, and the largest validator between 155 and 181 MiB. Disk: 209 bytes
per transfer on a validator, 585 on a gateway.

Ten times the accounts, 1,875,000, at 60,000/s (one run): 16.7 us per transfer instead of 8.9, p99 1,891 ms, and
1,131 MiB per validator instead of 236.
The first guess was the ten times larger checkpoint, but a profiled run with 4 validators wrote none. Its profile adds up to
9.0 us per transfer, of which execution is 4.1 us (2.8 with 187,500 accounts), and its p99 was 105 ms. The operating
system's figure for that run was 14.0 us; the difference may be the construction of the state at start-up, which the profile does not cover.
