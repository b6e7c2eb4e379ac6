# Review of the restore, the off-site gateway and the catch-up

## Findings

| Finding | Evidence | Result |
| --- | --- | --- |
| `nalora restore --checkpoint` accepted a forged state. A retired committee certifies a snapshot whose header names the checkpoint as its parent, and the hashes below a snapshot are only read backwards. | `TestCheckpointExcludesALaterSnapshotOfARetiredCommittee` | The restored chain must also have the checkpoint's stake document, and a tip of that epoch or a later one. Skipping snapshots above the checkpoint would not cover a repeated restore, and would need older snapshots. |
| The guide did not update the `seeds` of the off-site gateway. If the validators have only its key, as the guide for adding one says, nothing connects after they move. They report `blocks_missing`, which the guide called final. | Real processes | The guide has the step, and tells the two causes apart. |
| The export of a snapshot counted its chunks on the gateway's event loop, which visits every span. | Read, not measured | The job's result is used. |
| The next step of `recovering` named no gateway. The upgrade guide never said when to take the steps without *before*. | Real processes | Corrected. |

Two limits are now in the guide. One stray object in one store stops a restore, and the error names it. After a ceremony with `--lost-archive` a restore can select the abandoned
branch until the next snapshot. That one is from reading, and before the new branch's first segment the archive holds no evidence of it.

## What held

One network of 2 shards and 14 processes, with epochs of 60 s and the default timeouts, went through these in order, mostly under a light load of wallet commands:

1. The upgrade from fc9d777, and the addition of off-site gateways. A restore from the archive of version 4 fails with its cause.
2. A paused, a lost and an emptied off-site gateway. One `--offsite-gateway-lost` of four did not end the wait, and three did.
3. A lost region with new addresses and one archive copy, and a new gateway list. The audit passed.
4. The rolling upgrade to the test version 6, with two rollbacks and a gateway that was left behind. No payment failed, and the longest up to the last restart took 0.7 s.
5. A second lost region, with the archive ahead of the off-site gateway. It kept all archived blocks. A wallet with a lost block refused the shard.
6. The loss of every `data/`. The audit passed, and the gateways had all receipts after two minutes. A lost gateway that then returned with reverted blocks halted alone.

New tests interrupt a restore at each step with a power loss, and truncate or corrupt each object. The condensed upgrade guide has every step of the changelog, except refusals that name their own fix.

`ReplayRun` skips only the state roots inside a run. The certificate covers them through the parent hashes, a run commits whole or not at all, and the audit still replays block by block.
So a wrong root there needs a faulty quorum. The interleaving test covers runs, failures within them, partial records, recycled pages and authorizations, and passed 150 new seeds, and 10 under the race detector.
The read of absent accounts is paced by the event loop again (e485f612), so its earlier races are gone with it. The budget for large responses was only read. The restart counter was not built.

## Changed checks

| Check | Verdict |
| --- | --- |
| The bound on deferred bytes uses `GetMaxAheadBytes` | As strict: on the one core of that test it is still 16 MiB. |
| The choice between a snapshot and blocks uses 80,000 accounts instead of 40,000 | It follows `replayCostFactor`, and still needs both outcomes. |
| `TestKnownIssueArchiveCannotRestoreAShard` is deleted | `TestArchiveRestoresANode` is stricter. |
| The checkpoint builder copies each record | It follows the new contract of `WriteRecord`, which the real writers keep. |
