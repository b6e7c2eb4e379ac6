# ARC-17: One missing copy stops payments at the disk budget, and an expired key has no result

**Found by** the fault runs of the archive, and by reading, before 48128eb. One of its four parts is fixed. The others have no fix that keeps the other promises.

## Gateways used their reserve without a condition: fixed

**How it showed.** On a machine with a load average of 92, gateways with a budget of 512 MiB stored 430, 457 and 489 MiB. None logged `disk_budget_reached`, which is due at 427.

**Cause.** A warning is logged once it has lasted 5 s, and this one lasts from a peak until the next deletion. [Repeated runs](liv-16-archive-latency.md) had such peaks with no line in any log. The status and the metrics
have no such delay. The search found two real faults: [a checkpoint that exceeded the reserve](checkpoint-exceeds-the-reserve.md), and by reading the following one.

The pause after a measurement of the directory was 20 times its duration, up to 10 s. On a starved node the duration is mostly a wait for a core,
so the budget was checked least when the archiver was furthest behind. At that run's rate a gateway writes about 20 MiB a second, and the reserve has 85.

**Fix.** The pause is also at most the time in which 128 MiB a second would reach the reserve, or fill half of it. Near a budget of 512 MiB that is 333 ms.

**Cost.** A starved node with a small budget measures more often. A reserve of 2.5 GiB or more changes nothing.

**Test.** `TestSlowMeasurementDoesNotPostponeTheNextPastTheReserve`. Earlier runs with kills, but without starvation, had not exceeded the budget. They found [two stalls](full-gateway-waits-for-upload-delay.md).

## With one of two copies full or absent, gateways refuse transfers at their budget

Three properties are promised: the loss of one store loses no history, a node keeps to its budget, and transfers are accepted. During an outage of one of two stores, no design has all three:

1. The remaining store can be lost next. So every block since the outage began must be recoverable from the nodes alone.
2. Each transfer has a signature and other bytes that cannot be computed from anything else. So the nodes must store at least a fixed number of bytes for each, however they encode or share them.
3. The sum of their budgets is finite, and the outage is not. So after some number of transfers, one property fails.

Only the choice of that property, and that number, are free:

| Option | Why not |
| --- | --- |
| Delete with one verified copy | The loss of that store then loses history, which is worse than a refusal that ends by itself. |
| Exceed `disk_budget_mib` | It is the operator's limit, and the file system ends too. |
| Let each node keep only a share of the segments as the second copy | It delays the refusal by a factor below the number of nodes, and needs a protocol between them. |
| Keep the compressed objects instead of the logs | A gateway's history shrinks to about half, which doubles the time. Validators gain little, and their budget ends it too. |

A third copy avoids the refusal, because step 1 then fails. `TestKnownIssueAbsentArchiveCopyStopsPayments` shows the refusal.

## Validators write past their budget

The same steps hold for blocks without a transfer of this shard. They carry other shards' credits, which those have already debited, and certificates, without which a balance is not current.
So during that outage a validator either exceeds its budget or stops voting. Once a third of the stake stops, reads fail and credits wait, although every member is healthy and its disk has room.

Stopping only while the others have a quorum was examined again. A stopped validator falls behind by the whole outage, so after the next crash of another it cannot vote within 3 s: it would be a fault that the committee's
tolerance does not count. A file system that is really full [stops a validator safely](../../docs/operate/storage.md#a-full-disk), so an operator who prefers that can give it a volume of the budget's size.

## Under a retention, a paid key can stay `unknown`

A result is a receipt with its proof, and a retention is the order to delete old receipts.

1. A settled payment, a rejection, a cancellation and a payment with other content use a key alike. The account's hash chain covers only the key, so without the receipt no verifiable data tells them apart.
2. A chain over the outcome and a hash of the content would tell them apart, but only for keys after a change of the protocol. It would still not give the time, the fee or the proof, which a result has.
3. Keeping those for every key is keeping the sender's receipt of every payment of the SDK, which ends the retention.

The client reports that the key is used and that no gateway has its receipt, and pays nothing. An archive has no such limit. `TestKnownIssueExpiredKeyHasNoResult` shows it.
