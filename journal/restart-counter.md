# A restart counter instead of clocks

**Problem.** A restart order's view is its time, and several rules took "older than the order" for "abandoned". Two of them gave wrong results under wrong clocks: a destination could credit a reverted transfer of a later epoch, and a
returning node with such an epoch did not halt.

## The counter: modelled, not built

An order has a counter, which becomes the high bits of the views. Each destination executes the order in a block, and its channel then refuses every slice below that counter, so snapshots carry the refusal. A source that resumes without
the order adopts the counter in an ordinary block, which would replace all revocations.

Commit d51b1a59 has an exhaustive model of one debit, three orders and two further rollbacks: 3,303 states, without a violation. Removing one rule gives:

| Removed rule | Result |
| --- | --- |
| The channel refuses a slice below its counter | A reverted debit is credited. |
| The cursor shows that the destination has executed the order | The same |
| The cursor shows no credit of the reverted debit | The same |
| No validator starts with an order from before its last rollback | The same: the source adopts the counter, sends the debit under it, is rolled back, and then certifies the order. Only the operators can keep this rule. |
| The destination is not rolled back past the order | The same. So a shard that an order names as stalled, which can execute nothing, still needs the record in its signer directories and the proof of its inbox. |
| A new order's counter exceeds every destination's | The ceremony never starts. The source's own counter is lost with its disks, so writing an order needs every other shard. |
| A source that resumes adopts the counter | Its credits stop for good. |

We had expected the destination's check that counters rise to be needed for safety. The model does not need it.

The counter was not built. The rules for stalled shards would stay beside it, `Channel` is a leaf that wallets hash, so it needs a leaf of its own, and the views of released orders already exceed 2^60.
The model has no epochs and no validators, so it is no evidence for an order that names a closing block.

## What was built

Since version 4 every epoch after a ceremony begins with the order's view. So the view already says what the counter would, and the two wrong results came from rules that still asked the clock.

| Rule | Before | Now |
| --- | --- | --- |
| A slice of a later epoch below the order's view | Refused if older than the order, or if a marker seemed to be missing | Refused until the order is revoked. The search for the marker and the stored outbox sizes are deleted. |
| A node with such a tip, newer than the order | Asks for the order's outcome only if the order names it | Always asks, unless the tip is live or the order is over 64 epochs old |

The first had been rejected because each restart of a destination would need the source to prove its bypass again. A credited header of a later epoch now proves that too, as one of the order's own epoch did.
An order that version 3 used is followed by epochs that begin with view 1, so a replay of it would have stopped the credits. The source therefore revokes every order that its tip has outlived in that way.

Clocks still decide when a fork counts as resolved, which closing headers the directory ignores, whether a cursor is recent, and when a shard that is named as stalled has continued.
