# Review of what a node accepts from its peers

## Problem

The unverified snapshot header (`state-sync.md`) needed a well-formed, self-consistent message with a boundary value. The simulator's Byzantine behaviours
and the fuzzers produce none. So a separate, model-written review read every path on which a node accepts data, and asked which check makes it trusted.
It covered `protocol` and `internal/{chain,statesync,consensus,replica,relay,ledger,mempool,directory}`.

## Findings

None loses money or forges state. Each has a test.

| Effect | Cause | Change |
| --- | --- | --- |
| Honest leaders proposed invalid blocks, given a backlog of about 25,000 entries | One member offered a valid slice of 32,768 entries, which a selection took on top of others | Slices above 16,384 entries are ignored |
| A channel stalled for good | An empty slice, never verified, counted as a delivery, so one source member kept every carrier that it had won | A carrier moves on with each duty, and at least every 40 s |
| 134 MB retained per source shard | Unverified early offers aliased their whole message | They are copied, and limited to 2 MiB |
| A node marked its data as damaged, or gave up unexpired blocks | A retired quorum certified a false height in a backfill run | The height is bounded, and the hash is checked before skipping |
| A healthy member's block sync was blocked | One peer's refusals can force a slow snapshot | A snapshot that the chain has overtaken is abandoned |

## Not changed

- Requiring refusals from two different sources would stop the forced snapshot. But after disk losses only one source may have data, and the node would never sync.
- A deadline for a whole snapshot was proposed against tiny chunks. The minimum size of an answer does the same.

These doubts were left open then. All four were later confirmed and fixed; see `sync-sources.md` and `peer-admission.md`.

- A backfill source that sends one block every 5 s is never replaced.
- A Byzantine peer may monopolize the hint for catching up, the claim slot or directory referrals.
- One peer can keep both served snapshots of a source in use for an hour.
- Two Byzantine members can tell a retired validator that they store its blocks. Operators are told to keep `data/` unless a gateway of theirs has those blocks.
