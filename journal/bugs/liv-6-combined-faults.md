# LIV-6: `combined-committees.toml` had never passed with phones

**Found by** the project's [combined runs](../combined-run-gaps.md).

**How it showed.** With six load processes, the last phone waited 215 s, the load fell 34 s behind, and `ISOLATION` failed.

**Cause.** The stall outlasts its epoch, so the phones met the collapse of [LIV-1](liv-1-phones-after-a-stall.md), which took the machine's CPU time from everything else.

**Fix.** That of LIV-1. A first run with it also found that 320 phones signed a fee limit of 0 and were refused, after an unreleased fix: their read of the fee had outlasted the stall, and their stored fee
did not count although it was of the overdue epoch. `scripts/run-with-load-processes` now generates the history, so the scenario runs unchanged.

A run of f144ee96 on a quiet machine of 32 cores settled all 609,359 transfers. Its longest gap was 1,688 ms, and the load was at most 360 ms late. Every promise but `LIVENESS` held, and 3 of its 1.4 million waits were late.

**The arithmetic.** About 15,000 phones wait. In a traced run, the 20 s after the stall had 52,000 handshakes, and phones and gateways used 240 s of CPU time, about 130 s above their usual rate. The machine is half busy
without a backlog, so its 16 spare cores need 8 s, after 2 s for the restart of the validators. It was 72 to 89% busy during the drain, and back at 48% afterwards. A result within 5 s of the quorum's return is beyond it.
The check allows 12 s more there, because two gateways have just restarted.

**What remains.** The gaps of 3.3 to 6.9 s with 400 validators on separate machines were not run again.

**Tests.** Those of LIV-1, and `TestStoredFeeOfAnOverdueEpochIsTheLimitIfItsReadOutlastsTheStall`. `TestLongKnownIssueCombinedFaults` runs the scenario.
