# Staking rules that the design left open

None of these choices has a measurable cost; each was settled by a counterexample or by what a caller needs.

## Replay protection for offline approvals

- *A sequence number.* Two resolutions signed in the same week by officers in different cities would conflict, and
  every tool would have to read the registry first.
- *A set of executed hashes until expiry.* Unbounded, and a signed resolution cannot be cancelled.
- **Unordered nonces**, the account type `protocol.Nonces` reused. Bounded, parallel, and an empty resolution with the
  same nonce cancels one.

## Admission before registration

The design lists register as an ordinary transaction. With a fee of zero, anyone could then fill the registry, and a
candidate's node key gets access to the block feed, which shows every account. So a record exists only after the union
has admitted an owner and a node key.

## The ledger does not enforce the time of `ready`

The first plan was to refuse a notice before the last tenth of the epoch. With 5 s epochs that tenth is 500 ms, and an
idle shard makes one block per second: the leader checks notices against the head's time, which is always too early, so
no validator would ever be ready. A time limit also protects nothing, since a validator can misstate only its own
readiness. The ledger accepts a notice at any time in its epoch, including in the closing block; honest validators send
it in the last tenth or the last 2 s, whichever is longer.

## The 1/3 limit is checked twice

Checking a bond against the stake that remains after pending removals refuses the first candidate of a fully disjoint
committee, which holds 100% of it. Checking only against the current committee misses joins that were deferred. The
transaction is checked against the largest possible total, which gives the operator an early error; the boundary checks
the actual total and defers.

## Order of deferred exits

Trying exits one by one in registry order fails when the leavers are offline: no single exit gives the ready members a
quorum, but all together do. Exits of unready members can only raise the ready share, so they go first, as a group. If
all exits together would keep a ready quorum, this order applies all of them.

## Attributing old evidence

Evidence holds member indexes of an epoch up to 64 back, and keys change in between.

- *Evidence carries the stake document and a proof against the header.* The proof goes stale at every boundary, and it
  still does not map an old key to a bond.
- *64 documents in the registry.* 64 KB hashed for every ready notice, with 25 members.
- **Run-length encoded member lists with stable validator IDs.** One entry while nothing changes.

## A stolen consensus key

`ready` names the next consensus key, so a thief could move the validator to a key of their own. The owner's key change
therefore overrides and pins the next key, and stays available to a member whose exit is deferred.

## Exits that wait for a replacement

In the starting design exits wait only for a ready quorum. When a replacement's candidate dies, the old member still
leaves, and the heaviest member can end up with 1/3 (20 of 59 in `turnover-small` if all three candidates die), so that
one machine can stall the shard.

- *Defer every exit that leaves a member with 1/3.* It traps a member of a four-validator committee for ever.
- *Defer exits up to the stake of the unready candidates.* One dead candidate then holds back exits that are harmless.
- *Let a resolution pair each removal with an admission.* A new field, and an owner's own `leave` is still unprotected.
- **Defer an exit that leaves a member with 1/3, but only while a candidate exists.** The union ends the wait by removing
  the candidate. Exits of unready members are exempt, since they add nothing to the online stake. The price: in a committee
  that already has such a member, a replacement takes two boundaries, one for the join and one for the exit.
