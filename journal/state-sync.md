# State sync

## Problem

Gateways need each block within milliseconds and must survive their source's death; a validator with an empty disk must vote within 30 s; and a validator that
the quorum needs must catch up within the 3 s liveness bound. No source is trusted.

## Choices

**Polls instead of heartbeats.** A heartbeat shows that a source is alive, not that it has the newest block. Polling *other* sources catches dead, partitioned and
withholding sources with one rule. On a virtual clock with a block every 50 ms and four sources, the follower lags by at most 400 ms. The first version reached 750 ms with a
source that answered polls but withheld blocks (fixed by repeating the request elsewhere), and 500 ms when a poll went to the faulty source itself.

**Snapshots on demand, not the checkpoint file.** A checkpoint can be 128 MiB of blocks old, and a validator would verify all their signatures. A snapshot taken on request
is current. The price is that sources have different heights, so a failover starts again; at 19 MB that is under a second. Fetching chunks from several sources was not built.
With ten times the accounts it would be worth it.

**Header hashes before blocks.** The snapshot carries only the history frontier: all header hashes of 18 months would be 1.5 GB even at one block a second. They are
backfilled first, because wallets need them and because they let each backfilled block be checked against the real chain.

**Receipts by re-execution.** Validators store no receipts, so a gateway cannot download them from its usual sources. It replays on a second state. Gateways prefer block
sync up to 512 MiB for that reason.

## Measured

`scenarios/empty-disk.toml` at 20,000 transfers/s: 187,500 accounts, 7 validators, disks wiped after 30 s, unpinned on a shared machine, one run.

| Node | Path | Result |
| --- | --- | --- |
| Validator | Snapshot in 0.87 s | First vote 1.4 s after its start; 118 MB backfilled in a further 7.7 s |
| Gateway | Block sync of over 600,000 transfers | Caught up after 5.2 s |

## What failed

All five were liveness bugs. The second was found by reading, the others by the simulator.

1. **A snapshot loop.** A node installed a cached snapshot, was again too far behind, and was offered the same one for ever. The request now carries the lowest useful
   height, and each snapshot doubles the lag that block sync accepts.
2. **Timeouts that doubled.** Meant for slow links, they reached 16 s during a partition and would have outlasted it. They are now fixed, and late answers are used.
3. **One long timeout per snapshot part.** A lost message cost 4 s. Requests are now repeated and acknowledged.
4. **A 5 s penalty for any failure.** After packet loss, two empty validators avoided the only peers with data and asked each other. Silence now costs 500 ms.
5. **Wasted round trips before a snapshot.** With 100 ms of delay, a needed validator with an empty disk missed the bound. A refusal that arrived after its request
   was hedged did not count, and even an empty node waited for a second one.

## Old blocks after a turnover

The simulator showed that after a disjoint turnover the whole new committee can have joined by snapshot. Backfill therefore asked the previous committee too, but a
leaver reported that it may stop as soon as its successors had finalized a block, and validators never asked gateways. Following the status command could lose history.

| Option | Verdict |
| --- | --- |
| A candidate announces `ready` only with a complete history | At 20 MB/s a year of blocks takes a week, and nobody could ever join a shard that has lost one block. |
| Validators dial gateways and leavers | They have no address for either. |
| **Inventories and offers** | The node that has the blocks opens the connection. One mechanism serves gateways and leavers, and tells a leaver when two members store its blocks. |

Two members, not a third of the stake: most members may have a retention.

A leaver that was down for more than an epoch used to report for ever that it may not stop, because no peer served it a recent block. It now takes its exit from the
public directory.

## Later findings

- A gateway that followed another took that one's height for the tip while the other was itself catching up, and served a state 4 s old. Messages now carry a lagging flag.
- A member that was far behind waited 750 ms for each dead source that it guessed, and polled only once a second. It now polls every 200 ms until a source answers, and moves
  there. On the virtual clock, with two dead sources first, it reaches the tip within 600 ms.
- When all validators of a shard lost their data, they never asked the gateways, which held the chain. A stuck node now asks a polling peer that is ahead for an offer.
  That cannot bring back a block that was notarized but that no gateway received.

## A header that was never verified

Found while rewriting the order of snapshot parts, after every other check had passed. The receiver verified the header's certificate when its walk
through the epoch changes reached the header's epoch. For a header that closed epoch 2^64-1, the following epoch wrapped to 0, so no change seemed to
be missing, and the walk never started. One Byzantine source could make a lagging node install any state. A test confirmed it on `54f8fe8`.

Bit flips and the fuzzer could not find it: the header and the manifest must be altered consistently. The manifest is now refused unless a flag says
that the certificate was verified. `node-review.md` and `client-review.md` have the search for others of this kind.

## Round trips

Each kind of part, each outbox and each epoch of backfill was a round trip. On 100 ms links a state of five accounts took 1.0 to 1.2 s.

| Option | Verdict |
| --- | --- |
| A window of outstanding requests | The receiver knows the next part only after the header and the manifest, so three round trips remain, and answers need reordering. |
| Answers that grow to 8 MiB | On paper, TCP's slow start takes as many round trips as this saves. Not built. |
| **The source appends the following parts up to 1 MiB** | One round trip for a small state; for 16 shards it saves about 18 (computed). Both sides share one function for the order. |

The minimum size also stops a source from prolonging a download with chunks of one account.

Backfill now uses the run lists of block sync. With 68 short epochs it had taken 3.7 s, longer than the time between two turnovers, so joiners queued behind each
other. Offers were imprecise too: any peer that was one block ahead, or had any block of the gap, made one. A failing node now asks all sources, and only one with
the next block offers. In 3,000 seeds on 100 ms links, runs that needed over 6 s to converge fell from 58 to 15.

## Not needed

Storing a closing certificate that grows with late signatures was planned. The closing leader waits for late votes before it publishes instead, so the certificate is immutable.
