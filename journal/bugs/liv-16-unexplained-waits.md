# LIV-16: waits that were seen once

**Found by** the [promise checks](../promise-check.md). Their recorders and scenarios are not in this repository, so each repeat is a similar scenario of `nalora-bench`, run once at c1dbce5f on six cores.

| Seen | Repeat | Result |
| --- | --- | --- |
| 8.2 s in an undisturbed shard, after another's stall | Three shards of four validators, epochs of 5 s, 1,100 transfers/s of which 100 from phones, and a stall of 42 s | Not reproduced. The longest wait between the other two shards was 1.5 s. |
| The same | Two shards, with 7,000 waiting phones and a load that fell 6 s behind | Reproduced: 11 s and more in the undisturbed shard, while no gap between its certificates exceeded 1.1 s. The traces of [LIV-6](liv-6-combined-faults.md#the-tail) show responses that wait for CPU time. The original recorder was 4.3 s late itself, so this is the likely cause. |
| 3.26 s for two credits in a turnover, at 86% busy cores | Three shards of seven validators, 80% across shards, six replacements, a pause and an isolated shard | Not reproduced. Outside the isolation, debit and credit together took at most 0.8 s at 4,000 transfers/s, and 2.1 s at 30,000. |
| Starved runs that failed `EXACTLY-ONCE` | The run with 7,000 phones, and one with 25,000, each also at df4fcc2a | `EXACTLY-ONCE` held in all four, with every final balance. The check of 48128eb gave a credit that its client had not verified the same verdict as a lost one. [It now tells them apart](chk-3-benchmark-checks.md). The old records are lost, so a loss in them is not excluded. |
| 9.4 s with a quorum and two gateways, at load averages of 86 to 151 | [Below](#a-quorum-and-two-gateways) | Reproduced: 9.3 s while the shard is cut off from the others. The original record is lost, so that cause is likely, and not proved. |

## A quorum and two gateways

The original runs had three gateways per shard, epochs of seconds, and overlapping faults that included cuts between shards. Each row is one run of `nalora-bench` on three cores, with four validators per shard,
epochs of 3 s and 300 transfers/s within the shards. One gateway of shard 0 was paused for 11 s. The figure is the longest wait for a verified result.

| Shards, gateways per shard | Second fault | 48128eb | 3628e0f |
| --- | --- | --- | --- |
| 3, 3 | None | 0.6 s | 0.6 s |
| 3, 3 | Shard 0 lacks its quorum for 3 s, which the figure includes | 3.2 s | 3.2 s |
| 3, 3 | Shard 0 is cut off from the others for the same 11 s | 9.3 s | 9.3 s |
| 3, 4 | The same | Not run | 0.7 s |
| 1, 3, which [the tools now refuse](liv-5-three-operators.md) | None | 11.1 s | 11.1 s |
| 1, 4 | None | 0.6 s | 0.6 s |

**Cause.** The shard kept certifying, with gaps of at most 1.02 s in the third row. But after an epoch change a client needs a source and two witnesses. Two gateways of the shard are left, and those of other shards
have not seen the closing header. The wait lasts until either fault ends.

**Not fixed.** A client with one witness would accept more forks. The tools could require four operators per shard, but they guard against one fault, and this takes two. The guide to the genesis now says so.
`TestKnownIssueIsolatedShardLacksWitnesses` shows it.

The p99 with the archive has [its own file](liv-16-archive-latency.md).
