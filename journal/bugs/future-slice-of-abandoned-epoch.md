# Another shard credited a reverted block of a later epoch

**Found by** reading the fix of [REC-6](rec-6-buffered-slice.md), and then shown in the simulator at df4fcc2.

**How it showed.** A shard's clocks jumped 20 s ahead and closed an epoch. The shard was rolled back, and continued by a ceremony. When the new branch had closed the same epoch, the destination was offered a slice of the abandoned
one, and credited transfers that nobody had paid. Its inbox never matched the outbox again.

**Cause.** Both branches have the same keys in the next epoch, and views start anew there. Only the block time told the slices apart.

**Fix.** The first block after the order's block appends a restart marker to every outbox. The destination must credit it to finish the order's epoch, and no abandoned slice verifies against that inbox.
This rests on no clock, and also holds for a validator that lacks the order. If the order's block is itself the closing one, a validator with the order accepts only a slice that begins with the marker.

| Option | Verdict |
| --- | --- |
| Refuse slices that are ahead of the destination's clock | It only postpones the credit, and stops the credits of a shard whose block time is ahead. |
| Let views continue in later epochs | All members must agree on the first view, but a closing block can be final in several views. |
| Prove the first new block in each later header's history | It adds a proof to every slice and proposal for 64 epochs. |
| Put the order into the header or the channel record | Released wallets could not read a shard after its ceremony. |
| Require that the slice shows a later epoch of the destination | Credits could wait for a whole epoch. |
| An outbox entry that only the new branch has | Chosen. Destinations, wallets and the audit treat it like any entry. |

The first version appended the marker with the other notices, after the block's transfers. In 2 of about 30 ceremonies with real processes and epochs of 3 s, credits then stopped for good: in the one that was examined, the order's
block was a closing one, and the next slice began with a transfer.

**Cost.** A third kind of notice in version 4. Each ceremony gives the union account of every other shard a credit of 0 without a debit receipt. At the first boundary after an order, slices of the next epoch wait until the closing slice is final.

**Tests.** `TestFutureSliceOfAnAbandonedEpochIsNotCredited`, whose two cases both fail without the fix, and `TestRestartNoticeAppendsOneMarkerBeforeTheTransfers`.

## The promise check took markers for violations

**Found by** an independent test of this fix. `scripts/promise-check` reported a credit without a debit after every ceremony. It now counts a credit of 0 with nonce 0 between two union accounts as an entry of that outbox,
whose Merkle root must still match. The scenario `ceremony_all_vote_logs` shows it.
