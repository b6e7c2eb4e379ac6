# The recovery drill

This is a model-run check. A model that had written none of the recovery code acted as the operator, and followed [the guide](../docs/operate/recovery.md) through each disaster.

## Method

Each disaster had its own network, made by the [genesis ceremony](../docs/operate/genesis.md): 2 shards of 4 validators and 2 gateways. Each validator had its own one-core virtual machine.
Shard 0's gateways shared a ninth, and shard 1's gateways shared a tenth with two proxies. A power loss killed all programs of a machine without closing their connections, and dropped its unsynced writes.

Twelve workers paid with keys, about 50 to 70 payments a second in all, within each shard and in both directions between them. Each repeated its request until the result was final, and logged every new answer.
A check then fetched the verified statements of both payers and both payees into empty state directories. It required every `settled` or `debited` payment exactly once on both sides.
At the end, `nalora audit` read every node's data, in 6 pairs per network. `nalora status` was logged about every 2 s, and the `/status` of shard 0's nodes twice a second.

The first two runs were on 90 and on 150 machines. The first used a build from before e6184d6, and the second 7f07aea. [The third](#the-third-run) used 7cbb405.

## Results of the second run

The disaster hit shard 0 under load. Afterwards all machines of that shard lost power twice more.

| Disaster | What the operator saw and did | Payments checked |
| --- | --- | --- |
| A flipped bit in a different block on each validator, twice | Nothing. The first was repaired in 4.2 to 4.7 s, and no payment waited for it. | 11,365 |
| Power loss, all validators from copies 2 to 3 s old, no `--restored`, empty gateways | `blocks_missing` at height 607. Restarted with the flag, returned one validator's disk: height 643, `vote_logs_lost`. Ceremony. | 10,729 |
| The same, but a gateway's disk returned first | Height 642 and still `blocks_missing`, also with the second gateway's. With a validator's disk 649. Ceremony. | 8,617 |
| Power loss, and all validators lose `data/` | Started them. Payments paused for 2.7 s, including the start. | 11,938 |
| Power loss, then `--restored` on 3 of 4 intact disks | `vote_logs_lost`. Ceremony. | 10,807 |
| 3 of 4 system clocks a day ahead for 5 s | `block_time_ahead`. Payments never paused for 2 s. Epoch 0 closed early. | 12,370 |
| A second process with a validator's keys, on another machine | `duplicate_process`. Killed the first process, and the second took over. | 12,372 |
| Power loss, and all vote logs gone: 4 networks, 3 times each | `vote_logs_lost`. Ceremony. One of the 12 needed a second order, because three validators stored a newer block than the one that wrote it. | 56,849 |
| Power loss of the whole shard | Started it. Payments paused for 2.9 to 4.0 s, including the start. | 11,630 |

Of these 146,677 payments none was lost and none was paid twice. All 72 audits passed, and no proxy held evidence of a fork. A validator was `recovered` 0.5 to 1.4 s after its start with a sufficient order.
The first run had the same result for its 9 networks, after the correction of its unsynced copies below. There the second bit was still damaged when the power failed, and was repaired within 12 s of the start.

## What failed in the first two runs

| Finding | Fix |
| --- | --- |
| **The ceremony reverted a certified block**, with every node present and every `data/` intact. On loopback, all nodes of a shard were killed and the vote logs deleted. The shard continued after height 322, and a proxy had verified the old 323. This happened in 1 of 4 such trials. With real power loss, a build from before the fix stayed at `blocks_missing` in 3 of 4 trials. | e6184d6, see [voted blocks](voted-blocks.md). 12 of 12 trials with power loss then kept every block. |
| After a plain power loss, one validator reported `vote_logs_lost` for about 1 s. | The condition must hold for 1 s. It was not seen in the second run. |
| The first next step was "Start those that are down" when none was down, and `vote_logs_lost` recommended a ceremony that `blocks_missing` forbids. | The specific condition comes first. Since the second run, `quorum_lost` names it too. |
| With two processes, `nalora status` alternated between no condition and a member that does not vote. A gateway is linked to one of them at a time. | The member counts by its signatures, and the condition stays for 10 s. |
| The guide said to go on after a rollback without `--restored`. A validator that had not signed the witnessed certificate still counted its old log as complete, so the shard resumed without a ceremony on one current log of four. | The guide says to restart with the flag. The second run then needed the ceremony. |
| The guide said to bring back "a gateway or a validator's disk". Both gateways had lost the last block with the power. | It says to continue until the condition ends, validators first. |
| Restored copies were not synced. Two minutes later a power loss left the keys empty on 3 of 4 validators, and the shard stalled until they were restored again. | The guide says to run `sync`. |

The check of the statements did not find the reverted block: its only receipt was a credit, which the new block repeated. The sign was two payments that stayed `debited` although the audit showed nothing in flight.
We first suspected the client's retries. The proxy had halted on two headers of one height. Since then the check also looks for fork evidence in the clients' state.

## Changed tests

| Tests | Verdict |
| --- | --- |
| The repair tests of the chain and the archive | They cover more faults, but ran the scrubber first or deleted whole files. Nothing checked that an ordinary read refuses a flipped bit. Restored for the chain's logs and tables, receipts and payment keys. |
| The counts of checkpoints and segments, `TestOnlyAcknowledgedEntriesAreDropped` | As strict. The counts are exact, and differ by the fallback checkpoint and the segment of anchors. |
| The simulator's backfill check | Weaker than needed: any missing record excused the backfill. Now only an unreadable block does. Seeds 1 to 1,000 pass. |
| The certificate test | It started the reload itself. A new test covers a running gateway. |
| The admin lifecycle test | It no longer checked a condition's message, or that `/status` is the role's. Restored. |
| Online stake, and the two tests of gateways during a stall | As strict. The added waits precede the fault. |

## The third run

This run followed one leader per term and the hard links from `signer/blocks/` into `data/`. Its operator was again a model that had written none of the code.

Five networks of the shape above, A to E, shared 12 machines. Each one-core validator machine ran one validator of every network. Each shard's gateways had a machine, the proxies another, and the duplicate process the last.
`nalora genesis` generated the nodes' keys. Each network had six workers, and two of three payments crossed shards.
There were three power losses. The first hit shard 0's validators and gateways, whose processes were stopped at one instant before it. The other two hit every machine at once, including shard 1 and the proxies.

| When | Network | Disaster | What the operator saw and did |
| --- | --- | --- | --- |
| Before any power loss | A | A flipped bit in a different block on each validator, in a file with two links | Nothing. All four had repaired it after about 10 s. |
| | D | A rolling restart under new host names and paths, each after `--can-pause` | Each validator was `recovered` after about 1 s. |
| | E | A second process with a validator's keys, on another machine | `duplicate_process` in `nalora status`. Killed the first, and the second was `recovered` 1.5 s later. Then stopped the second, and started the first with `--restored`. |
| First power loss | A | None besides | Started the nodes: `recovered` after 2.5 s. |
| | B | All validators from copies 2 s old, no `--restored`, empty gateways | `blocks_missing` at height 553, also with the flag. With one validator's disk 598 and `vote_logs_lost`. Ceremony. |
| | C | All validators lose `data/` | Started them: `recovered` after 1.9 s. |
| | D | `--restored` on 3 of 4 intact disks | `vote_logs_lost`. Ceremony. |
| | E | All vote logs gone | `vote_logs_lost`. Ceremony. |
| Afterwards | All | 3 of 4 system clocks a day ahead for 5 s | `block_time_ahead`, and epoch 0 closed early. The block time stayed ahead for the rest of the run. |
| Second power loss | A | A flipped bit in a different old block on each validator | Nothing. It was repaired 12 to 20 s after the start. |
| | B, C | None besides, and all validators lose `data/` | Started them. |
| | D | `--restored` on 3 of 4, and an order with 1 of the 2 required approvals | All four held that order for 8 s, and the height did not change. `restart_pending` named the missing approval. Ceremony. |
| | E | All vote logs gone, and only 2 of 4 validators start with the order | The height did not change for 8 s. The shard resumed with the third validator. |
| Third power loss | A | As B in the first, but shard 1 had lost power too | `blocks_missing` at height 3,417. With one validator's disk 3,463. Ceremony. |
| | B | The same with the gateways' own disks | They supplied blocks up to 3,299, and `blocks_missing` remained. With one validator's disk 3,302. Ceremony. |
| | C | Every `data/` from a copy 3 s old, with the current `signer/` | Started them: `recovered` after 2.5 s. |
| | D | A flipped bit in a different one of the newest blocks on each validator, in a file with two links | Started them. Three reported a repair. The fourth, whose bit was 391 bytes before the end of its log, reported none and passed the audit. |
| | E | None besides | Started them. |

The statements held each of the 48,480 payments exactly once on both sides, and no other debit or credit. Of those payments 32,311 crossed shards. All 60 audits passed, one for each node, and no node or proxy held evidence of a fork.
Each of the 7 ceremonies needed one order. Payments never paused for 1.2 s during the first three disasters or the wrong clocks.
After the later power losses a validator needed up to 6.6 s to be `recovered`, while five of them started on one core.

| Finding | Fix |
| --- | --- |
| `Pay` returned an error at once if no gateway was reachable before it had read the fee, the key count or the payment keys, although a signed payment waits. Restarted proxies answered 12 requests with `unavailable` for that reason. It had also failed 1 of 40 ceremony trials. | A payment repeats those reads until its context ends, if a gateway sent no response. Making every read wait was rejected: a balance or `nalora status` should report a wrong URL at once. |
| The next step of `block_time_ahead` said "The shard keeps certifying", also beside `vote_logs_lost`. | It now says that the block time does not stop the shard. |

## Not covered

Committees had 4 members with equal stakes, chains had under 5,000 blocks, and no network delay was injected. Only the clock trials crossed an epoch boundary, and the rolling restart kept its addresses. The guide's procedure for a fork and `--stalled-shard` were not tried.
A script ran the guide's commands, without systemd. `nalora status` says `certifying` for the first 4 to 5 s of a stall or after a gateway's start, beside a voting stake of 0%.

## A lost region, from the guide

A model that had not written that section followed it with the commands of 161ad100, on an idle devnet of two shards and without systemd. It killed the six nodes of one site and kept only their keys. Five were restored to height 64 from the archive,
and reached 103 from the off-site gateway. One order named the sixth as lost. After a rolling restart without the order, both shards certified and the audit passed. No step was missing.
