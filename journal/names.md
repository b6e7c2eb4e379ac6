# Names with one meaning, and mechanisms that stay separate

## The problem

A reader of version 2 met everyday words as terms, such as *carrier*, *warm* and *stranded*, and one word for several things: `Inventory` named four types, `Pool` four, and *archive* both a gateway's local receipts and the object stores.
The same review counted four fair queues, three atomic file writers, two scrubbers and two importers of version 1.

## Names

Earlier entries keep the old words.

| Earlier | Now |
| --- | --- |
| Carrier, duty | Relayer, assignment |
| A warm or cold probe | A probe that finds the shard running or stopped |
| Audible, answer, dissent, inquiry | Reachable, response, conflict, query |
| Stranded blocks, salvage | Unlinked blocks, recover |
| A lie, an accomplice | A falsified response of a Byzantine gateway, a colluding node |
| A gateway's archive | Its receipt store |
| A gateway's lanes | Work queues. The SDK and the vector code keep their lanes. |
| `crosscheck.Witness` | `Checker`. A witness is the node that it asks. |

The stored and documented names did not change: the fault type `lie`, the report's `lies`, the record field `LieCounts`, and the directory `data/archive/`. Public types keep theirs too, so `protocol.Chain` and `chain.Chain` both remain. So do two inventories of hosts, and three pools.

`VerifyBalance` took a view with a certificate and a checkpoint with a committee, and did not compare them. Renaming it would have broken its callers. It now verifies the certificate, and the client, which must choose the
committee by the header's epoch, calls the unexported rest.

## Mechanisms

A search for repeated runs of six lines was read for its 200 largest pairs. Outside generated code and tests, those that match literally are import lists. So what remains is alike in purpose, and not in text.

| Mechanisms | Why they were not merged |
| --- | --- |
| `atomicfile` and `store.ReplaceFile` | The second writes through the file system interface that the simulator replaces. The SDK needs the first, and must not link that interface's package. |
| `fairqueue`, `fairshare.Queue`, the event loop's queues and sync's `jobQueue` | They divide different things: the order of transactions, slots for which goroutines block, handler time, and served bytes. The last must be deterministic. A common type was not built. |
| The chain's scrubber and the receipt store's | The first is a deterministic task that asks peers for a record. The second is a goroutine that rebuilds an index from its log. |
| The importers of the proxy and of `nalora pay` | They read different formats, and treat an expired payment differently. Both call `Account.ImportKey`. |

## What the check of the manual found

Comparing every name in the manual of version 2 with the code showed one that was gone: the metric `gateway_window_transactions`, which the change to one leader per term had removed. It is back.
