# Orders that every shard has forgotten

**Problem.** After a rollback of every shard, a new restart order can have the counter of a forgotten one, or a lower one. The rules took a higher view for a later branch, so a lost node that returned
[brought back reverted credits](review-of-restart-counter.md#the-open-finding) or halted its shard. Without memory and without a clock, no choice of counter prevents that.

## What was built

Headers cannot change, but each has the hash of its registry. The registry now lists every executed order by hash, from the first new block on.

| Question | Before | Now |
| --- | --- | --- |
| Has a stalled shard proved its inbox? | It has executed a counter as high, or credited a view as high | It has executed this order's hash |
| Does a slice or an outbox proof follow the order? | Its view is as high | A quorum of the source has also confirmed its registry hash, until the inbox holds the restart marker |
| Has a lost node rejoined? | Its view is as high | It also lists the order |
| Does a lost node's evidence halt the shard? | Yes, unless one view is below the order's | Not if that node follows another order in its place |
| Does a snapshot continue the tip? | Views and heights | It also lists every executed order |

An order has a random nonce, because equal disks would otherwise produce the forgotten order again, with its hash and its marker.

The cost is one round trip to the source before the first credit after a ceremony, and about 300 lines. `--above-counter` is no longer needed for safety. It stays for a stalled shard whose own counter the proposer cannot learn.

## Options

The others were judged by reading.

| Option | Why not |
| --- | --- |
| Each order names its predecessor | It relates orders, but a slice names none. The forgotten branch's slices would still pass. |
| Random counters, and a range of views for each order | 2^43 terms leave about 15 random bits, and a long epoch can leave its range. |
| A slice must contain the marker | A backlog above one slice's limit never reaches it, and a partial slice still acknowledges entries. |
| A quorum confirms each header | The relay drops an unconfirmed slice, and the next has a newer header. A registry hash lasts for many blocks. |
| A shard ignores every node of another lineage | Validators that were restored onto the forgotten branch would ignore the witness of the real one. Only the union's list of lost nodes breaks the symmetry. |

## Checks

The new model has both shards forget up to four orders with any counters: 2,251,755 states without a violation, and one without each of its five rules. It does not cover halts.

The halts took four more steps. Reading found the third, and the simulator the others:

1. Comparing registry hashes did not keep the lost node's witness response from the engine, which jumped to the forgotten view. That comparison would also have hidden a real witness after any change of stake. Nodes now state their lineage.
2. A gateway followed the lost validator before the first new block, and then halted the shard as a node that no order named.
3. With equal counters, the first new block could take the forgotten order's marker.
4. The engine forgets an order's notarization between the first finalization and its commit, and the lost node's messages passed in that moment.

Afterwards 80 fresh seeds passed with random counters, absences and epochs, and 400 fresh seeds of ordinary rollbacks.

Those included no seed of the profile `reversion`, and one of 400 seeds of all profiles then failed: 47200299, with epochs of 1 s. A destination lagged by 26 epochs, each with its own registry. It asked about the newest refused header instead of
the earliest, and no closing header settled an order. With both corrected, 600 fresh seeds of reversions and 100 of rollbacks passed.

## What remains, by reading

Each needs a forgotten order whose counter is not below the new one. None reverts a credit, but each stops payments:

- A node that no order names can hold the forgotten branch: a validator that has not signed, or a gateway without the order, may have copied it from the lost node. Its evidence halts the shard. So does a faulty member that has kept those certificates.
- Another shard's directory can accept an epoch change of the forgotten branch.

## The forged snapshot that a test once missed

`TestCheckpointExcludesALaterSnapshotOfARetiredCommittee` once got no error. `checkTip` depends on no timing: it returns nil only for a tip that is the checkpoint, or whose committees continue the checkpoint's, and the forged tip is neither.
So the restore had not installed the snapshot. Two events that depend on timing cause that, and tests now construct both and check the restored hash:

| Event | The restore |
| --- | --- |
| Listing or reading the snapshot fails, as after a pause of 5 s | Warns, and replays the honest blocks |
| The honest archiver has written a second snapshot, whose time is later | Installs that one |

Which one happened is unknown: 40 processes on two cores did not repeat it in four minutes. The test now removes every honest snapshot, and requires that the refused state is the forged one.
