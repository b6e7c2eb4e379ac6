# LIV-16: waits that were seen once

**Found by** the [promise checks](../promise-check.md). Their recorders and scenarios are not in this repository, so each repeat is a similar scenario of `nalora-bench`, run once at c1dbce5f on six cores.

| Seen | Repeat | Result |
| --- | --- | --- |
| 8.2 s in an undisturbed shard, after another's stall | Three shards of four validators, epochs of 5 s, 1,100 transfers/s of which 100 from phones, and a stall of 42 s | Not reproduced. The longest wait between the other two shards was 1.5 s. |
| The same | Two shards, with 7,000 waiting phones and a load that fell 6 s behind | Reproduced: 11 s and more in the undisturbed shard, while no gap between its certificates exceeded 1.1 s. The traces of [LIV-6](liv-6-combined-faults.md#the-tail) show responses that wait for CPU time. The original recorder was 4.3 s late itself, so this is the likely cause. |
| 3.26 s for two credits in a turnover, at 86% busy cores | Three shards of seven validators, 80% across shards, six replacements, a pause and an isolated shard | Not reproduced. Outside the isolation, debit and credit together took at most 0.8 s at 4,000 transfers/s, and 2.1 s at 30,000. |
| Starved runs that failed `EXACTLY-ONCE` | The run with 7,000 phones, and one with 25,000, each also at df4fcc2a | `EXACTLY-ONCE` held in all four, with every final balance. The check of 48128eb gave a credit that its client had not verified the same verdict as a lost one. [It now tells them apart](chk-3-benchmark-checks.md). The old records are lost, so a loss in them is not excluded. |
| 9.4 s with a quorum and two gateways, at load averages of 86 to 151 | None | **Unexplained.** The delays of [LIV-12](liv-12-faulty-gateway-delays.md) would suffice, but nothing shows that they were the cause. |

The p99 with the archive has [its own file](liv-16-archive-latency.md).
