# ARC-17: One missing copy stops payments at the disk budget, and an expired key has no result

**Found by** the fault runs of the archive, and by reading, before 48128eb. It is open.

**With one of two copies full or absent, gateways refuse transfers at their budget.** No fix keeps all promises. New history needs space, and there are only three places for it:

| Option | Why not |
| --- | --- |
| Delete with one verified copy | The loss of that store then loses history, which is worse than a refusal that ends by itself. |
| Exceed `disk_budget_mib` | It is the operator's limit, and the file system ends too. |
| Let each node keep only a share of the segments as the second copy | It delays the refusal by a factor below the number of nodes, and needs a protocol between them. |

A third copy avoids the refusal. Validators write past their budget because they must certify empty blocks and other shards' credits. `TestKnownIssueAbsentArchiveCopyStopsPayments` shows the refusal.

**Gateways above their budget without a condition** was not reproduced. In two runs of about 200 s under payouts, with 30 kills at 64 MiB and 14 at 128 MiB, no sample exceeded the budget, and every gateway resumed.
A third run found [a stall](full-gateway-waits-for-upload-delay.md).

**Under a retention, a paid key can stay `unknown`.** A settled payment, a rejection and a cancellation use a key alike, so only the receipt decides, and keeping every such receipt would end the retention.
The client reports that the key is used and that no gateway has its receipt, and pays nothing. An archive has no such limit. `TestKnownIssueExpiredKeyHasNoResult` shows it.
