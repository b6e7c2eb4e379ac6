# Throughput of versions 1 and 2 on one machine

These figures are of commit 1753165 unless they name version 2 or payment keys. The machines were shared 32-core AMD EPYC virtual machines, compared systems ran alternately, and a cell lists each run.

## One shard

```sh
go run ./cmd/nalora-bench run scenarios/shard-capacity.toml --set load.rate=120000 --set duration=15s --output output/capacity
```

25 validators are pinned to one core each. Three gateways and the load generator share the other 7 cores. Runs last 8 to 20 s.
CometBFT 0.40.1 ran tuned on as many cores, with a signed-transfer application that has no Merkle tree and serves no proofs.
That application is not part of this repository.
Zen 5 has AVX-512 with IFMA, and Zen 3 has only AVX2.

| Processor | System | Transfers/s | p99, ms | Validator CPU per transfer |
| --- | --- | --- | --- | --- |
| Zen 5 | **Nalora** | **120,000** | 764, 454, 407 | 6.6 to 6.8 µs |
| | Nalora | 100,000 | 204, 234, 171 | 6.9 to 7.2 µs |
| | Nalora at the tag `baseline` | 28,000 | 761, 436, 355 | 37 to 38 µs |
| | CometBFT | 12,000 | 1,015, 874, 911 | |
| | CometBFT | 10,000 | 500, 615, 398 | |
| Zen 3 | **Nalora** | **64,000** | 346, 316, 309 | 15 µs |
| | Nalora at the tag `baseline` | 30,000 | 493, 2,410, 3,279 | 35 to 38 µs |
| | CometBFT, in a separate series | 14,000 | 3,491, 915, 998 | |
| | CometBFT | 10,000 | 1,455, 394, 401 | |
| | CometBFT | 8,000 | 918, 525, 730 | |

Version 2 costs a validator about 12% more CPU time per transfer than version 1, mostly to blind balances and to log voted blocks: 7.1, 6.0 and 5.1 µs against
6.0, 5.4 and 4.9 µs, with `scenarios/overload.toml` at 120,000/s. Its peak memory is 279 to 335 MiB against 168 to 197 MiB. A gateway takes 22.5, 17.6 and 15.4 µs against 16.8, 16.0 and 15.9 µs
([profiles](version-2-cost.md)).

Payment keys cost 3% to 5% of the capacity. These runs of 12 s offered 130,000/s with `--set load.keyed_share=0` and `1`, on a 32-core machine on which a transfer
takes twice the CPU time of the Zen 5 above:

| Senders | Settled per second with nonces | With keys |
| --- | --- | --- |
| As in the scenario | 57,323, 61,519, 62,819 | 59,532, 54,896, 59,520 |
| One account | 66,857, 64,446, 70,702 | 58,681, 63,728, 64,475 |

At 1,560 transfers/s, a sixteenth of the network's peak:

| Processor | System | p50, ms | p99, ms | Share of a validator's core |
| --- | --- | --- | --- | --- |
| Zen 5 | **Nalora** | 39, 38, 37 | 59, 59, 57 | 0.16 to 0.18 |
| | CometBFT | 118, 114, 108 | 197, 173, 219 | 0.55 to 0.57 |
| Zen 3 | **Nalora** | 40, 40, 40 | 61, 60, 60 | 0.20 |
| | Nalora at the tag `baseline` | 41, 40, 41 | 99, 60, 60 | 0.39 |
| | CometBFT | 133, 109, 110 | 198, 157, 157 | 0.59 to 0.63 |

With `scenarios/hot-account.toml` (7 validators on Zen 3, region delays), one sender of 10,000 transfers/s has a p99 of 111, 110 and
111 ms, and one recipient of 10,000/s has 113, 112 and 112 ms.

With `scenarios/large-firm.toml` on separate machines, set to three shards of 16 validators and two gateways, one firm sends 60,000 transfers/s with 90% across shards
at a p99 of 300 ms, and one firm receives as much at 317 ms (15 s, one run each). With the file's two shards of 25 validators all credits use one channel, which carries
only 38,000 to 45,000 per second, because one validator uploads it to the whole committee.

With dead leaders, 25 validators on Zen 3 still settle 46,000/s. The p50 is 92 ms with one killed and 179 ms with eight. The p99 is 657 and 763 ms,
because those runs include the 500 ms that it takes to detect the failure (one run each).

### Overload

`scenarios/overload.toml` for 10 s, with 7 pinned validators on Zen 3. Every transfer settles in the end.

| Offered per second | Settled per second | p99, ms | Largest validator, and gateway |
| --- | --- | --- | --- |
| 70,000 | 67,998, 68,795, 69,169 | 465, 175, 138 | 202 MiB, 274 MiB |
| 210,000 | 72,813, 90,525, 92,991 | 22,567, 18,543, 17,975 | 345 MiB, 528 MiB |

## Several shards on one machine

```sh
go run ./cmd/nalora-bench run scenarios/peak-small.toml --set load.rate=100000 --output output/shards
```

All processes share 32 Zen 3 cores, unpinned, with 3 gateways per shard, region delays, and a third of the transfers crossing shards.

| Shards × validators | Transfers/s | Same shard p99, ms | Cross shard p99, ms |
| --- | --- | --- | --- |
| 4 × 7 | 100,000 | 158, 154, 149 | 462, 452, 454 |
| 16 × 4 | 80,000 | 550, 628, 616 | 893, 940, 925 |
| 16 × 25, with 320,000 accounts | 5,000 | 1,086, 892, 823 | 1,855, 1,481, 1,532 |

400 validators leave each one 0.07 of a core, most of which goes to the fixed costs of blocks and slices. On Zen 5, with 3,000,000 accounts,
they settle 4,000/s with a p99 of 431 ms and 809 ms (`peak-full.toml` with 3 gateways per shard, one run of 20 s).

Crossing shards costs about a quarter of the capacity. Two shards of 7 pinned validators without delays were offered 160,000/s:

| Cross-shard share | Settled per second |
| --- | --- |
| None | 155,052, 152,817, 137,992 |
| 90% | 105,165, 114,152, 108,382 |

## Roofline

A validator's time per transfer on Zen 5 at 100,000/s, from one profile of all 25 cores:

| Part | µs |
| --- | --- |
| Execution, receipts and the Merkle tree | 2.4 |
| Signatures of transfers | 2.3 |
| Decoding and hashing batches | 0.4 |
| TLS and sockets | 0.4 |
| Log writes and fsync | 0.3 |
| Certificates, garbage collection and scheduling | 0.4 |
| Other | 0.5 |
| **Total** | **6.7** |

At that cost one core allows 150,000 transfers/s, and the shard sustains 80% of it within the latency limit. The validators' cores are the
limit: at 120,000/s the busiest uses 0.85 to 0.90 of its own. The multiplier's throughput alone would allow 0.8 µs per signature in batches of
2,048; the code takes 1.5 µs there, and more in the smaller batches that arrive below saturation.

On Zen 3 a core allows 67,000/s at 15 µs, and the shard sustains 96% of that. Signatures take about half of the time, at 7 µs in batches of 2,048.
