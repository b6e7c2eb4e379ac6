# Witnesses of a cold start, and forks

## Problem

A whole shard was restarted from disk snapshots a few seconds old, without `--restored` and with empty gateways. Every log claimed to be complete, the probe ended cold, and the shard
certified a second history. 117 certified debits vanished, although other shards held its newer certificates. Gateways on the old branch only logged at INFO.

## Options

| Question | Option | Verdict |
| --- | --- | --- |
| Whom to ask | Every member of every shard | Rejected: 375 connections per validator at each cold start, including the genesis. |
| | Two members per shard, at an offset that differs between validators | Chosen. A committee of 25 still reaches every member, and probe replies pass on what one was shown. |
| Where another shard finds our certificate | In its state | It is not there: a channel holds only trees and a document hash. |
| | In a new file | Rejected: one more format and one more write. |
| | In memory, and after a start in its last 4,096 blocks | Chosen. An older slice is not found. |
| How long to wait | A new timeout | Not needed. The 1 s for active responders runs at the same time. |
| After a witness has shown a newer certificate | Raise the fence above it, and resume | Rejected. The certificate proves that the logs are old, and a witness lags by a view or two. Resuming would nullify views that may be final, which is also evidence against every signer. |
| | Fetch the blocks, mark the signers' logs as incomplete, and stop | Chosen. It reuses the rule for an old log that a probe reply exposes. The [ceremony](restart-ceremony.md) is the way on. |

## What failed

- **Several epochs rolled back.** We assumed that another shard can always show the closing certificate of our epoch. After its own restart its directory has only the last change, and the
  simulated shard forked with 2 s epochs. A certificate of a later epoch cannot be verified, but the validator's own signature in it can, and that is enough to stop each signer.
- **Stale probe replies.** In 7 of 150 simulated rollbacks a probe still ended cold: replies said "complete" before their senders had seen the certificate. The prober now discounts a signer whose
  reply is from no later view than the certificate. Then 150 of 150 passed.
- **Forks by equal heights only.** A new branch that is idle can stay below the old one's height for a long time. A higher header from a view that is not later is evidence too. A higher header of a
  later view proves no fork, but holds forgotten signatures, so the rule for old logs now applies in every phase.
- **Raising the fence on every witnessed certificate** was dropped on paper: a gateway could have fed a validator the newest certificate for ever, and kept it fenced in a healthy shard.

## Cost

A cold start waits up to 1 s if a gateway or a shard is silent, and that includes a genesis at which they start later. A warm start does not wait. Each node sends one header, and receives one, every 750 ms.

The wait also spreads the validators' recoveries over a probe interval. One gateway test had stopped two members while a third was still fenced, and failed in 2 of 3 runs of the whole package; it now waits for all four.

## Side findings

The changed random draws exposed two older faults in the simulator.

- A validator that lacked more than 32 unfinalized blocks fetched the newest 16 for ever. It now continues below the oldest that it holds.
- Credits behind censoring carriers missed the 3 s bound in 2 of 20 seeds of the censorship test, before any change of ours. A leader waited a grace period before it offered entries that
  were overdue when they arrived. Without that wait, 20 of 20 pass.
