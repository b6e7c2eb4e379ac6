# A lost node that returned between two ceremonies created money

**Found by** reading the fix of [a stalled shard's confirmation](stalled-shard-hides-credit.md), and then shown on real processes at e29bc12.

**How it showed.** Two shards were rolled back. The first one's order named the second as stalled and its gateway as lost, and reverted a debit whose credit only that gateway held. The gateway returned, and the second
shard continued with the credit. A third shard credited a transfer that spent it, so 1,000,000 existed twice.

**Cause.** The ceremony compared an inbox with an outbox by size, and the outbox had grown again. Two more paths needed no second ceremony: the validators export the transfers of every block that they fetch,
and a returning validator can bring the complete vote logs back to a third.

**Fix.**

- A ceremony compares both directions by Merkle root, with a proof from the other shard, and checks that no deleted entry is uncredited.
- A shard that an order names as stalled requires the same proof before it extends a block from before that order.
- Other shards refuse its slices from before the order until a quorum of it reports a newer block.

**Rejected.** Ignoring the lost node in its own shard: an order that never takes effect would then keep a needed validator out.

**Cost.** Undelivered transfers of the stalled shard wait until it continues, and its first block needs one validator of the restarted shard. After such a return its operators must restore their snapshots again.

**Tests.** `TestLostNodeThatReturnsBetweenTwoCeremoniesCreatesNoMoney`, `TestBothShardsContinueIfTheLostNodeReturnsAfterBothCeremonies` and `TestRemoteRecordMustNotRestOnALaterOrAnotherBlock`.

## The node returns during the first ceremony

**Found by** reading, and then shown in the simulator at df4fcc2.

**How it showed.** The stalled shard confirmed the order. Its lost validator returned, and a third shard that had not yet heard of the order credited the returned blocks. The third shard then confirmed too, and the ceremony
reverted the debits that those blocks had credited.

**Cause.** The confirmations were taken at different times, and each spoke only of the channel with the restarting shard.

**Fix.** A confirmation names the newest block of each stalled shard that its sender has credited or holds in an unfinalized block. It counts only once the stalled shard has proved its channel under a header that is no older.
The existing comparison of that channel then finds the credit. The position needs no proof, since a false one only withholds its sender's own confirmation.

**Rejected.** Asking the stalled shard again after all others: the lost node can give its slices to the third shard without its own shard ever fetching them.

**Cost.** If a third shard has accepted a block that the stalled shard cannot show, the restarting shard waits too. With three shards and a fork in the stalled one, that shard's ceremony may have to go first.

**Test.** `TestLostNodeThatReturnsDuringTheCeremonyCreatesNoMoney`.

## The lost blocks' time is ahead of the order

**Found by** looking for the mistake of [the future slice](future-slice-of-abandoned-epoch.md) elsewhere, and shown in the simulator. With the stalled shard's clocks an hour ahead in the lost blocks, both guards above took them for new ones.

**Fix.** Other shards refuse the stalled shard's slices by their view, until a quorum of it has recovered. Its validators require the outbox proof until they have recovered, or have credited a header from after the order.

**Rejected.** Recognizing the reverted credit by the newest credited header: a validator that takes the returned state as a snapshot has none.

**Cost.** If the stalled shard resumes without a ceremony, a restarted validator of another shard asks again before it accepts that shard's slices, which takes up to a second.

**Test.** `TestLostNodeThatReturnsBetweenTwoCeremoniesCreatesNoMoney` has both cases with the clocks ahead, and they fail without the fix.

## The reverted blocks of the paying shard are ahead of the order

**Found by** looking for the mistake of [the order with a wrong time](order-with-a-wrong-time.md) elsewhere, and shown in the simulator at 5e6d2ce. Rank 1. It was not run on real processes.

**How it showed.** The paying shard's clocks were 20 s ahead in the reverted blocks. The stalled shard's lost validator returned with their credits, and brought the complete vote logs back to a third. That shard continued,
and the paying shard credited its later blocks.

**Cause.** A credited header that skips the order's view and is newer than the order counted as proof that the paying shard had resumed without it. That revoked the order, and with it every guard above.

**Fix.** A shard that the order names as stalled accepts that proof only once it has stored a revocation by the paying shard's members, or by a third of its own.
By reading, a lost node of the paying shard could also have supplied the outbox proof from an abandoned later epoch. Such a proof is now judged by its view alone.

**Cost.** Such a shard asks for the revocation of an unused order once, as a recovered validator already did.

**Test.** `TestLostNodeThatReturnsBetweenTwoCeremoniesCreatesNoMoney` now sets either shard's clocks ahead, and one case fails without the fix. The validators must fetch the returned blocks, since a snapshot holds no credited header.
`TestOutboxProofOfAnAbandonedEpochIsIgnoredWhateverItsTime` covers the proof.
