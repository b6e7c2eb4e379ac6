# REC-6: a buffered slice was credited after the ceremony had reverted its debit

**Found by** an independent test of recovery at 48128eb.

**How it showed.** One validator of shard 1 received a slice and was paused. Shard 0 was rolled back, and continued by a ceremony with the other three as witnesses. The validator resumed, shard 1 credited
1,000,000 that nobody had paid, and the channel never credited again.

**Cause.** A quorum of witnesses covers every final block of their shard, but not every buffer. Nothing told the destination that the slice's certificate was void.

**Fix.** A witness counts only after it has stored the approved order. It then drops the source's slices from before the order's view, and rejects proposals that hold them, so they cannot get a quorum.
The nodes of a shard pass orders on to each other.

| Option | Verdict |
| --- | --- |
| Wait for every member of every other shard | A faulty member can keep a slice on purpose, and one dead node of 375 would stop the ceremony. |
| Record the order in the destination's ledger | A shard that is stalled too cannot certify it, and the channel's format is part of every proof. |
| Refuse all slices by their block time alone | It rests on clocks, and would refuse the closing block of a shard that resumes without the order for ever. |
| A durable promise by a quorum, which a quorum of the source can revoke | Chosen. |

The first fix covered only the order's epoch. If the reverted blocks pass a boundary, both branches have the same keys in the next epoch, and a simulated run still credited such a slice.
Views do not order the branches there, so those slices are refused by their block time, which the revocation makes harmless.

**Cost.** One more file, `signer/restarts.log`. Undelivered transfers of kept blocks wait until the source continues. After an order that never took effect, credits pause for about a second.

**Left open.** A node that joins after the union has replaced its keys cannot verify an older order.

**Tests.** `TestSliceThatAnAbsentValidatorHasBufferedIsNotCreditedAfterTheCeremony`, `TestBufferedSliceOfAnAbandonedLaterEpochIsNotCredited`, and `TestOrderThatNeverTookEffectDoesNotBlockCredits` for the revocation.

## A validator that loses the order

**Found by** reading. A validator without `signer/restarts.log` voted for abandoned slices until the exchange of tips had brought each order back.

**Fix.** After every start it votes for no slice until it has the orders of a quorum, and of a third with complete vote logs. If its whole shard has lost them, the source's witnesses send their newest order.

**Cost.** One request to each member per start.

**Tests.** `TestValidatorThatHasLostItsSignerDirectoryHasEveryOrderOnceItVotes` and `TestOrderSyncNeedsAQuorumAndAThirdThatHasLostNoOrder`. No simulated run credited such a slice without the fix: the exchange won each race.
