# Health from reported votes, and one list of conditions

## Problem

Three mechanisms answered "who is online", and none looked at votes. A validator counted heartbeats and a self-declared "active" flag. A gateway counted
open links. Readiness was a latch. Scripts against version 1 showed the results:

| Fault | Version 1 |
| --- | --- |
| A member is paused | Its link stays open, so the gateway counts it. |
| A member's clock is 60 s slow, or its release is outdated | It counts as voting and is ready. `--can-pause` permits stopping a second member, which stalls the shard. |
| A member lacks its key | `--can-pause` refuses its restart: its stake was subtracted from a sum that did not hold it. |
| A gateway is cut off; a member is empty or ejected | `/readyz` is 200. |

## What counts as evidence

The first three options were rejected by reading the protocol, and were not built.

| Option | Why not |
| --- | --- |
| Signers of certificates | A certificate holds the first quorum, so up to a third of healthy stake is in none. The first guess was that presence at least proves voting. It does not: a member signs a *finalize* vote for any notarized view without executing the block, so one with a slow clock or an old release can be in every certificate. |
| Votes that each validator receives | Votes go only to the leader, and most members never lead. Gateways receive none. Broadcasting votes costs n² messages per block. |
| More flags in the consensus heartbeat | A flag covers only the causes that somebody thought of, and gateways get no heartbeats. |
| **A report with the member's newest notarize vote** | Chosen. That vote needs the block's execution, so it fails for any cause, known or not. |

A member sends its report once a second, and at once when it starts or stops being able to vote. The observer compares the vote with the blocks that the shard finalized in the
last 5 s. Reports are not signed: the link authenticates them, and a Byzantine member can vote once and stop whatever it signs. Certificates still give the shard's progress,
and stand in for a member that does not report to a gateway.

The monitor runs beside the replica, not in it. It cannot affect agreement, and the simulator's message schedules did not change. The price is that the simulator does not
run it; its tests script a shard of their own.

## Decisions that needed a second thought

- **Progress is (epoch, view), not block time.** A shard whose block time ran ahead looked current for a day. Only the lag uses block times, as the difference of two of them,
  and only from 3 blocks on: the first block after a stall would otherwise put every gateway a stall's length behind.
- **A stall offers nothing to vote for**, so all votes expire. During a stall the members' conditions decide instead. The stall timeout (4 s) is below the vote window (5 s) for that reason.
- **Cut off or stalled?** A gateway that hears any member stays ready. Requiring a third of the stake would prove the stall, but would remove all gateways when three of four members
  are down. What remains: with *every* validator down all gateways are unready, and a gateway partitioned together with one member stays ready and reports a stall.
- **Any window is too long for `--can-pause`.** A member that was paused a second ago still has recent votes. The command therefore waits for votes on a block after its own start.
- **The clock is judged only by a quorum.** The first version took the median of whoever reported. With one report, a member with a fast clock could make a correct one report an error.
- **Status was stale after a start.** With reports only once a second, a new gateway showed no online stake while its shard certified, and an existing test caught it. Hence the early report.
- **Members are listed only on request**, because wallets call `GetStatus` for its header.

## Measurements

One shared machine under a load average of 12 to 27, a devnet on 8 cores, version 1 and this one alternately. Four validators and an idle shard, three runs each:

| | Version 1 | Now |
| --- | --- | --- |
| `--can-pause` right after SIGSTOP of another member | Permits, 3 of 3 | Refuses, 3 of 3 |
| Time until the gateway's online stake drops | Not within 12 s | 3.5, 3.9, 3.9 s |
| Duration of `--can-pause` in a healthy shard | 0.02 s | 2.0 to 2.1 s |

25 validators, one run each, sampled about ten times a second:

| | Idle, 15 s | 14,700 transfers/s, 7 s |
| --- | --- | --- |
| Samples in which a healthy member was not counted, or not ready | 0 of 142 | 0 of 56 |
| Reports that one member sends | 25/s, 2.1 kB/s | 22/s, 1.9 kB/s |
| Its time handling reports | 0.28 ms/s | 0.24 ms/s |

That member's idle process used 2.7% of a core, against 1.9% in version 1. The difference includes every other change since then, and was not split. A saturated shard was not measured:
a member that always trails the quorum there will count as not voting.

## Conditions

Readiness, the log, the metrics, the alerts and both status commands had separate lists of what can be wrong. Now a condition is defined once, with a severity and a next step, and all
of those follow from the severity. Only the code travels between nodes. That bounds the report, and keeps paths and error texts out of the public API.

## Seeds and followers

Validators dialing their followers already rescued a gateway whose seeds were gone, but not a validator, and not after the validators had restarted. Nodes now save current addresses in the
signer directory, which survives the loss of `data/`. They save only while ready, because an empty node knows only the genesis's addresses. The configuration file is polled instead of
reloaded on SIGHUP, so that an edit cannot be left unapplied; a change must survive two polls, because a half-written file can be valid and lack `followers`.

## Ejection and removal

An ejected validator kept its key because the boundary that forfeits the bond also deletes the record, and erasure needed the record. A flag in memory would be lost at a restart. The
registry's terms already tell: a member of a retained term without a record was ejected, since every other former member keeps its record while its bond is locked.

A removal named a node key, which the validator could change before the resolution executed. Naming the validator's ID would be exact, but the union proposes offline from identity files, which
have no ID. So a record keeps its last 64 node keys. Version 1 blocks record none, and never follow a version 2 block, so the old rule needs no second lookup path. With epochs under 2.6 h,
a validator can still outlast a resolution that is held for its full default validity of 7 days.
