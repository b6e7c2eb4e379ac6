# LIV-16: A p99 of 11.8 s with the archive

**Found by** one run of `scenarios/disk-budget.toml` at 7bff5bb, during which the machine's load average rose to 92. A run on an idle machine had a p99 of 115 ms, so the cause was unknown.

**Repeated** at 51e18c76 on three cores for all processes, at 8,000 transfers a second, which is a fifth of the scenario's rate. The starved runs had 24 busy loops on those cores for the last 40 of 60 s.

| Run | p99 | Largest gateway | `LIVENESS` |
| --- | --- | --- | --- |
| 128 MiB, not starved, 120 s | 164 ms | 115 MiB | Held |
| Starved, without an archive | 618 ms | | Held |
| Starved, with an archive and 4 GiB | 2.6 s | | Held |
| Starved, with an archive and 128 MiB, twice | 5.9 and 5.2 s | 129 and 127 MiB | Violated |

**Cause.** It needs a lack of CPU time. The archive adds about 45% to a gateway's CPU time per transfer, and a starved archiver deletes late. The gateway then reaches its reserve, at 107 MiB here, and refuses transfers,
as is documented. The original run's gateways were above that threshold too. No log showed it, because a warning is logged only after 5 s. The refusals themselves were not counted.

**Result.** Without starvation it did not repeat, and the refusal is what keeps the budget, so it is unchanged. The runs found [that a checkpoint could exceed the budget](checkpoint-exceeds-the-reserve.md).
With that fix, the p99 was 239 ms without starvation, and 5.9 and 4.8 s with it. The full rate was not run again.
