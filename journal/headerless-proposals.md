# Proposals without headers, and batches sent ahead

## Problem

The starting design has the leader execute a block, put the roots in a header, and broadcast header and
transactions. Followers then verify the signatures and execute. On one core per validator these steps run
one after the other, and 24 validators idle during the first two.

Estimate for a block of 2,000 transfers, from the measured building blocks (vectorized verification
4.6 us, execution about 4 us, 187 B per transfer, a 250 KB broadcast to 24 machines 17.5 ms):

| Step | Starting design | Chosen |
| --- | --- | --- |
| Leader verifies | 9 ms, partly ahead of its turn | Everybody, on arrival, between blocks |
| Leader executes | 8 ms | Together with the followers |
| Broadcast | 26 ms for 374 KB | 6 ms for under 2 KB |
| Followers verify | 9 ms | Already done |
| Followers execute | 8 ms | 8 ms |
| Share of a follower's time spent on transfers | 17 of about 60 ms | All of it at saturation |

These figures are estimates that were made before any code ran. `dissemination.md` has the measurement.

## Decision

- Gateways send each batch to all members. A proposal names batches by ID.
- A proposal has no header. The leader broadcasts it before executing, and each validator votes for the
  header hash that it computed. Determinism makes the hashes equal; if it ever failed, no quorum would form.
- A proposal is not signed. The TLS link authenticates the leader, and the evidence of equivocation is the
  pair of notarize votes, as before.

## Consequence: execution must be total

The starting design makes a block invalid if it holds a used nonce, an expired transfer or a bad signature.
A leader that has not executed cannot know that, and with named batches it could not remove one
transaction from a batch anyway: a client's retry through a second gateway would poison both batches. So
execution skips what cannot take effect, and the block's body holds only what did. The old rule still
holds for stored blocks: replaying one must skip nothing. A skipped transaction costs validators one
signature check and pays no fee, so validators accept batches only from configured gateways, each with a quota.

## Options not taken

- Skipped transactions kept in the body: the body hash would then be a function of the batch IDs alone, but
  a gateway could fill every disk with unpaid bytes.
- Votes sent to the next leader, which saves one hop per view: a dead leader would then also void the view
  before its own.
- A leader that keeps its turn for several views: skipping a dead one would need either one nullification
  per view or a new rule under the restart fence, which the recovery model does not cover.
