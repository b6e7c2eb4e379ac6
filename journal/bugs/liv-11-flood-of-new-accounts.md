# LIV-11 and CHK-7: One sender's backlog delayed other senders by seconds

**Found by** a load test at 48128eb, and by a model's review of the replaced tests.

**How it showed.** Beside one account that opened new accounts in a paged state, another sender waited for up to 3.3 s, and 10.6 s with 25 million accounts.

**Cause.** A gateway kept 24,576 transactions outstanding whatever the shard's rate, and validators execute a gateway's batches in order. At 2,500 transfers a second that is a queue of 10 s,
which the gateway's fair queue cannot reorder.

**Fix.** The window is 2,048 plus what the shard consumes in 400 ms and one latency of an unqueued batch. Only an unqueued batch can raise that latency, so the window does not widen itself
as [an earlier controller](../gateway-overload.md#the-window) did. A measured rate comes too late if a sender switches from cheap to expensive transfers. So from 131,072 accounts on, a transaction
whose recipient is not in the gateway's memory costs 8.

**Measured** in single runs on four cores for all processes:

| Load | Before | After |
| --- | --- | --- |
| One account offers 40,000 new accounts a second for 70 s, to four validators with 512 MiB each | Another sender's longest wait is 2.9 s. 722,000 transfers settle. | 0.9 s, and 832,000 |
| 150,000 overdrafts a second are offered to one validator, beside 5,000 transfers | 96,500 a second, and a longest wait of 260 ms | 101,500 and 212 ms |

The runs with 25 million accounts were not repeated.

**Cost.** After an idle period or a stall, the window needs about five blocks to reach its maximum. A burst now waits in the fair queue, where many small senders can take a quarter of each batch. So a second
busy sender behind it can wait up to a third longer.

**Limits.** A gateway with more memory than its validators cannot tell which existing recipients they have evicted. After a switch to those, one window can still be too wide.

**Tests.** `window_test.go` in `internal/gateway/pool`. `TestBurstOfOneSenderDoesNotStarveOthers` and `TestThreefoldOverloadKeepsTheShardBusyInBoundedMemory` have their former limits of 4,096 and 16,384 again.
Three tests whose premise is a full window of 24,576 now hold it at that size, with unchanged limits. Without that, `TestManySendersDoNotStarveABusyOne` exceeds its limit, which is the cost above.

## Overdrafts at a fee of 0: no fix

A gateway could refuse overdrafts, but an account with one minor unit can as well pay itself, and that transfer is valid. In 7 s at 20,000 a second, overdrafts took 35 MiB on a validator and 68 MiB
on a gateway, and such transfers 33 and 98 MiB. A limit per account fails too, because new accounts are free. Only a fee makes storage cost its sender something. The default fee is 1, `nalora genesis`
warns about 0, and an archive or a retention bounds the blocks on a node's disk.

No rule can do without the fee. The ledger knows only keys, and at a fee of 0 one party can create any number of funded accounts for nothing. So every sequence of transfers that honest payers may send, that party can send too.
A rule that bounds the bytes of that party therefore refuses honest transfers at the same bound, which is what the disk budget does. `TestKnownIssueFreeTransfersFillTheDisk` shows that refusal.
