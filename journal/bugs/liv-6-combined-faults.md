# LIV-6: `combined-committees.toml` had never passed with phones

**Found by** the project's [combined runs](../combined-run-gaps.md).

**How it showed.** With six load processes, the last phone waited 215 s, the load fell 34 s behind, and `ISOLATION` failed.

**Cause.** The stall outlasts its epoch, so the phones met the collapse of [LIV-1](liv-1-phones-after-a-stall.md), which took the machine's CPU time from everything else.

**Fix.** That of LIV-1. A first run with it also found that 320 phones signed a fee limit of 0 and were refused, after an unreleased fix: their read of the fee had outlasted the stall, and their stored fee
did not count although it was of the overdue epoch. `scripts/run-with-load-processes` now generates the history, so the scenario runs unchanged.

Three runs of f144ee96 had a machine of 32 cores to themselves. Each settled all 609,359 transfers, and held every promise but `LIVENESS`. **So the scenario still does not pass.**

| Longest gap, ms | The load's longest lag, ms | Waits beyond the check's 16.2 s | Time that the cores waited for their host, s |
| --- | --- | --- | --- |
| 1,688 | 360 | 3 | 49 |
| 2,170 | 507 | 2,332 | 121 |
| 1,024 | 147 | 1 | 28 |

**The arithmetic.** About 15,000 phones wait. In a traced run, the 20 s after the stall had 52,000 handshakes, and phones and gateways used 240 s of CPU time, about 130 s above their usual rate. The machine is half busy
without a backlog, so its 16 spare cores need 8 s, after 2 s for the restart of the validators. It was 72 to 89% busy during the drain, and back at 48% afterwards. A result within 5 s of the quorum's return is beyond it.
The check allows 12 s more there, because two gateways have just restarted.

**What remains.** That arithmetic explains about 10 s. The last few waits, of over 16 s, were not traced, and may come from a phone's backoff. The gaps of 3.3 to 6.9 s with 400 validators on separate machines were not run again.

**Tests.** Those of LIV-1, and `TestStoredFeeOfAnOverdueEpochIsTheLimitIfItsReadOutlastsTheStall`. `TestLongKnownIssueCombinedFaults` runs the scenario.
