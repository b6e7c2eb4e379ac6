# Dissemination: batches ahead of proposals, or full blocks

## Problem

Every validator verifies every signature, which is the largest cost per transfer. If transactions arrive inside the
proposal, validators can verify only after the leader has sent it, and wait during the rest of the view.

## The two designs

- **Batches ahead** (main). Gateways send each batch to all 25 members, who verify it on arrival. A proposal names batch IDs.
- **Full blocks** (commit `1a6e2b0`, reverted by the next one). Gateways send batches only to the 9 leaders, who verify
  them on arrival, and a proposal carries its batches. The other 16 members verify after the proposal. Sending each batch
  to a single leader would save more gateway traffic, but a batch would wait up to 9 views; it was not built.

## Results

`shard-capacity.toml`, 25 validators pinned to one core each, alternating runs of 10 s unless stated. The network is
loopback, which favours full blocks: the leader's 24 copies of each block cost no link time.

| Processor | Offered rate | Design | Settled per second | p50, ms | p99, ms |
| --- | --- | --- | --- | --- | --- |
| Zen 5 | 100,000 | Batches ahead (20 s) | 94,159 / 98,671 / 98,056 | 452 / 179 / 150 | 2,083 / 496 / 479 |
| Zen 5 | 100,000 | Full blocks | 82,751 / 80,009 / 83,992 | 724 / 826 / 685 | 6,632 / 7,045 / 5,182 |
| Zen 3, no AVX-512 | 22,000 | Batches ahead | 21,064 / 21,246 / 21,845 | 123 / 383 / 110 | 479 / 853 / 190 |
| Zen 3, no AVX-512 | 22,000 | Full blocks | 21,505 / 21,670 / 17,831 | 374 / 271 / 375 | 580 / 587 / 3,395 |
| Zen 3, no AVX-512 | 1,560 | Batches ahead | 1,546 / 1,544 / 1,546 | 45 / 65 / 63 | 90 / 101 / 256 |
| Zen 3, no AVX-512 | 1,560 | Full blocks | 1,544 / 1,544 / 1,543 | 50 / 60 / 52 | 76 / 88 / 91 |

The Zen 3 machine's host withheld 8% to 17% of its CPU time during these runs, so its rows show only large differences.

With full blocks the shard saturated at about 82,000/s while the busiest validator used 0.74 to 0.78 of its core: the
rest is waiting. With batches ahead it settled 107,000 to 115,000/s when offered 120,000, at 0.93 to 1.01 of a core.
The CPU time per transfer is the same, 8 us. At low load the designs are equal within the noise.

## Choice and its cost

Batches ahead: a third more capacity. Gateways pay for it, since they send 25 copies instead of 9: 1.25 to 1.3 cores
each at 98,000/s, against 1.05 at 82,000/s. It also needs a fetch path for a batch that a member missed. Neither design
was measured between separate machines.
