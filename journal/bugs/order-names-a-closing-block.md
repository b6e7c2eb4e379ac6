# A lost validator stopped the shard after an order that named a closing block

**Found by** reading [the first fix](returned-signer-stalls-the-new-branch.md), and shown in the simulator at 3628e0f.

**How it showed.** The snapshots lay between a closing block's notarization and its finalization, and the ceremony reverted blocks of the next epoch. A lost validator returned with its vote log and an empty `data/`, and
every validator reported `blocks_missing`. A lost gateway that returned during the ceremony showed the earlier finalization of the closing block, and the validators then reported `vote_logs_lost` again.

**Cause.** No block could record the order's view before the next epoch began, so that epoch reused the abandoned views.

**Fix.** The next epoch begins with the view of the newest order that names the closing block, if the closing certificate is from a later view. That certificate proves that the order took effect, so an uncertified order changes nothing.
Its signers hold the order's notarization, and now refuse every earlier finalization of that block. So no quorum can enter the epoch with the lower views. A member that learns the order late begins the epoch again, like a new process.

| Option | Verdict |
| --- | --- |
| Derive the view from the closing certificate alone | Members can hold certificates of different views. |
| Derive it from the closing block's time | An abandoned branch that had a ceremony of its own has higher views. |
| Repeat the order's notarization in the next epoch | It needs the same condition, and a second round of consent. |

**Cost.** None without an order.

**Limit, by reading.** A member that has not signed the order can still take the earlier finalization from a lost node. It votes again once the others have notarized the epoch's first block.

**Tests.** `TestVoteLogOfTheEpochAfterAnOrdersClosingBlockDoesNotStopTheShard` and `TestEarlierFinalizationOfAnOrdersClosingBlockIsRefused` fail at 3628e0f. `TestMemberThatLearnsTheOrderAfterItsClosingBlockJoinsTheEpoch` fails without its rule.
The profile `reversion` now takes such snapshots in a quarter of its seeds.

## A vote log of a later epoch kept its validator from voting

**How it showed.** The lost validator's log was several epochs ahead of the new branch. It reported only `recovering`, until the shard reached that epoch.

**Fix.** Once the chain has passed the order's view, every later vote is above it. A log of a later epoch that lies wholly below is therefore discarded, and the validator recovers like one that has lost it.

**Test.** `TestValidatorDiscardsTheVoteLogOfAnAbandonedLaterEpoch` fails at 3628e0f.

## Two suspicions

- A lost node whose tip is an abandoned closing block does halt, also at 3628e0f: `TestLostNodeWhoseTipIsAnAbandonedClosingBlockHalts`.
- A lost validator that has passed a key step on the abandoned branch has erased its key, and the derivation is one-way by design. `key_missing` is correct, and the guide now names the remedy.
