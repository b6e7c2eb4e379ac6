# The restart ceremony

## Problem

Without a third of the stake in complete vote logs, a shard stalled for good. One start of three of four validators with `--restored`, on intact disks, was enough. Since [witnesses](witnesses.md) expose old logs, every rollback of a whole shard ends there too.

## Options

| Option | Verdict |
| --- | --- |
| Resume when all members reply and one log is complete | Unsafe: that member may have been cut off while the others finalized blocks. |
| A flag that retracts `--restored` | It serves only the mistaken flag, and one operator's second mistake could fork the shard. |
| Detect whether the files were really restored | A block-level snapshot leaves no trace. |
| A new epoch or a new kind of certificate | Wallets of version 1 and all other shards would have to understand it. |
| Collect signed reports offline, and derive the block from them | One more format and one more round between 17 operators. Each validator can check the order against what it knows instead. |
| Notarize the highest block again, in a view far above all others | Chosen. It is an ordinary certificate with the ordinary quorum, and the rules for parents, probes and fences need no change. |

The view is the order's time in microseconds. A counter would be lost with the logs, and a later order must be above every view that followed an earlier one.

## What the checks found

- The recovery model has the ceremony. In 40,000 random runs with current logs it never forks. Without the rule of the highest notarized block, 92 runs fork. With lost logs and no witnesses 6 do. In the one that we
  read, no participant knew a final block: that is the risk which the union signs for.
- The model's first version let a validator sign without a quorum's probe replies, and found a finalization and a nullification of one view after lost logs. The implementation already waited for those replies, and the guide now says to use an order once.
- The search found no fork when signers could still vote below the order's view. We kept that rule, since the vote log enforces it anyway, but the model is no evidence for it.
- Extending the highest *notarized* block was not enough. Certificates are stored in the vote logs, and reach `data/` later, so after the loss of all logs the last final block is on disk without any. An order then named the newest stored descendant, until [notarizations were stored](stored-notarizations.md).
  It may never have been notarized, which is harmless, since the ceremony's quorum notarizes it. If the stored blocks branch, the later time wins; that can be wrong if a leader's clock was ahead in a nullified view just before the loss.
- Two shards that both need the ceremony would have waited for each other's fresh cursor for ever, and `--restored` in a common unit file does exactly that. An order can therefore name stalled shards, whose newest cursor counts. This is weaker: a block
  that such a shard has notarized but not finalized may credit more than its cursor shows. Its own ceremony then refuses, as long as the other shard's outbox is shorter.

One simulated seed in 16 rolls a whole shard back, and holds the ceremony with the other shards cut off. Seeded bugs that ignore a forgotten signature, or the cursors, fail at seeds 3 and 19.
