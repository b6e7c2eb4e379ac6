# Review of the forgotten restart orders

A second reader tried to break [the recognition of orders by hash](forgotten-orders.md).

## Findings

| Finding | Shown by | Fix |
| --- | --- | --- |
| A confirmed closing block also confirmed a forgotten order's closing block, with its reverted debits. Neither lists its order yet, so their registries are equal. | A unit test with two ledgers. The whole history was not simulated: it needs snapshots between the notarization and the finalization of a closing block that another then replaces. | A closing header is confirmed by its own hash. |
| While the source's registry changed in every block, each repeated slice was unconfirmed again. One validator's owner could cause that with a bond and an unbond of 1. | In one of three seeds no credit followed in the 8 s after the first new block, and in another they were over 1 s late. | A validator holds one refused slice, and buffers it once it is confirmed. In six seeds the credits then followed within about a second. |

Accepting a slice that contains the marker was rejected by reading: it does not help once a partial slice has credited the marker.

With both fixes 400 fresh seeds of the profiles `rollback` and `reversion` passed, from 92400003 on.

## By reading

- Old blocks replay unchanged: their rules list no order, so a slice settles none. An order of version 4 has no nonce and excludes no node.
- A lost node is admitted as soon as it states a lineage without another order, as an empty disk does. `wasPassed` ends with the revocation.
- Only the union can lengthen the list of orders.
- The model takes a confirmation for an oracle of the live branch. It has no registry hashes, closing blocks, lineages, third shard or liveness, so it could show neither finding.
- **Not fixed** (`ForgedSliceDisplacesABranchRequest`): a request asks about one unverified header. A faulty member of the source that keeps sending forged slices can displace the honest one. The response still confirms the source's newest
  registry, so this delays credits only while an order is unsettled, and the inbox needs a closing header or the registry keeps changing.

## Changed checks

| Check | Verdict |
| --- | --- |
| Two tests of `crosscheck` set a confirmation | Stricter: each keeps its refusal below the order's view with the confirmation, and adds one without. |
| A lower order is executed | The rule has changed. A repeated order is still stale, and the highest view stays. |
| The forged snapshot | Stricter: it also checks the installed hash. `checkTip` has no path that accepts the forged tip, so the one nil error was a restore that did not install it. Why remains an inference. |
| `requireProgress` | It compared the heights of a second shard with that of the first, and failed when the second was behind. Each host must now exceed the highest of its own shard. |
